package archive

import (
	"cmp"
	"context"
	"math"
	"sort"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// AskReplica is client.Client.ReadReleased, for one replica.
type AskReplica func(after client.LogPosition) (client.ReleasedLog, error)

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
		log, err := ask(client.LogPosition{Term: at.Term, Index: index})
		if err == nil && !log.Serving {
			err = &client.Error{Code: string(status.Joining), Message: "a replica that does not serve cannot say what its history has kept", Retryable: true}
		}
		twin := consensus.EraOf(at.Term) == s.Mark.Era && s.Mark.Contradicts(markAt(log, at))
		if err != nil || log.Cluster != s.Cluster || log.History != history || twin || log.Contradicts != (index != at.Index) {
			return true, err
		}
	}
	return false, nil
}
