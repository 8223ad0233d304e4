package archive

import (
	"cmp"
	"context"
	"errors"

	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
)

// Rest is a stretch of one history's log that lies beyond a flaw. Only a replica's data can lead there.
type Rest struct {
	// After is the batch from which it goes on.
	After consensus.Position

	archive *Archive
	flaw    *Flaw
	first   header
}

// Beyond returns what the archive holds after a flaw in its log, and after the end of a replica's log of the same history, or nil.
// It takes the position of that replica's snapshot too, which may lie within a segment.
// It returns ErrPruned if the archive now begins after the flaw.
func (a *Archive) Beyond(ctx context.Context, f *Flaw, history string, snapshot, end consensus.Position) (*Rest, error) {
	rest, err := a.beyond(ctx, f, history, snapshot, end)
	if flawed, inLog := parseSegmentName(f.Object); err == nil && inLog {
		if err := a.unlessPruned(ctx, flawed, f); !isFlaw(err) {
			return nil, err
		}
	}
	return rest, err
}

func (a *Archive) beyond(ctx context.Context, f *Flaw, history string, snapshot, end consensus.Position) (*Rest, error) {
	flawed, _ := parseSegmentName(f.Object)
	for name, err := range a.list(ctx, logFolder, segmentName(max(flawed, 1)-1)) {
		if err != nil {
			return nil, err
		}
		number, ok := parseSegmentName(name)
		if !ok {
			continue
		}
		s, err := a.segment(ctx, number)
		switch {
		case err != nil && !isFlaw(err):
			return nil, err
		case err != nil || s.History != history || cmp.Or(cmp.Compare(s.end().Term, end.Term), cmp.Compare(s.end().Index, end.Index)) <= 0:
		case snapshot.Index < s.After.Index:
			return &Rest{s.After, a, f, s.header}, nil
		case snapshot.Index <= s.end().Index && s.position(snapshot.Index) == snapshot:
			return &Rest{snapshot, a, f, s.header}, nil
		default:
			return nil, nil
		}
	}
	return nil, nil
}

// Run carries on a state that has reached After. It returns a flaw if the archive may hold still more,
// and ErrPruned if an archiver has overtaken it.
func (r *Rest) Run(ctx context.Context, replay *node.Replay, emit node.Emit) (*Flaw, error) {
	e, err := r.archive.extent(ctx)
	if err != nil {
		return nil, err
	}
	state := &State{Replay: replay, archive: r.archive, next: r.first.Number}
	for next, failure := range r.archive.segments(ctx, state.next, e.last) {
		if err = failure; err == nil && next.History != r.first.History {
			return r.flaw, nil
		} else if err == nil {
			_, err = state.run(ctx, next, node.End, emit)
		}
		if err != nil {
			err = r.archive.unlessPruned(ctx, r.first.Number, err)
			break
		}
	}
	if f, flawed := errors.AsType[*Flaw](cmp.Or(err, e.checkEnd(state.Index()))); flawed {
		return f, nil
	}
	return nil, err
}
