package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

// enter is an answer in a history whose version 1 takes two arguments, in the given order.
func enter(history, first, second string) *api.Answers {
	return &api.Answers{History: history, Time: 1, Descriptions: map[uint32][]byte{1: fmt.Appendf(nil,
		`{"name": "bank", "layout": 1, "record": {"kind": "struct"}, "methods": [{"name": "pay", "reply": {"kind": "struct"}, "args": {"kind": "struct", "size": 16, "fields": [
		{"name": %q, "offset": 0, "type": {"kind": "int64"}}, {"name": %q, "offset": 8, "type": {"kind": "int64"}}]}}]}`, first, second)}}
}

// Version 1 takes the same two arguments in both histories, but by each other's numbers, unless the rules are the same.
func TestNoCallLeavesInTheEncodingOfALostHistory(t *testing.T) {
	const encodedAgain, unchanged, unknown = "encoded again", "unchanged", "unknown"
	for name, test := range map[string]struct {
		// f: the call leaves, r: it is refused, u: it is refused with an unknown outcome, t: it is taken from a late link,
		// h: the history changes, s: it changes and has the same rules
		steps, want string
	}{
		"queued":                 {"h", encodedAgain},
		"refused":                {"frh", encodedAgain},
		"refused afterwards":     {"fhr", encodedAgain},
		"unknown":                {"fuh", unknown},
		"unknown afterwards":     {"fhu", unknown},
		"unknown at first":       {"fufhr", unknown},
		"taken":                  {"fth", unknown},
		"taken afterwards":       {"fht", unknown},
		"same rules":             {"fus", unchanged},
		"same rules, afterwards": {"fst", unchanged},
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
			failures := make(chan error, 1)
			d.Go(Command{Method: "pay", Args: json.RawMessage(`{"from": 1, "to": 2}`)}, func(_ Answer, err error) { failures <- err })
			first := &d.calls[1].message
			arguments, id, deadline := first.Arguments, ID(first.Id), first.Deadline
			for _, step := range test.steps {
				switch step {
				case 'f':
					leave()
				case 'h':
					hear(enter("new", "to", "from"))
				case 's':
					hear(enter("new", "from", "to"))
				case 't':
					d.mu.Lock()
					d.takeCallsFrom(d.link)
					d.unlock()
				default:
					hear(&api.Answers{Answers: []*api.Answer{{Tag: 1, Refusal: &api.Refusal{Code: protocol.ReceiptsFull, Retryable: true, Index: 1, Unknown: step == 'u'}}}})
				}
			}
			if test.want == unknown {
				select {
				case err := <-failures:
					if e := err.(*Error); !e.Unknown || e.Code != api.CodeOtherHistory || e.ID != id || e.Deadline.UnixNano() != deadline || d.link.waiting != 0 {
						t.Errorf("%s: %#v, and %d wait", name, e, d.link.waiting)
					}
				case <-time.After(time.Minute):
					t.Errorf("%s: the arguments %x left again as %x", name, arguments, leave().Arguments)
				}
			} else if last := leave(); bytes.Equal(last.Arguments, arguments) != (test.want == unchanged) || ID(last.Id) != id || last.Deadline != deadline {
				t.Errorf("%s: the arguments %x, id %v and deadline %d became %v", name, arguments, id, deadline, last)
			}
		})
	}
}

func TestACallForOneHistoryLeavesInNoOther(t *testing.T) {
	// f: the call leaves, r: it is refused, t: it is taken from a late link, s: the history changes and has the same rules, g: the call is made
	for _, steps := range []string{"sg", "gs", "gfrs", "gfsr", "gfts", "gfst"} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			d.preferred = []Replica{d.link.replica}
			err := d.hear(d.link, enter("lost", "from", "to"))
			failures := make(chan error, 1)
			for _, step := range steps {
				switch step {
				case 'g':
					d.Go(Command{Method: "pay", Args: json.RawMessage(`{}`), History: "lost"}, func(_ Answer, err error) { failures <- err })
				case 's':
					err = errors.Join(err, d.hear(d.link, enter("new", "from", "to")))
				case 'r':
					err = errors.Join(err, d.hear(d.link, &api.Answers{Answers: []*api.Answer{{Tag: 1, Refusal: &api.Refusal{Code: protocol.ReceiptsFull, Retryable: true, Index: 1}}}}))
				case 't':
					d.mu.Lock()
					d.takeCallsFrom(d.link)
					d.unlock()
				case 'f':
					d.mu.Lock()
					d.link.fill(new(api.Commands))
					d.unlock()
				}
			}
			select {
			case failure := <-failures:
				if e := failure.(*Error); err != nil || e.Code != api.CodeOtherHistory || e.Retryable || e.Unknown != strings.Contains(steps, "t") {
					t.Errorf("%s: %#v, and %v", steps, e, err)
				}
			case <-time.After(time.Minute):
				t.Errorf("%s: the call waits to leave", steps)
			}
		})
	}
}

