package archive

import (
	"context"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica/wire"
)

// RevokesAfter reports whether the log has a command after some index by which another operator revokes a name. It runs nothing.
func (a *Archive) RevokesAfter(ctx context.Context, index uint64, name string) (bool, error) {
	e, err := a.extent(ctx)
	if err != nil {
		return false, err
	}
	first := uint64(1)
	for _, s := range e.snapshots {
		if s.Index <= index {
			first = s.Segment
		}
	}
	for next, err := range a.segments(ctx, first, e.last) {
		if err != nil || next.Index > index && next.revokes(name) {
			return err == nil, err
		}
	}
	return false, nil
}

func (s *segment) revokes(name string) bool {
	var parsed wire.Batch
	var c command.Command
	for _, b := range s.batches {
		if parsed.Parse(b.Data) != nil {
			continue
		}
		for _, encoded := range parsed.Commands {
			if command.KindOf(encoded) == command.KindRevoke && c.Parse(encoded) == nil && c.Body == (command.Revoke{Name: name}) && c.By != name {
				return true
			}
		}
	}
	return false
}
