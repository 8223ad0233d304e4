package server

import (
	"testing"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/govern"
)

type withOneJob struct{ Backend }

func (withOneJob) Catalog() *machine.Catalog {
	return &machine.Catalog{Registry: &machine.Registry{Jobs: []machine.JobRun{{ID: "old"}}}}
}

func TestOnlyANewJobNeedsRoom(t *testing.T) {
	s := &Server{backend: withOneJob{}, advice: new(govern.Advice)}
	s.advice.SetRoom(govern.Room{ForCatalog: 100})
	for _, c := range []struct {
		id      string
		bytes   int
		refused bool
	}{{"new", 100, false}, {"new", 101, true}, {"old", 101, false}} {
		job := machine.Command{Kind: machine.Job, Name: "gift", JobID: c.id, Args: make([]byte, c.bytes)}
		if refusal := s.wouldCrowd(job.Append(nil)); (refusal != nil) != c.refused {
			t.Errorf("%+v got %v", c, refusal)
		}
	}
}
