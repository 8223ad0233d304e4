package archive

import (
	"context"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
)

// A follower asks for the next segment by name, and now and then looks at the whole archive, which shows if that has been lost or pruned.
const followEvery, surveyEvery = 50 * time.Millisecond, 2 * time.Second

// Follow runs the log as it grows, until there is an error. The machine keeps images for emit. Between segments, and often while
// it waits for one, it calls pause, which may ask anything of the state, and is told whether that has reached the end of the log.
// Within a segment it calls afterTurn, as node.Replay does. Results must wait in a Held until they are attested.
func (s *State) Follow(ctx context.Context, emit node.Emit, afterTurn func() error, pause func(atEnd bool) error) error {
	return s.followWith(ctx, func(m *machine.Machine) { m.KeepImages(); s.AfterTurn = afterTurn }, emit, pause)
}

// FollowBlocks is Follow for a watcher of whole blocks.
func (s *State) FollowBlocks(ctx context.Context, watch func(machine.Applied), pause func(atEnd bool) error) error {
	return s.followWith(ctx, func(m *machine.Machine) { m.WatchBlocks(watch) }, nil, pause)
}

func (s *State) followWith(ctx context.Context, prepare func(*machine.Machine), emit node.Emit, pause func(atEnd bool) error) error {
	for surveyed := (time.Time{}); ; {
		last, err := s.next-1, error(nil)
		if time.Since(surveyed) >= surveyEvery {
			last, err = s.survey(ctx)
			surveyed = time.Now()
		}
		for more := true; more && err == nil && last < s.next+readAhead; {
			if more, err = s.archive.store.Has(ctx, segmentName(last+1)); more {
				last++
			}
		}
		if err == nil && last >= s.next {
			err = s.runEach(ctx, last, prepare, emit, pause)
		} else if err == nil {
			if err = pause(true); err == nil {
				err = sleep(ctx, followEvery)
			}
		}
		if err != nil {
			return s.archive.unlessPruned(ctx, s.began, err)
		}
	}
}

// survey returns the number of the last segment.
func (s *State) survey(ctx context.Context) (last uint64, err error) {
	e, err := s.archive.extent(ctx)
	if err == nil && e.last < s.next {
		if err = s.checkResult(ctx, node.End); err == nil {
			err = e.checkEnd(s.Index())
		}
	}
	return max(e.last, s.next-1), err
}

func (s *State) runEach(ctx context.Context, last uint64, prepare func(*machine.Machine), emit node.Emit, pause func(atEnd bool) error) error {
	for next, err := range s.archive.segments(ctx, s.next, last) {
		if err == nil {
			err = s.admit(ctx, next, node.End) // which may replace the machine
		}
		if err == nil {
			prepare(s.Machine())
			_, err = s.run(ctx, next, node.End, emit)
		}
		if err == nil {
			err = pause(false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Held keeps what has been computed from a replay, until the cluster is known to have had the same results. Its zero value is empty.
type Held[T any] struct{ waiting []held[T] }

type held[T any] struct {
	through uint64
	result  T
}

// Add holds a result of the commands up to an index, which is no lower than the last one's.
func (h *Held[T]) Add(through uint64, result T) {
	h.waiting = append(h.waiting, held[T]{through, result})
}

// Len returns how many results it holds.
func (h *Held[T]) Len() int { return len(h.waiting) }

// Release gives up the results through an index, such as State.Attested, in order, until take fails.
func (h *Held[T]) Release(through uint64, take func(T) error) error {
	for len(h.waiting) > 0 && h.waiting[0].through <= through {
		first := h.waiting[0].result
		h.waiting[0], h.waiting = held[T]{}, h.waiting[1:]
		if err := take(first); err != nil {
			return err
		}
	}
	return nil
}

// A Head is where an archive's log ends.
type Head struct {
	Cluster, History string
	Era              uint64 // which every override raises
	Index            uint64
	Time             int64 // on the cluster's clock
	Batch            consensus.Position
}

// Survey returns where the log ends, and the snapshots, oldest first. It is zero if there is no segment yet.
func (a *Archive) Survey(ctx context.Context) (Head, []Snapshot, error) {
	e, err := a.extent(ctx)
	if err != nil || e.last == 0 {
		return Head{}, nil, err
	}
	last, err := a.segment(ctx, e.last)
	if err != nil {
		return Head{}, nil, err
	}
	return Head{last.Cluster, last.History, uint64(consensus.EraOf(last.end().Term)), last.Index, last.Time, last.end()}, e.snapshots, nil
}

// LoadSnapshot is Load for one of those.
func (a *Archive) LoadSnapshot(ctx context.Context, s Snapshot) (*State, error) {
	return a.load(ctx, s, 0)
}

// Segment returns the number of the one that it will run next.
func (s *State) Segment() uint64 { return s.next }
