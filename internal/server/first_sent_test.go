package server_test

import (
	"encoding/json"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// dated is one request for a payment, with a key. A zero time or lifetime is left out.
type dated struct {
	key                 string
	life                time.Duration
	firstSent, deadline time.Time
}

// A way sends a payment to the server at an address.
type way func(t *testing.T, address string, p dated) paid

var ways = map[string]way{"HTTP/1.1": overHTTP(1), "HTTP/2": overHTTP(2), "gRPC": overGRPC, "Go client": throughClient}

func overHTTP(version int) way {
	return func(t *testing.T, address string, p dated) (answer paid) {
		headers := []string{"Idempotency-Key", p.key}
		if p.life > 0 {
			headers = append(headers, "Idempotency-Lifetime", fmt.Sprint(int(p.life.Seconds())))
		}
		for name, at := range map[string]time.Time{"Idempotency-First-Sent": p.firstSent, "Idempotency-Deadline": p.deadline} {
			if !at.IsZero() {
				headers = append(headers, name, at.Format(time.RFC3339Nano))
			}
		}
		got, _ := speaking(t, version, address, nil).do("POST /v1/call/add", `{"account": "ann", "amount": 5}`, headers...)
		body, ran := strings.CutPrefix(got, "200 ")
		if !ran {
			return paid{failure: got}
		}
		must(t, json.Unmarshal([]byte(body), &answer))
		return answer
	}
}

func overGRPC(t *testing.T, address string, p dated) paid {
	id := api.KeyID(p.key)
	command := &api.Command{Method: "add", Json: `{"account": "ann", "amount": 5}`, Id: id[:], LifetimeSeconds: uint32(p.life.Seconds())}
	if !p.firstSent.IsZero() {
		command.FirstSent = p.firstSent.UnixNano()
	}
	if !p.deadline.IsZero() {
		command.Deadline = p.deadline.UnixNano()
	}
	a, err := api.NewRulebookClient(dialPlain(t, address)).Call(t.Context(), command)
	if err != nil {
		return paid{failure: fmt.Sprintf(`%v "unknown":%v`, err, api.RefusalOf(err).GetUnknown())}
	}
	return paid{Index: a.Index, KeptUntil: api.Time(a.KeptUntil)}
}

func throughClient(t *testing.T, address string, p dated) paid {
	c, err := client.New(client.Addresses(address))
	must(t, err)
	defer c.Close()
	command := keyedPayment(p.life)
	command.ID, command.FirstSent, command.Deadline = client.KeyID(p.key), p.firstSent, p.deadline
	a, err := c.Do(t.Context(), command)
	if err != nil {
		refusal, _ := json.Marshal(err)
		return paid{failure: string(refusal)}
	}
	return paid{Index: a.Index, KeptUntil: a.KeptUntil}
}

// everyWay runs a test for each way in, at the level that a roll from the previous release has.
func everyWay(t *testing.T, test func(t *testing.T, m *servertest.Manual, pay func(server.Backend, dated) paid)) {
	t.Parallel()
	for name, send := range ways {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := servertest.StartManual(t, release.LowestServed, false, servertest.Module(t, "v1"))
			test(t, m, func(b server.Backend, p dated) paid { return send(t, m.Serve(b), p) })
		})
	}
}

func (p paid) isTooLate() bool {
	return strings.Contains(p.failure, protocol.DeadlinePassed) && strings.Contains(p.failure, `"unknown":true`)
}

// Promise 37. The sender's clock may be wrong either way, and the copy may be held before its replica or behind it.
func TestACopyThatStatesItsFirstSendingNeverRunsAgain(t *testing.T) {
	everyWay(t, func(t *testing.T, m *servertest.Manual, pay func(server.Backend, dated) paid) {
		for _, life := range []time.Duration{5 * time.Second, 0} {
			for _, skew := range []time.Duration{0, -30 * time.Second, 59 * time.Second, 10 * time.Minute} {
				began := m.Now()
				p := dated{key: fmt.Sprint(life, skew), life: life, firstSent: began.Add(skew)}
				first := pay(m, p)
				if first.failure != "" {
					t.Fatalf("%+v: %s", p, first.failure)
				}
				p.deadline = began.Add(time.Hour)
				kept := first.KeptUntil.Sub(began)
				for _, held := range []time.Duration{kept - time.Second, kept + protocol.Grace - time.Second, kept + protocol.Grace, kept + 85*time.Second} {
					inside, outside := pay(tardy{m, began.Add(held)}, p), pay(m, p)
					for _, again := range []paid{inside, outside} {
						if late := held >= kept+protocol.Grace; late && !again.isTooLate() || !late && again != first {
							t.Errorf("%+v: the answer was %+v, and to a copy that was held for %v it was %+v", p, first, held, again)
						}
					}
				}
			}
		}
	})
}

func TestACallThatStatesItsFirstSendingMayRunForItsLifetime(t *testing.T) {
	everyWay(t, func(t *testing.T, m *servertest.Manual, pay func(server.Backend, dated) paid) {
		now := m.Now()
		for _, c := range []struct{ life, window time.Duration }{{time.Second, time.Minute}, {0, 5 * time.Minute}, {25 * time.Hour, 25 * time.Hour}} {
			if got := pay(m, dated{key: fmt.Sprint("late", c), life: c.life, firstSent: now.Add(-c.window - time.Second)}); !got.isTooLate() {
				t.Errorf("%+v: after its time, a call got %+v", c, got)
			}
			if got := pay(m, dated{key: fmt.Sprint("timely", c), life: c.life, firstSent: now.Add(-c.window + time.Second)}); got.failure != "" {
				t.Errorf("%+v: within its time, a call got %s", c, got.failure)
			}
		}
		far := dated{key: "far", life: time.Second, firstSent: now, deadline: now.Add(time.Hour)}
		if got := pay(m, far); got.KeptUntil.Before(far.deadline) {
			t.Errorf("the receipt of a call whose deadline is %v is %+v", far.deadline, got)
		}
		if got := pay(m, dated{key: "never", firstSent: time.Unix(0, math.MaxInt64)}); !strings.Contains(got.failure, protocol.DeadlineTooFar) {
			t.Errorf("a call that is dated centuries ahead got %+v", got)
		}
	})
}

