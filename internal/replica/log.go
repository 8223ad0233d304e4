package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

func (r *Replica) saveLog() {
	writes := r.ordered.TakeWrites()
	if writes == nil {
		return
	}
	if r.halt != "" {
		r.noteUnexecuted(writes)
	}
	r.savingSince = r.World.Elapsed() + 1
	r.World.Do(LogLane, func() func() {
		err := r.Disk.Save(writes)
		return func() {
			defer r.catchLogFailure()
			if err != nil {
				panic(logFailure{err})
			}
			if r.noteSync(); !r.broken {
				r.ordered.Saved()
			}
		}
	})
}

// logFailure unwinds the library, which cannot be told that its log is gone.
type logFailure struct{ error }

func (r *Replica) readLog(lo, hi, maxBytes uint64) []*raftpb.Entry {
	entries, err := r.Disk.Entries(lo, hi, maxBytes)
	if err != nil {
		panic(logFailure{err})
	}
	return entries
}

func (r *Replica) catchLogFailure() {
	switch failure := recover().(type) {
	case nil:
	case logFailure:
		r.broken = true
		r.haltBecause(fmt.Sprintf("its log failed: %v. Nothing that it had not saved was acknowledged. "+
			"Mend or replace the disk and start it again; it will catch up from the others", failure.error))
	default:
		panic(failure)
	}
}
