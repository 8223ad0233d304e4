package server

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/server/console"
)

type withOneJob struct{ Backend }

func (withOneJob) Catalog() *machine.Catalog {
	return &machine.Catalog{Registry: &machine.Registry{Jobs: []machine.JobRun{{ID: "old"}}}}
}

func TestOnlyANewJobNeedsRoom(t *testing.T) {
	s := &Server{backend: withOneJob{}, advice: new(govern.Advice)}
	for _, c := range []struct {
		id          string
		bytes, room int64
		refused     bool
	}{{"new", 5000, 5000, false}, {"new", 5001, 5000, true}, {"old", 5001, 5000, false}, {"small", 1000, -1, false}} {
		s.advice.SetRoom(govern.Room{ForCatalog: c.room})
		job := machine.Command{Kind: machine.Job, Name: "gift", JobID: c.id, Args: make([]byte, c.bytes)}
		if refusal := s.wouldCrowd(job.Append(nil)); (refusal != nil) != c.refused {
			t.Errorf("%+v got %v", c, refusal)
		}
	}
}

func TestARaiseIsRefusedIfItWouldStopNewRecords(t *testing.T) {
	const gib = 1 << 30
	for _, c := range []struct {
		snapshot, uncompressed int64
		refused                bool
	}{{gib, 2 * gib, false}, {gib, 6 * gib, true}, {4 * gib, 6 * gib, false}} { // The last refuses them already.
		disk := status.Disk{Total: 10 * gib, Free: 10*gib - c.snapshot, Snapshot: c.snapshot, Uncompressed: c.uncompressed, Lenient: true}
		voters := []console.Member{{Name: "a1", Voter: true, Status: &status.Status{Disk: disk}}}
		if refusal := checkDisks(voters); (refusal != nil) != c.refused {
			t.Errorf("%+v got %v", disk, refusal)
		}
	}
}
