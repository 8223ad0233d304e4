package cli

import (
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestALearnerIsNotPromotedWhileItWouldStopNewRecords(t *testing.T) {
	c := servertest.Start(t, false, "a")
	node := c.Replicas[0].Node
	var volume, memory atomic.Int64
	learner := doctored{Backend: node, status: func(s *status.Status) {
		s.Name, s.Memory = "a2", memory.Load()
		s.Disk = status.Disk{Total: volume.Load(), Free: volume.Load() - gib/2, Snapshot: gib / 2, State: gib / 2}
		s.Quotas = []status.Quota{{Name: status.Records, Used: gib / 2, Limit: 8 * gib}}
	}}.serve(t)
	voter := doctored{Backend: node, book: node.Book(), status: func(s *status.Status) {
		s.Disk = status.Disk{Total: 100 * gib, Free: 99 * gib, Promised: 4 * gib}
		s.Learners = []status.Peer{{Name: "a2", Address: learner, Reachable: true}}
		if s.Margin != nil {
			s.Margin.Counted["a2"] = status.Counted{Saved: math.MaxUint64}
		}
	}}.serve(t)
	operator, err := client.New(client.Config{Replicas: []client.Replica{{Name: "a1", Address: voter}}})
	if err != nil {
		t.Fatal(err)
	}
	defer operator.Close()
	for _, try := range []struct {
		step           voters.Step
		volume, memory int64
		refusal        string
	}{
		{voters.Admit, 5 * gib, 64 * gib, ""},
		{voters.Promote, 5 * gib, 64 * gib, "log that an archive may lack"},
		{voters.Promote, 50 * gib, gib / 2, "of memory that voter a2 has"},
		{voters.Promote, 50 * gib, 64 * gib, ""},
	} {
		volume.Store(try.volume)
		memory.Store(try.memory)
		_, err := operator.ChangeVoters(t.Context(), voters.Change{Step: try.step, Member: voters.Member{Name: "a2", Site: "a", Client: learner, Peer: "127.0.0.1:1"}})
		if (err == nil) != (try.refusal == "") || err != nil && !strings.Contains(err.Error(), try.refusal) {
			t.Fatalf("%+v: %v", try, err)
		}
	}
}
