package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/replica/apply"
)

// recentWrites is how many a look-up lists.
const recentWrites = 20

// lookUp is an entry as it is stored, and the writes that led up to that.
type lookUp struct {
	Key    string          `json:"key"`
	Index  uint64          `json:"index"`
	Layout uint32          `json:"layout,omitempty"`
	Record json.RawMessage `json:"record"` // null if there is none
	Tables json.RawMessage `json:"tables,omitempty"`
	Timers json.RawMessage `json:"timers,omitempty"`
	// AwaitsSweep says that the running migration, job or drop has yet to reach it.
	AwaitsSweep bool `json:"awaits_sweep,omitempty"`
	// Overdue says that one of its timers is due, and has yet to run.
	Overdue bool `json:"overdue,omitempty"`
	// Writes are all that touched the key between WritesAfter and Index.
	Writes      []json.RawMessage `json:"writes"`
	WritesAfter uint64            `json:"writes_after"`
}

func (s *Server) getRecord(r *http.Request) (any, *api.Refusal) {
	if refusal := s.permit(connOfRequest(r), needFeed, r.URL.Path); refusal != nil {
		return nil, refusal
	}
	key := r.URL.Query().Get("key")
	if key == "" {
		return nil, refuse(api.CodeBadRequest, "name a key, as in /v1/record?key=447700900001")
	}
	// After a ping, whatever this replica shows holds every command that was answered before.
	if _, _, refusal := s.ping(r.Context()); refusal != nil {
		return nil, refusal
	}
	ctx, cancel := context.WithTimeout(r.Context(), answerWithin)
	defer cancel()
	stored, err := peek(ctx, func(ctx context.Context) (apply.Stored, error) { return s.backend.Peek(ctx, []byte(key)) })
	if err != nil {
		return nil, &api.Refusal{Code: api.CodeTimeout, Message: "the record could not be read: " + err.Error(), Retryable: true}
	}
	found := lookUp{Key: key, Index: stored.Index}
	if stored.Spoilt || stored.Found && found.read(stored) != nil {
		return nil, &api.Refusal{Code: api.CodeHalted, Message: "this replica's copy of the record is damaged: ask another", Retryable: true}
	}
	writes, after := s.readers.Latest(ctx, key, stored.Index, recentWrites)
	found.Writes, found.WritesAfter = append([]json.RawMessage{}, writes...), after
	if refusal := s.mayHaveRecords(connOfRequest(r)); refusal != nil {
		return nil, refusal
	}
	return found, nil
}

// read fills in all that an entry holds.
func (l *lookUp) read(stored apply.Stored) error {
	var e entry.Entry
	c := stored.Catalog
	if err := c.Decode(&e, table.Record{Value: stored.Value, Layout: stored.Layout}); err != nil {
		return err
	}
	object := fmt.Appendf(nil, `{"layout":%d`, c.TableIn(stored.Layout, entry.Records).Layout)
	object, err := machine.NewPrinter(c).AppendEntry(object, &e, stored.Layout)
	if err != nil {
		return err
	}
	l.AwaitsSweep = c.AwaitsPass(stored.Layout)
	l.Overdue = slices.ContainsFunc(e.Timers, func(t entry.Timer) bool { return c.Overdue(t, stored.Time) })
	return json.Unmarshal(append(object, '}'), l)
}
