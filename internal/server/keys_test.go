package server_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// wantKept allows for the rounding up of a receipt's end: to a second, or to a minute if it is long.
func wantKept(t *testing.T, ran, until time.Time, life time.Duration) {
	t.Helper()
	if kept := until.Sub(ran); kept < life || kept > life+max(life/20, 10*time.Second) {
		t.Errorf("asked for %v, and the key is kept for %v", life, kept)
	}
}

func TestAnAnswerSaysHowLongItsKeyIsKept(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	credentials := cluster.Credentials(t, "caller")
	web := newCurl(t, cluster.Replicas[0].Client, credentials.ClientTLS(""))
	const add, pay = "POST /v1/call/add", `{"account": "ann", "amount": 1}`

	for lifetime, want := range map[string]time.Duration{"": 5 * time.Minute, "90": 90 * time.Second, "86400": 24 * time.Hour} {
		first := web.want(t, "200 ", add, pay, "Idempotency-Key", "k"+lifetime, "Idempotency-Lifetime", lifetime)
		var answer struct {
			Time      time.Time
			KeptUntil time.Time `json:"kept_until"`
		}
		must(t, json.Unmarshal([]byte(first[len("200 "):]), &answer))
		wantKept(t, answer.Time, answer.KeptUntil, want)
		// A resend cannot prolong the key, and does not pretend to.
		web.want(t, first, add, pay, "Idempotency-Key", "k"+lifetime, "Idempotency-Lifetime", "90000")
	}
	if got := web.want(t, "200 ", add, pay); strings.Contains(got, "kept_until") {
		t.Errorf("without a key, got %s", got)
	}
	for _, lifetime := range []string{"0", "-1", "1h", "1.5", "99999999999"} {
		web.want(t, `400 ...Idempotency-Lifetime is`, add, pay, "Idempotency-Key", "bad", "Idempotency-Lifetime", lifetime)
	}
	web.want(t, `400 ...Idempotency-Key`, add, pay, "Idempotency-Lifetime", "600")
	web.want(t, `400 {"code":"deadline_too_far"...at most`, add, pay, "Idempotency-Key", "bad", "Idempotency-Lifetime", "4294967295")

	rpc := api.NewRulebookClient(dial(t, cluster, "caller"))
	c, err := client.New(client.Config{Credentials: credentials, Replicas: []client.Replica{{Address: cluster.Replicas[0].Client}}})
	must(t, err)
	defer c.Close()
	for ask, want := range map[time.Duration]time.Duration{0: 5 * time.Minute, time.Hour: time.Hour} {
		id := client.NewID()
		a, err := rpc.Call(t.Context(), &api.Command{Method: "add", Json: pay, Id: id[:], LifetimeSeconds: uint32(ask.Seconds())})
		must(t, err)
		wantKept(t, api.Time(a.Time), api.Time(a.KeptUntil), want)

		answer, err := c.Do(t.Context(), client.Command{Method: "add", Args: json.RawMessage(pay), ID: client.KeyID(ask.String()), Lifetime: ask})
		must(t, err)
		wantKept(t, answer.Time, answer.KeptUntil, want)
		web.want(t, `200 ...`+answer.KeptUntil.Format(time.RFC3339), add, pay, "Idempotency-Key", ask.String())
	}
}

// A caller whose variable is not set must not be charged for each resend, nor have all its calls share one key.
func TestAnEmptyKeyIsRefused(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	const add, pay = "POST /v1/call/add", `{"account": "ann", "amount": 1}`
	_, err := clientAs(t, cluster, "caller").Do(t.Context(), client.Command{Method: "add", Args: json.RawMessage(pay), ID: client.KeyID("")})
	if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != api.CodeBadRequest || e.Unknown {
		t.Errorf("the id of an empty key got %v", err)
	}
	for _, version := range []int{1, 2} {
		web := speaking(t, version, cluster.Replicas[0].Client, cluster.Credentials(t, "caller").ClientTLS(""))
		web.want(t, `400 {"code":"bad_request"...key is empty`, add, pay, "Idempotency-Key", "")
		web.want(t, `400 {"code":"bad_request"...Idempotency-Deadline is`, add, pay, "Idempotency-Key", "k", "Idempotency-Deadline", "")
		web.want(t, `200 ..."reply":{"balance":0}`, "POST /v1/call/get", `{"account": "ann"}`)
	}
}

// HTTP/1.1 drops white space at the ends of a header, and HTTP/2 does not.
func TestAPaddedKeyRunsOnce(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	const add, pay = "POST /v1/call/add", `{"account": "ann", "amount": 1}`
	address, caller := cluster.Replicas[0].Client, cluster.Credentials(t, "caller")
	one, two := speaking(t, 1, address, caller.ClientTLS("")), speaking(t, 2, address, caller.ClientTLS(""))
	one.want(t, `200 ..."reply":{"balance":1}`, add, pay, "Idempotency-Key", "k  ")
	for _, key := range []string{"k  ", "\tk", " "} {
		two.want(t, `400 {"code":"bad_request"...white space`, add, pay, "Idempotency-Key", key)
	}
	two.want(t, `200 ..."reply":{"balance":1}`, add, pay, "Idempotency-Key", "k")
}