// The copy is sent at once, with a deadline 110 s away, and is held up for 85 s. The Go client dates it, though its caller does not.
func TestACopyThatWasSentInTimeRunsOnceWhateverItsDeadline(t *testing.T) {
	t.Parallel()
	m := servertest.StartManual(t, release.LowestServed, false, servertest.Module(t, "v1"))
	p, began := dated{key: "order", life: 5 * time.Second}, m.Now()
	first := overGRPC(t, m.Serve(m), p)
	p.deadline = began.Add(110 * time.Second)
	if again := throughClient(t, m.Serve(tardy{m, began.Add(85 * time.Second)}), p); first.failure != "" || !again.isTooLate() {
		t.Errorf("the answer was %+v, and to the copy it was %+v", first, again)
	}
}

func TestAFarDeadlineWithNoFirstSendingIsRefusedOnlyOverHTTP(t *testing.T) {
	t.Parallel()
	m := servertest.StartManual(t, release.LowestServed, false, servertest.Module(t, "v1"))
	address, now := m.Serve(m), m.Now()
	for name, send := range ways {
		p := dated{key: name, life: 5 * time.Second, deadline: now.Add(66 * time.Second)}
		got := send(t, address, p)
		if !strings.HasPrefix(name, "HTTP") {
			if got.KeptUntil.Before(p.deadline) {
				t.Errorf("%s: the receipt must be kept until %v, and the call got %+v", name, p.deadline, got)
			}
			continue
		}
		if !strings.HasPrefix(got.failure, `400 {"code":"deadline_too_far"`) || !strings.Contains(got.failure, `"retryable":false,"unknown":false`) {
			t.Errorf("%s: got %+v", name, got)
		}
		before := send(t, address, dated{key: name + " before"})
		first := send(t, address, dated{key: name, life: p.life, deadline: p.deadline.Add(-time.Second)})
		if first.Index <= before.Index {
			t.Errorf("%s: the refused call must not have run, and with a nearer deadline it got %+v", name, first)
		}
		if again := send(t, address, p); again != first {
			t.Errorf("%s: the answer was %+v, and to a copy with a far deadline it was %+v", name, first, again)
		}
	}
}

// The caller's clock shows the present, as those of the generated clients do, and the copy's shows a month ago.
func TestACopyWhoseClockStandsStillTakesCallsThatAreDatedToday(t *testing.T) {
	t.Parallel()
	m := servertest.StartManual(t, release.LowestServed, false, servertest.Module(t, "v1"))
	m.Book = cluster.NewBook(cluster.File{StillAt: m.Now()})
	address, today := m.Serve(m), m.Now().AddDate(0, 1, 0)
	for name, send := range ways {
		calls := []dated{{firstSent: today}, {firstSent: today, deadline: today.Add(time.Minute)}, {deadline: today.Add(time.Minute)}}
		if name == "Go client" { // whose deadlines are in the cluster's time
			calls = calls[:1]
		}
		for i, p := range calls {
			p.key = fmt.Sprint(name, i)
			if first, again := send(t, address, p), send(t, address, p); first.failure != "" || again != first {
				t.Errorf("%+v: the answer was %+v, and to a copy it was %+v", p, first, again)
			}
		}
		if got := send(t, address, dated{key: name, deadline: m.Now().Add(-time.Second)}); !got.isTooLate() {
			t.Errorf("%s: a call whose deadline is before the copy's time got %+v", name, got)
		}
	}
}

// An outage holds the call for two minutes, which its client is willing to wait.
func TestAGoCallThatStatesItsFirstSendingOutlastsALongOutage(t *testing.T) {
	t.Parallel()
	m := servertest.StartManual(t, release.LowestServed, false, servertest.Module(t, "v1"))
	config, command := client.Addresses(m.Serve(tardy{m, m.Now().Add(2 * time.Minute)})), keyedPayment(3*time.Minute)
	config.Timeout, command.FirstSent = time.Hour, m.Now()
	c, err := client.New(config)
	must(t, err)
	defer c.Close()
	answer, err := c.Do(t.Context(), command)
	must(t, err)
	if kept := answer.KeptUntil.Sub(answer.Time); kept > 6*time.Minute {
		t.Errorf("the timeout had the key kept for %v, in the quota of long receipts", kept)
	}
}

func TestAMalformedFirstSendingIsRefused(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, false, "a")
	const add, pay, header = "POST /v1/call/add", `{"account": "ann", "amount": 1}`, "Idempotency-First-Sent"
	for version := range 2 {
		c := speaking(t, version+1, cluster.Replicas[0].Client, nil)
		for _, bad := range []string{"", "1799543400", "1970-01-01T00:00:00Z", "9999-01-01T00:00:00Z"} {
			c.want(t, "400 ..."+header+" is", add, pay, "Idempotency-Key", "bad", header, bad)
		}
		c.want(t, "400 ...Idempotency-Key", add, pay, header, time.Now().Format(time.RFC3339))
	}
}
