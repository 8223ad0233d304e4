package cli

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

const gib = 1 << 30

// changeQuotas runs a command, which must meet the given refusal or none, and leave so many whole GiB of records and receipts.
func changeQuotas(t *testing.T, c *servertest.Cluster, command quotasCommand, refusal string, want [2]int64) {
	t.Helper()
	err := command.Run(t.Context(), new(output))
	if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
		t.Fatalf("got %v, want %q", err, refusal)
	}
	records, receipts, _ := status.Each(c.Replicas[0].Node.Status().Quotas)
	if got := [2]int64{records.Limit / gib, receipts.Limit / gib}; got != want {
		t.Fatalf("the quotas are %v GiB, want %v", got, want)
	}
}

// besideAnObserver starts a large voter, and an observer of 64 GiB that nobody feeds. Both claim to hold so many bytes of records.
func besideAnObserver(t *testing.T, usedRecords int64) (*servertest.Cluster, target) {
	c := servertest.StartCramped(t, map[string]int64{"a1": 1024 * gib}, "a")
	claim := func(name string, memory int64) string {
		return doctored{Backend: c.Replicas[0].Node, status: func(s *status.Status) {
			s.Name, s.Memory, s.Quotas = name, memory, slices.Clone(s.Quotas)
			if len(s.Quotas) > 0 { // A last look at its health may find the replica closed.
				s.Quotas[0].Used = usedRecords
			}
		}}.serve(t)
	}
	file, path := c.File, filepath.Join(t.TempDir(), cluster.FileName)
	file.Replicas = slices.Clone(file.Replicas)
	file.Replicas[0].Client = claim("a1", 1024*gib)
	file.Observers = []cluster.Replica{{Name: "o1", Site: "a", Client: claim("o1", 62*gib), Peer: "127.0.0.1:1"}}
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	return c, target{Credentials: path, Addr: []string{file.Replicas[0].Client}, Timeout: time.Minute}
}

func TestRecordsMakeRoomForReceipts(t *testing.T) {
	c := servertest.StartCramped(t, map[string]int64{"a1": 62 * gib}, "a")
	flags := target{Credentials: filepath.Join(c.Dir, "operator"), Timeout: time.Minute}
	changeQuotas(t, c, quotasCommand{Fit: true, target: flags}, "", [2]int64{39, 6})
	changeQuotas(t, c, quotasCommand{Records: 39 * gib, Receipts: 12 * gib, target: flags}, "replica a1 has", [2]int64{39, 6})
	changeQuotas(t, c, quotasCommand{Receipts: 40 * gib, target: flags}, "replica a1 has", [2]int64{39, 6})
	changeQuotas(t, c, quotasCommand{Receipts: 12 * gib, target: flags}, "", [2]int64{34, 12})
}

func TestRecordsMakeRoomOnAnObserverToo(t *testing.T) {
	c, flags := besideAnObserver(t, 30*gib)
	changeQuotas(t, c, quotasCommand{Fit: true, target: flags}, "", [2]int64{39, 6})
	changeQuotas(t, c, quotasCommand{Receipts: 12 * gib, target: flags}, "replica o1 has", [2]int64{39, 6}) // it would raise their alarm
	changeQuotas(t, c, quotasCommand{Receipts: 10 * gib, target: flags}, "", [2]int64{36, 10})
}

func TestACutOffReplicasQuotasAreNotShown(t *testing.T) {
	c := servertest.Start(t, true, "a", "b", "c")
	cutOff := c.Replicas[0]
	cutOff.Peers.Shut()
	defer cutOff.Peers.Open()
	command := quotasCommand{target: target{Credentials: filepath.Join(c.Dir, "operator"), Addr: []string{cutOff.Client}, Timeout: 2 * time.Second}}
	if out := new(output); command.Run(t.Context(), out) == nil || out.printed {
		t.Error("it showed figures that no majority has confirmed")
	}
}

func TestFittingFillsNoQuota(t *testing.T) {
	c, flags := besideAnObserver(t, 40*gib)
	changeQuotas(t, c, quotasCommand{Records: 44 * gib, Receipts: gib, target: flags}, "", [2]int64{44, 1})
	changeQuotas(t, c, quotasCommand{Fit: true, target: flags}, "records hold 40 GiB", [2]int64{44, 1})
}

func TestQuotasFitASmallerLearner(t *testing.T) {
	c := servertest.StartCramped(t, map[string]int64{"a1": 1024 * gib}, "a")
	claim := func(change func(*status.Status)) string {
		return doctored{Backend: c.Replicas[0].Node, status: change}.serve(t)
	}
	learner := claim(func(s *status.Status) { s.Name, s.Memory = "a2", 62*gib })
	voter := claim(func(s *status.Status) {
		s.Voters.Members = append(slices.Clip(s.Voters.Members), voters.Member{Name: "a2", Site: "a", Client: learner, Peer: "127.0.0.1:1", Stage: voters.Learner})
	})
	file, path := c.File, filepath.Join(t.TempDir(), cluster.FileName)
	file.Replicas = slices.Clone(file.Replicas)
	file.Replicas[0].Client = voter
	if err := file.Save(path); err != nil {
		t.Fatal(err)
	}
	changeQuotas(t, c, quotasCommand{Fit: true, target: target{Credentials: path, Timeout: time.Minute}}, "", [2]int64{39, 6})
}
