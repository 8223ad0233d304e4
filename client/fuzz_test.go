package client

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
)

// FuzzAnswers hands one message of a replica's to a client that has sent two commands, with the tags 1 and 2.
// Each ends once, as the first answer with its tag says, and as unknown if there is none.
func FuzzAnswers(f *testing.F) {
	description := []byte(`{"name": "bank", "layout": 1, "record": {"kind": "struct"}, "methods": [{"name": "add", "args": {"kind": "struct"},
		"reply": {"kind": "struct", "size": 8, "fields": [{"name": "balance", "type": {"kind": "int64"}}]}}]}`)
	ok := &api.Answer{Tag: 1, Index: 7, Version: 1, Outcome: api.Outcome_OUTCOME_OK, Reply: []byte{8, 2}}
	away := &api.Refusal{Code: api.CodeNoMajority, Retryable: true, Unknown: true}
	// This is DEFLATE's form for bytes that it has not compressed.
	size := uint16(len(description))
	stored := append([]byte{1, byte(size), byte(size >> 8), ^byte(size), ^byte(size >> 8)}, description...)
	for _, m := range []*api.Answers{
		{Answers: []*api.Answer{ok}, DeflatedDescriptions: map[uint32][]byte{1: stored}, GapMicroseconds: 9, LeastGapMicroseconds: 5},
		{Answers: []*api.Answer{ok, {Tag: 1}, {Tag: 2, Version: 9, Outcome: -1}}, Time: 1, Descriptions: map[uint32][]byte{1: description}},
		{Answers: []*api.Answer{{Tag: 1, Refusal: away}, {Tag: 2, Refusal: away}, {Tag: 3}}, Pulse: &api.Pulse{Index: 1}},
		{Voters: `{"changes": 1, "members": [{"name": "a:1", "stage": "removed"}, {"name": "b1", "site": "B", "client": "b:1"}]}`},
	} {
		seed, _ := proto.Marshal(m)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		synctest.Test(t, func(t *testing.T) {
			defer forgetParsed()
			config := Addresses("a:1")
			config.Dial = func(ctx context.Context, _ Replica) (net.Conn, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			c, _ := New(config)
			ends := make([][]ending, 2)
			calls := make([]*call, 2)
			c.mu.Lock()
			l := c.linkTo(c.config.Replicas[0])
			for i := range calls {
				c.lastTag++
				calls[i] = &call{command: Command{Method: "add", Once: i == 0}, done: func(a Answer, err error) {
					ends[i] = append(ends[i], ending{answer: a, err: err})
				}}
				calls[i].message.Tag, calls[i].message.Id, c.calls[c.lastTag] = c.lastTag, make([]byte, 16), calls[i]
				l.enqueue(calls[i])
			}
			l.fill(new(api.Commands))
			c.mu.Unlock()

			message := new(api.Answers)
			if c.receive(l, encoded) == nil && proto.Unmarshal(encoded, message) != nil {
				t.Error("a malformed message was taken")
			}
			if message.Voters != "" || message.Pong != nil { // each comes alone, and anything beside it is ignored
				message.Answers = nil
			}
			c.Close()
			synctest.Wait()
			for i, k := range calls {
				if len(ends[i]) != 1 {
					t.Fatalf("command %d ended %d times", i+1, len(ends[i]))
				}
				checkEnd(t, k, ends[i][0], message.Answers)
			}
		})
	})
}

func checkEnd(t *testing.T, k *call, end ending, answers []*api.Answer) {
	at := slices.IndexFunc(answers, func(a *api.Answer) bool { return a.Tag == k.message.Tag })
	if at < 0 {
		if !Unknown(end.err) {
			t.Errorf("a command that was sent, and not answered, got %+v and %v", end.answer, end.err)
		}
		return
	}
	first := answers[at]
	if first.Refusal != nil {
		if first.Refusal.Unknown && end.err != nil && !Unknown(end.err) || k.command.Once && end.err == nil {
			t.Errorf("%v became %+v and %v", first, end.answer, end.err)
		}
		return
	}
	if end.err != nil || end.answer.Index != first.Index || (end.answer.Outcome == OK) != (first.Outcome == api.Outcome_OUTCOME_OK) {
		t.Errorf("%v became %+v and %v", first, end.answer, end.err)
	}
	end.answer.Decode(new(struct{ Balance int64 }))
	if text, err := end.answer.JSON(); err == nil && !json.Valid(text) {
		t.Errorf("the reply is %q", text)
	}
}

// FuzzFeed hands a reader any part of the feed. Every write that it accepts prints as JSON, or gives an error.
func FuzzFeed(f *testing.F) {
	description := []byte(`{"name": "bank", "layout": 1, "record": {"kind": "struct"}, "methods": [{"name": "add", "args": {"kind": "struct"},
		"reply": {"kind": "struct", "size": 8, "fields": [{"name": "balance", "type": {"kind": "int64"}}]}}]}`)
	write := &api.Write{Index: 7, Version: 1, Caller: "shop", Method: "add", Keys: [][]byte{{0xff}}, Outcome: api.Outcome_OUTCOME_OK, Reply: []byte{8, 2}}
	seed, _ := proto.Marshal(&api.FeedPart{Writes: []*api.Write{write}, Through: 7, History: "h", Descriptions: map[uint32][]byte{1: description}})
	f.Add(seed)
	description = append([]byte(`{"events": [{"name": "e", "value": {"kind": "struct"}}], `), description[1:]...)
	write.Events = []*api.Event{{Key: []byte{0xff}, Name: "e"}}
	write.Steps = []*api.EntryStep{{Key: []byte("k"), Name: "timer:t", Version: 1, Time: 5, Outcome: api.Outcome_OUTCOME_OK, Events: write.Events}}
	seed, _ = proto.Marshal(&api.FeedPart{Writes: []*api.Write{write, {Index: 8, Steps: write.Steps}}, Through: 8, Descriptions: map[uint32][]byte{1: description}})
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		defer forgetParsed()
		message := new(api.FeedPart)
		if proto.Unmarshal(encoded, message) != nil {
			return
		}
		part, _ := (&follower{Client: new(Client)}).decode(message, Replica{})
		for _, w := range part.Writes {
			w.Reply.Decode(new(struct{ Balance int64 }))
			if line, err := w.AppendLine(nil, false); err == nil && !json.Valid(line) {
				t.Errorf("the write is %q", line)
			}
		}
		if line := part.Mark.AppendLine(nil); !json.Valid(line) {
			t.Errorf("the mark is %q", line)
		}
	})
}
