package client

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// Version 1 takes the same two arguments in both histories, but by each other's numbers.
func TestACallIsEncodedAgainUnlessItMayHaveRun(t *testing.T) {
	enter := func(history, first, second string) *api.Answers {
		return &api.Answers{History: history, Time: 1, Descriptions: map[uint32][]byte{1: fmt.Appendf(nil,
			`{"name": "bank", "layout": 1, "record": {"kind": "struct"}, "methods": [{"name": "pay", "reply": {"kind": "struct"}, "args": {"kind": "struct", "size": 16, "fields": [
			{"name": %q, "offset": 0, "type": {"kind": "int64"}}, {"name": %q, "offset": 8, "type": {"kind": "int64"}}]}}]}`, first, second)}}
	}
	for name, test := range map[string]struct {
		steps string // f: the call leaves, r: it is refused, u: it is refused with an unknown outcome, h: the history changes
		again bool
	}{
		"queued":             {"h", true},
		"refused":            {"frh", true},
		"refused afterwards": {"fhr", true},
		"unknown":            {"fuh", false},
		"unknown afterwards": {"fhu", false},
		"unknown at first":   {"fufhr", false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			d.preferred = []Replica{d.link.replica}
			hear := func(message *api.Answers) {
				if err := d.hear(d.link, message); err != nil {
					t.Fatal(err)
				}
			}
			leave := func() *api.Command {
				time.Sleep(2 * time.Minute) // longer than any backoff, and than protocol.Grace
				var out api.Commands
				d.mu.Lock()
				defer d.mu.Unlock()
				if d.link.fill(&out); len(out.Commands) != 1 || d.link.waiting != 1 {
					t.Fatalf("%s: %d commands left, and %d wait", name, len(out.Commands), d.link.waiting)
				}
				return out.Commands[0]
			}
			hear(enter("lost", "from", "to"))
			d.Go(Command{Method: "pay", Args: json.RawMessage(`{"from": 1, "to": 2}`)}, func(Answer, error) {})
			first := &d.calls[1].message
			arguments, id, deadline := first.Arguments, ID(first.Id), first.Deadline
			for _, step := range test.steps {
				switch step {
				case 'f':
					leave()
				case 'h':
					hear(enter("new", "to", "from"))
				default:
					hear(&api.Answers{Answers: []*api.Answer{{Tag: 1, Refusal: &api.Refusal{Code: protocol.ReceiptsFull, Retryable: true, Index: 1, Unknown: step == 'u'}}}})
				}
			}
			if last := leave(); bytes.Equal(last.Arguments, arguments) == test.again || ID(last.Id) != id || last.Deadline != deadline {
				t.Errorf("%s: the arguments %x, id %v and deadline %d became %v", name, arguments, id, deadline, last)
			}
		})
	}
}
