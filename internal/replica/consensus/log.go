package consensus

import (
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// log is the log as the library sees it. It changes as soon as the library
// does, ahead of the disk, so every entry that is not yet saved is in tail.
// So is every one that the library has yet to call committed. For the rest, see older.go.
type log struct {
	cfg   Config
	base  Position
	last  uint64
	terms []Position // the first entry of each term after base

	tail      []*raftpb.Entry // ends at last
	tailBytes int
	stretches []*stretch
}

func newLog(cfg Config) *log {
	return &log{cfg: cfg, base: cfg.Saved.Base, last: cfg.Saved.Last, terms: slices.Clone(cfg.Saved.Terms)}
}

// loadEnd makes a tail of the entries that are not known to be final.
func (l *log) loadEnd() {
	var end []*raftpb.Entry
	for next := max(l.cfg.Saved.Commit, l.base.Index) + 1; next <= l.last; {
		entries := l.cfg.ReadLog(next, l.last+1, StretchBytes)
		if len(entries) == 0 {
			return
		}
		end, next = append(end, entries...), next+uint64(len(entries))
	}
	l.tail, l.tailBytes = end, sizeOf(end...)
}

// tailStart is the index of the first entry in memory.
func (l *log) tailStart() uint64 { return l.last + 1 - uint64(len(l.tail)) }

// append replaces everything from the first entry's index on.
func (l *log) append(entries []*raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	if first := entries[0].GetIndex(); first <= l.last {
		keep := int(first - min(first, l.tailStart()))
		l.tailBytes -= sizeOf(l.tail[keep:]...)
		l.tail = slices.Clip(l.tail[:keep]) // others may still be reading the rest
		l.terms = slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index >= first })
	}
	for _, e := range entries {
		if len(l.terms) == 0 || l.terms[len(l.terms)-1].Term != e.GetTerm() {
			l.terms = append(l.terms, Position{e.GetTerm(), e.GetIndex()})
		}
		l.last = e.GetIndex()
	}
	l.tail = append(l.tail, entries...)
	l.tailBytes += sizeOf(entries...)
}

func (l *log) reset(base Position) {
	*l = log{cfg: l.cfg, base: base, last: base.Index}
}

// trim moves the base up to index, and returns it.
func (l *log) trim(index uint64) Position {
	at := l.termAt(index)
	l.base, l.terms = Position{l.terms[at].Term, index}, l.terms[at:]
	return l.base
}

// evict lets go of old entries that the disk can supply.
func (l *log) evict(durable uint64) {
	if l.tailBytes <= l.cfg.CacheBytes {
		return
	}
	n := 0
	for ; n < len(l.tail) && l.tail[n].GetIndex() <= durable && l.tailBytes > l.cfg.CacheBytes*3/4; n++ {
		l.tailBytes -= sizeOf(l.tail[n])
	}
	if n > 0 {
		l.tail = slices.Clone(l.tail[n:]) // or the old array would keep them all
	}
}

func sizeOf(entries ...*raftpb.Entry) (bytes int) {
	const overhead = 128
	for _, e := range entries {
		bytes += len(e.GetData()) + overhead
	}
	return bytes
}

// termAt returns the place in terms that covers an index after the base.
func (l *log) termAt(index uint64) int {
	return sort.Search(len(l.terms), func(i int) bool { return l.terms[i].Index > index }) - 1
}

// position returns that of an index from the base to the end.
func (l *log) position(index uint64) Position {
	term, _ := l.Term(index)
	return Position{term, index}
}

func (l *log) holds(p Position) bool {
	term, err := l.Term(p.Index)
	return err == nil && term == p.Term
}

func (l *log) batches(lo, hi, maxBytes uint64) []Batch {
	entries, err := l.Entries(lo, hi, maxBytes)
	if err != nil {
		panic(err) // the caller asked for what Base and Last rule out
	}
	return BatchesOf(entries)
}

// BatchesOf returns the batches in some entries.
func BatchesOf(entries []*raftpb.Entry) []Batch {
	batches := make([]Batch, len(entries))
	for i, e := range entries {
		batches[i] = Batch{Position{e.GetTerm(), e.GetIndex()}, e.GetData()}
	}
	return batches
}

// voters is only what the library starts from: see alone.
func (l *log) voters() *raftpb.ConfState {
	return &raftpb.ConfState{Voters: []uint64{uint64(l.cfg.Self)}, AutoLeave: new(false)}
}

func (l *log) snapshotAt(p Position) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Term: &p.Term, Index: &p.Index, ConfState: l.voters()}}
}

// The rest is raft.Storage.

func (l *log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	h := l.cfg.Saved.HardState
	return &raftpb.HardState{Term: &h.Term, Vote: &h.Vote, Commit: &h.Commit}, l.voters(), nil
}

func (l *log) FirstIndex() (uint64, error)         { return l.base.Index + 1, nil }
func (l *log) LastIndex() (uint64, error)          { return l.last, nil }
func (l *log) Snapshot() (*raftpb.Snapshot, error) { return l.snapshotAt(l.base), nil }

func (l *log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.base.Index:
		return 0, raft.ErrCompacted
	case index > l.last:
		return 0, raft.ErrUnavailable
	case index == l.base.Index:
		return l.base.Term, nil
	}
	return l.terms[l.termAt(index)].Term, nil
}

// Entries may return none from before the tail. The library asks for those only to send them, and then sends what it gets.
func (l *log) Entries(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
	start := l.tailStart()
	switch {
	case lo <= l.base.Index:
		return nil, raft.ErrCompacted
	case hi > l.last+1:
		return nil, raft.ErrUnavailable
	case lo < start:
		return l.older(lo, hi, maxBytes), nil
	}
	return l.cached(lo, hi, maxBytes), nil
}

func (l *log) cached(lo, hi, maxBytes uint64) []*raftpb.Entry {
	return limited(l.tail[lo-l.tailStart():hi-l.tailStart()], maxBytes)
}

// limited returns as many as fit in maxBytes, and at least one.
func limited(entries []*raftpb.Entry, maxBytes uint64) []*raftpb.Entry {
	n, bytes := 0, uint64(0)
	for ; n < len(entries); n++ {
		if bytes += uint64(len(entries[n].GetData())); bytes > maxBytes && n > 0 {
			break
		}
	}
	return entries[:n:n]
}

// quietLogger drops the library's commentary, and keeps its panics.
type quietLogger struct{}

func (quietLogger) Debug(...any)              {}
func (quietLogger) Debugf(string, ...any)     {}
func (quietLogger) Info(...any)               {}
func (quietLogger) Infof(string, ...any)      {}
func (quietLogger) Warning(...any)            {}
func (quietLogger) Warningf(string, ...any)   {}
func (quietLogger) Error(...any)              {}
func (quietLogger) Errorf(string, ...any)     {}
func (quietLogger) Fatal(v ...any)            { panic(fmt.Sprint(v...)) }
func (quietLogger) Fatalf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
func (quietLogger) Panic(v ...any)            { panic(fmt.Sprint(v...)) }
func (quietLogger) Panicf(f string, v ...any) { panic(fmt.Sprintf(f, v...)) }
