package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sort"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// AskReplica is client.Client.ReadReleased, for one replica.
type AskReplica func(after client.LogPosition) (client.ReleasedLog, error)

// serving takes only the word of a replica that serves.
func (ask AskReplica) serving(after consensus.Position) (client.ReleasedLog, error) {
	log, err := ask(client.LogPosition{Term: after.Term, Index: after.Index})
	if err == nil && !log.Serving {
		err = &client.Error{Code: string(status.Joining), Message: "a replica that does not serve cannot say what its history has kept", Retryable: true}
	}
	return log, err
}

// Parting returns the last index that a history has kept, if an override has lost the end of the archive, and otherwise 0.
// It also returns the history in which the archive ends. Nothing in an archive says where they part, so it asks a replica of the other.
func (a *Archive) Parting(ctx context.Context, history string, ask AskReplica) (index uint64, own string, err error) {
	e, err := a.extent(ctx)
	if err != nil || len(e.snapshots) == 0 {
		return 0, "", err
	}
	last, err := a.segment(ctx, e.last)
	if err != nil {
		return 0, "", err
	}
	// Once anything has failed, every batch counts as lost, and the result is dropped.
	lost := func(s *segment, batch uint64) (is bool) {
		if err == nil {
			is, err = s.lostIn(history, batch, ask)
		}
		return is || err != nil
	}
	if !lost(last, last.end().Index) {
		return 0, "", nil
	}
	first, parts := min(e.snapshots[0].Segment, e.last), last
	sort.Search(int(e.last-first), func(i int) bool {
		s, unread := a.segment(ctx, first+uint64(i))
		if err = cmp.Or(err, unread); err == nil && !lost(s, s.end().Index) {
			return false
		}
		parts = s
		return true
	})
	if err != nil || lost(parts, parts.After.Index) {
		return 0, "", err
	}
	kept := sort.Search(len(parts.batches), func(i int) bool { return lost(parts, parts.batches[i].Index) })
	index = parts.AfterIndex
	var parsed wire.Batch
	for _, b := range parts.batches[:kept] {
		err = cmp.Or(err, parsed.Parse(b.Data))
		index += uint64(len(parsed.Commands))
	}
	if err != nil {
		return 0, "", err
	}
	return index, last.History, nil
}

// lostIn reports whether a history may lack a batch from After to the segment's end.
func (s *segment) lostIn(history string, batch uint64, ask AskReplica) (bool, error) {
	at := s.position(batch)
	// Outside its log, a replica judges only the batches of earlier eras. It shows that this is one by denying an index that no log has.
	for _, index := range []uint64{math.MaxUint64, at.Index} {
		log, err := ask.serving(consensus.Position{Term: at.Term, Index: index})
		twin := consensus.EraOf(at.Term) == s.Mark.Era && s.Mark.Contradicts(markAt(log, at))
		if err != nil || log.Cluster != s.Cluster || log.History != history || twin || log.Contradicts != (index != at.Index) {
			return true, err
		}
	}
	return false, nil
}

var errUnconfirmed = errors.New("no replica that serves has the log from where they part, so the results cannot be compared")

// ConfirmKept checks that a history has the results that a replay gives from one index to the last that it has kept.
// It may have other results for the same batches, since a resolve can replace an answer that a lossy override has forgotten.
// So the replay must come to a replica's hash, which covers all earlier results. If that has no landmark there, it goes on through its log.
// The error is a retryable one if no replica answered.
func (a *Archive) ConfirmKept(ctx context.Context, after, kept uint64, history string, replicas []AskReplica) error {
	from := node.End
	from.Index = after
	state, err := a.Load(ctx, from)
	if err != nil {
		return err
	}
	defer state.Close()
	if err := state.runThrough(ctx, kept); err != nil {
		return err
	}
	var lacking, away error
	for _, ask := range replicas {
		err := state.follow(history, ask)
		if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Retryable {
			away = err
		} else if errors.Is(err, errUnconfirmed) {
			lacking = err
		} else {
			return err
		}
	}
	return cmp.Or(lacking, away, errUnconfirmed)
}