// The client has learned its rules elsewhere, as when a call names its replica or needs a voter.
func TestALinkThatHasNotDescribedTheRulesIsAskedForItsHistory(t *testing.T) {
	for name, test := range map[string]struct {
		reply *api.Answers
		again bool
	}{
		"another history":  {enter("new", "to", "from"), true},
		"the same history": {&api.Answers{History: "lost"}, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			d.preferred = []Replica{d.link.replica}
			d.link.ctx, d.link.wake = t.Context(), make(chan struct{}, 1)
			var left [][]byte
			go d.write(d.link, func(m *api.Commands) error {
				for _, command := range m.Commands {
					left = append(left, command.Arguments)
				}
				if m.WantPulse {
					test.reply.Pulse = new(api.Pulse)
					return d.hear(d.link, test.reply)
				}
				return nil
			})
			if err := d.hear(new(link), enter("lost", "from", "to")); err != nil {
				t.Fatal(err)
			}
			d.Go(Command{Method: "pay", Args: json.RawMessage(`{"from": 1, "to": 2}`)}, func(Answer, error) {})
			synctest.Wait()
			if lost := []byte{1 << 3, 2, 2 << 3, 4}; len(left) != 1 || bytes.Equal(left[0], lost) == test.again {
				t.Errorf("%s: the arguments left as %x", name, left)
			}
		})
	}
}

// A replica's pulse names no history until it has noticed that it serves. The call then goes by the pong.
func TestNoCallLeavesInALostEncodingAfterAPulseThatNamesNoHistory(t *testing.T) {
	lost, anew := []byte{1 << 3, 2, 2 << 3, 4}, []byte{1 << 3, 4, 2 << 3, 2}
	for name, test := range map[string]struct {
		pong    *api.Answer
		rules   *api.Answers // that come with it
		leaves  []byte
		failure string
		ends    error // the link
	}{
		"another history":   {pong: &api.Answer{History: "new"}, rules: enter("new", "to", "from"), leaves: anew},
		"the same history":  {pong: &api.Answer{History: "lost"}, leaves: lost},
		"it does not serve": {pong: &api.Answer{Refusal: &api.Refusal{Code: protocol.Joining, Retryable: true}}, failure: protocol.Joining},
		"no history at all": {pong: &api.Answer{}, rules: enter("new", "to", "from"), ends: errNoHistory},
	} {
		synctest.Test(t, func(t *testing.T) {
			d := newDesk(t)
			d.preferred = []Replica{d.link.replica}
			d.link.ctx, d.link.wake, d.link.pings = t.Context(), make(chan struct{}, 1), map[uint64]*ping{}
			var left []*api.Command
			var ended error
			var failure string
			go d.write(d.link, func(m *api.Commands) error {
				if left = append(left, m.Commands...); len(m.Commands) > 0 && m.History != test.pong.History {
					t.Errorf("%s: the call left in the name of history %q", name, m.History)
				}
				if m.WantPulse {
					d.hear(d.link, &api.Answers{Pulse: &api.Pulse{InMajority: true}})
				}
				if m.Ping != 0 && failure == "" {
					test.pong.Tag, test.pong.Version, test.pong.Time = m.Ping, 1, 1
					ended = d.hear(d.link, &api.Answers{Pong: test.pong, Descriptions: test.rules.GetDescriptions()})
				}
				return ended
			})
			if err := d.hear(new(link), enter("lost", "from", "to")); err != nil {
				t.Fatal(err)
			}
			d.Go(Command{Method: "pay", Args: json.RawMessage(`{"from": 1, "to": 2}`), Once: true}, func(_ Answer, err error) { failure = err.(*Error).Code })
			synctest.Wait()
			var arguments []byte
			for _, command := range left {
				arguments = append(arguments, command.Arguments...)
			}
			if !bytes.Equal(arguments, test.leaves) || failure != test.failure || ended != test.ends {
				t.Errorf("%s: the arguments left as %x, the call failed with %q, and the link with %v", name, arguments, failure, ended)
			}
		})
	}
}

// The link has described the rules, so nothing waits for a pulse, and it is not the current one, so no search pings it.
func TestARefusalAsOtherHistoryTeachesTheClientTheNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDesk(t)
		d.preferred, d.link.pings = []Replica{d.link.replica}, map[uint64]*ping{}
		hear := func(message *api.Answers) {
			if err := d.hear(d.link, message); err != nil {
				t.Fatal(err)
			}
		}
		pay := func() *api.Command {
			d.current = d.link
			d.Go(Command{Method: "pay", Args: json.RawMessage(`{"from": 1, "to": 2}`), Once: true}, func(Answer, error) {})
			synctest.Wait()
			d.current = new(link)
			var left api.Commands
			d.link.fill(&left)
			return left.Commands[0]
		}
		hear(enter("lost", "from", "to"))
		refusal := &api.Refusal{Code: api.CodeOtherHistory, Retryable: true}
		hear(&api.Answers{Answers: []*api.Answer{{Tag: pay().Tag, Refusal: refusal}}})
		tag := d.link.takePing()
		if tag == 0 {
			t.Fatal("it did not ping, so every later call there would be refused too")
		}
		hear(&api.Answers{Pong: &api.Answer{Tag: tag, History: "new"}, Descriptions: enter("new", "to", "from").Descriptions})
		if left := pay().Arguments; !bytes.Equal(left, []byte{1 << 3, 4, 2 << 3, 2}) || d.history != "new" {
			t.Errorf("the next call left as %x, in history %q", left, d.history)
		}
	})
}

// A writer that saw a new history's rules before its name would take the calls in its queue for rightly encoded.
func TestRulesAndTheirHistoryAreLearnedAtOnce(t *testing.T) {
	d, other := newDesk(t), new(link)
	d.hear(d.link, enter("lost", "from", "to"))
	heard := make(chan error)
	d.mu.Lock()
	go func() { heard <- d.hear(other, enter("new", "to", "from")) }()
	time.Sleep(100 * time.Millisecond)
	if d.sharesRules(other) {
		t.Error("a writer would send what is encoded for the lost rules")
	}
	d.unlock()
	if err := <-heard; err != nil {
		t.Fatal(err)
	}
}
