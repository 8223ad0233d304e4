package server

import (
	"testing"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/govern"
)

type withOneJob struct{ Backend }

func (withOneJob) Catalog() *lifecycle.Catalog {
	return &lifecycle.Catalog{Registry: &lifecycle.Registry{Jobs: []lifecycle.JobRun{{ID: "old"}}}}
}

func TestOnlyANewJobNeedsRoom(t *testing.T) {
	s := &Server{backend: withOneJob{}, advice: new(govern.Advice)}
	for _, c := range []struct {
		id          string
		bytes, room int64
		refused     bool
	}{{"new", 5000, 5000, false}, {"new", 5001, 5000, true}, {"old", 5001, 5000, false}, {"small", 1000, -1, false}} {
		s.advice.SetRoom(govern.Room{ForCatalog: c.room})
		job := command.Command{Body: command.Job{Name: "gift", JobID: c.id, Args: make([]byte, c.bytes)}}
		if refusal := s.wouldCrowd(job.Append(nil)); (refusal != nil) != c.refused {
			t.Errorf("%+v got %v", c, refusal)
		}
	}
}