// runThrough stops with the batch that holds an index. Advance would also run any empty ones after that, which may be lost.
func (s *State) runThrough(ctx context.Context, index uint64) error {
	e, err := s.archive.extent(ctx)
	if err != nil {
		return err
	}
	var parsed wire.Batch
	for next, err := range s.archive.segments(ctx, s.next, e.last) {
		if err != nil {
			return err
		}
		part, n := *next, 0
		for at := part.AfterIndex; at < index && n < len(part.batches); n++ {
			if err := parsed.Parse(part.batches[n].Data); err != nil {
				return err
			}
			at += uint64(len(parsed.Commands))
		}
		part.batches = part.batches[:n]
		if _, err := s.run(ctx, &part, node.End, nil); err != nil || s.Index() == index {
			return err
		}
	}
	return fmt.Errorf("no batch of the archive ends at index %d", index)
}

// follow runs what a replica had released when it was first asked, and compares the hashes there.
// If that replica cannot supply it, the state is left for another to go on from.
func (s *State) follow(history string, ask AskReplica) error {
	var seal wire.Seal
	for {
		log, err := ask.serving(s.Position())
		if err != nil || log.History != history || log.Contradicts {
			return cmp.Or(err, errUnconfirmed)
		}
		if hash := log.Landmarks[s.Index()]; len(hash) == len(seal.Hash) {
			return s.Check(wire.Seal{Index: s.Position().Index, Hash: [16]byte(hash)})
		}
		seal = cmp.Or(seal, wire.Seal{Index: log.Released, Hash: log.Hash})
		var batches []consensus.Batch
		for _, b := range log.Batches {
			if b.Index <= seal.Index {
				batches = append(batches, consensus.Batch{Position: consensus.Position{Term: b.Term, Index: b.Index}, Data: b.Data})
			}
		}
		if _, err := s.Run(batches, node.End, nil); err != nil {
			return err
		}
		if s.Position().Index == seal.Index {
			return s.Check(seal)
		}
		if len(batches) == 0 {
			return errUnconfirmed
		}
	}
}

// ErrUnsealed means that the archiver has gone on into a history, but has not yet caught up with it.
var ErrUnsealed = errors.New("the archive has none of that history's hashes yet: let the archiver catch up")

// ConfirmLater checks the results after an index, if the archive leads from there into the history in which it ends, and reports whether it did.
// That history has kept the batches, but a resolve may have replaced results that an earlier one had sealed.
// So the replay must come to a hash that a replica of that history gave, which covers all earlier results.
func (a *Archive) ConfirmLater(ctx context.Context, after uint64, history string) (confirmed bool, err error) {
	e, err := a.extent(ctx)
	if err != nil {
		return false, err
	}
	// An archiver's own snapshots carry on the hash of the one before, so the last before that history will do.
	first := sort.Search(len(e.snapshots), func(i int) bool { return e.snapshots[i].Index > after }) - 1
	from := -1
	for i := first; i >= 0 && i < len(e.snapshots) && (i == first || !e.snapshots[i].Copied); i++ {
		s, err := a.segment(ctx, e.snapshots[i].Segment)
		if err != nil && !isFlaw(err) {
			return false, err
		} else if err != nil || s.History == history {
			break
		}
		from = i
	}
	if from < 0 {
		return false, nil
	}
	if last, err := a.segment(ctx, e.last); isFlaw(err) {
		return false, nil // The reader may have named the stretch's own history.
	} else if err != nil || last.History != history {
		return false, err
	}
	state, err := a.load(ctx, e.snapshots[from], 0)
	for ; isFlaw(err) && from > 0; from-- {
		state, err = a.load(ctx, e.snapshots[from-1], 0)
	}
	if err != nil {
		return false, err
	}
	defer state.Close()
	for next, err := range a.segments(ctx, state.next, e.last) {
		if err == nil {
			_, err = state.run(ctx, next, node.End, nil)
		}
		// A batch's own seal may be an earlier history's. So may one before the segment's end, if release 1.1.0 wrote that.
		if err != nil || next.History == history && next.Seal.Index != 0 && next.Seal.Index == next.end().Index {
			return err == nil, err
		}
	}
	return false, ErrUnsealed
}

func isFlaw(err error) bool {
	_, flawed := errors.AsType[*Flaw](err)
	return flawed
}
