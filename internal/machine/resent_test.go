package machine

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"example.com/rulebook/internal/machine/command"
)

func TestACommandIsAnsweredAgainJustAsThroughTheLog(t *testing.T) {
	m := startBank(t)
	named := func(by string, id byte, amount int) []byte {
		c := call(t, m, "add", `{"key": "bob", "amount": %d}`, amount)
		c.By, c.ID, c.Deadline = by, command.ID{id}, m.Time()+int64(time.Minute)
		return c.Append(nil)
	}
	first := named("shop", 1, 5)
	var logged Receipt
	if err := m.Apply(m.Time(), [][]byte{first, first}, func(_ int, r *Receipt) { logged = *r; logged.Reply = bytes.Clone(r.Reply) }); err != nil {
		t.Fatal(err)
	}
	chain := m.Chain()
	if got, found := m.AnswerAgain(first); !found || !reflect.DeepEqual(got, logged) || got.Outcome != OK || m.Chain() != chain {
		t.Errorf("got %+v, where the log gives %+v", got, logged)
	}
	others := map[string][]byte{"another caller's": named("thief", 1, 5), "another id": named("shop", 2, 5), "other arguments": named("shop", 1, 6), "no command": {0xff}}
	for name, other := range others {
		if got, found := m.AnswerAgain(other); found {
			t.Errorf("%s got %+v", name, got)
		}
	}
	apply(t, m, command.Command{By: "operator", Body: command.Revoke{Name: "shop"}})
	if got, found := m.AnswerAgain(first); found {
		t.Errorf("a revoked caller got %+v", got)
	}
}
