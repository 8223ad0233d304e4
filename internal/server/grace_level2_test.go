package server_test

import (
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/servertest"
)

// Promises 22 and 37. The copy leaves just before kept_until, with a deadline nearly a minute away, and arrives just after it.
func TestACopyThatIsSentInTimeDoesNotRunAgainAtLevel2(t *testing.T) {
	t.Parallel()
	r := servertest.StartAt(t, release.Mended-1, false, "a").Replicas[0]
	stub, id := api.NewRulebookClient(dialPlain(t, r.Client)), client.NewID()
	pay := &api.Command{Method: "add", Json: `{"account": "ann", "amount": 5}`, Id: id[:], LifetimeSeconds: 1, Deadline: r.Node.Now().Add(time.Minute).UnixNano()}
	first, err := stub.Call(t.Context(), pay)
	must(t, err)
	time.Sleep(time.Until(api.Time(first.KeptUntil)))
	servertest.Eventually(t, "kept_until has passed", func() bool {
		other, err := stub.Call(t.Context(), &api.Command{Method: "add", Json: `{"account": "bob"}`})
		return err == nil && other.Time > first.KeptUntil
	})
	pay.Deadline = first.KeptUntil + int64(55*time.Second)
	if again, err := stub.Call(t.Context(), pay); err == nil && again.Index != first.Index {
		t.Errorf("a copy that was sent before kept_until ran again:\n%v\n%v", first, again)
	}
}

// The receipt may be of any life, or one that release 1.1 asked for, with no minute added. The level may rise meanwhile.
func TestEveryReceiptOfLevel2OutlastsItsStatedTime(t *testing.T) {
	t.Parallel()
	m := servertest.StartManual(t, release.Mended-1, false, servertest.Module(t, "v1"))
	stub := api.NewRulebookClient(dialPlain(t, m.Serve(m)))
	order := func(c machine.Command) {
		m.Submit(c.Append(nil), func(machine.Receipt, error) {})
	}
	check := func(life time.Duration, old bool, meanwhile func()) {
		id := client.NewID()
		pay := &api.Command{Method: "add", Id: id[:], LifetimeSeconds: uint32(life / time.Second)}
		if old {
			order(machine.Command{Kind: machine.Call, By: "dev", Method: "add", ID: machine.ID(id), Deadline: m.Now().UnixNano(), Life: int64(life)})
		}
		first, err := stub.Call(t.Context(), pay)
		must(t, err)
		meanwhile()
		sent := api.Time(first.KeptUntil - 1)
		m.Set(sent.Add(time.Minute))
		pay.Deadline = m.Now().UnixNano()
		if again, err := stub.Call(t.Context(), pay); err != nil || again.Index != first.Index || again.KeptUntil != first.KeptUntil {
			t.Errorf("with a life of %v, %v became %v, %v", life, first, again, err)
		}
	}
	for _, life := range []time.Duration{61 * time.Second, 5 * time.Minute, 6 * time.Minute, 361 * time.Second, 25 * time.Hour} {
		check(life, false, func() {})
		check(life, true, func() {})
	}
	check(5*time.Minute, false, func() { order(machine.Command{Kind: machine.RaiseLevel, Level: release.Mended}) })
	if level := m.Catalog().Level; level != release.Mended {
		t.Errorf("the level is still %d", level)
	}
}

// checkLifetimeAtLevel2 checks promise 48: kept_until is no earlier than the end of the lifetime that was asked for.
func checkLifetimeAtLevel2(t *testing.T, lives ...time.Duration) {
	r := servertest.StartAt(t, release.Mended-1, false, "a").Replicas[0]
	stub := api.NewRulebookClient(dialPlain(t, r.Client))
	for _, life := range lives {
		id := client.NewID()
		a, err := stub.Call(t.Context(), &api.Command{Method: "add", Id: id[:], LifetimeSeconds: uint32(life / time.Second)})
		if must(t, err); a.KeptUntil < a.Time+int64(life) {
			t.Errorf("a life of %v is cut short to %v", life, time.Duration(a.KeptUntil-a.Time))
		}
	}
}

func TestKeptUntilCoversAUsualLifetimeAtLevel2(t *testing.T) {
	t.Parallel()
	checkLifetimeAtLevel2(t, 10*time.Second, 5*time.Minute, 361*time.Second, 25*time.Hour-time.Minute)
}

func TestKeptUntilCoversTheLongestLifetimesAtLevel2(t *testing.T) {
	t.Parallel()
	if known.Bug(t, `is cut short`) {
		return
	}
	checkLifetimeAtLevel2(t, 6*time.Minute, 25*time.Hour)
}
