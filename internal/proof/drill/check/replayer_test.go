package check

import (
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/workload"
)

// The history is made by one thread. It spans several batches, with a hot account and chains of transfers in each.
func TestManyCoresGetTheAnswersOfOne(t *testing.T) {
	long := &workload.File{
		Seed: 2, Accounts: 4000, Clients: 16, Duration: 3,
		Rate: []workload.Step{{PerSecond: batchLength}},
		Mix:  workload.Mix{Usage: 50, Charge: 20, Topup: 5, Buy: 5, Transfer: 4, Balance: 16},
		Keys: workload.Keys{Zipf: 1, ZipfShare: 0.4, HotAccounts: 1, HotShare: 0.05},
	}
	s := &service{run: Run{People: long.Population()}, ledger: model.New()}
	s.activate(1, -2*time.Second)
	for op := range s.run.People.Provision() {
		s.serve(op, -time.Second)
	}
	for c := range long.Commands() {
		if c.Due > 500*ms && len(s.run.Versions) == 1 {
			s.activate(3, c.Due)
		}
		s.serve(c.Op, c.Due)
	}
	for op := range s.run.People.Audit(0, s.run.People.Accounts) {
		s.serve(op, 4*time.Second)
	}
	replay := func() (checked int, violations []string) {
		var found Violations
		checker := New(s.run, &found)
		for i := range s.records {
			checker.Replay(&s.records[i])
		}
		checker.Finish()
		return checker.Checked, found.List()
	}
	if checked, violations := replay(); checked != len(s.records) || len(violations) > 0 {
		t.Fatalf("%d of %d answers were checked: %q", checked, len(s.records), violations)
	}
	s.records[2*batchLength].Reason = []byte("planted")
	if _, violations := replay(); len(violations) != 1 || !strings.Contains(violations[0], "planted") {
		t.Fatalf("one answer is wrong: %q", violations)
	}
}
