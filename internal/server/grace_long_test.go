//go:build long

package server_test

import (
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/servertest"
)

// Promises 22 and 37. The copy leaves just before kept_until, with a deadline nearly a minute away, and arrives just after it.
func TestACopyThatIsSentInTimeDoesNotRunAgainAtLevel2(t *testing.T) {
	t.Parallel()
	if known.Bug(t, `sent before kept_until ran again`) {
		return
	}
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
