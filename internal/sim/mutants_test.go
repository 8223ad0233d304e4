//go:build mutants

package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// edit replaces text that stands once in a file of internal/.
type edit struct{ file, old, new string }

const (
	nodeFile  = "consensus/node.go"
	trustFile = "consensus/trust.go"
	tallyFile = "attest/attest.go"
)

// mutants are bugs that the simulator must catch. Each removes one rule.
var mutants = map[string][]edit{
	"no-term-condition":  {{nodeFile, "	return p, n.Standing() == Proven", "	p.Term, _ = n.log.Term(p.Index)\n	return p, n.Standing() == Proven"}},
	"attest-before-sync": {{nodeFile, "Position{n.hard.Term, min(index, n.durable())}", "Position{n.hard.Term, index}"}},
	"attest-unproven":    {{nodeFile, "n.Standing() == Proven && p.Index > 0", "p.Index > 0"}},
	"no-hash-check":      {{tallyFile, "case own.Hash != a.Hash:", "case false:"}},
	"mix-terms":          {{tallyFile, "v.agreed.Term == term && ", ""}},
	"no-repeat":          {{"replica/peers.go", "Attestation: r.attested, ", ""}},

	"no-barrier": {{nodeFile, "standing: Unproven}", "standing: Proven}"},
		{trustFile, "p.standing != Proven && missed", "missed"}}, // rolls still tell the simulator when a disk is good again
	"uncommitted-roll":   {{trustFile, "n.named != 0 && n.named <= n.hard.Commit", "n.named != 0"}},
	"bare-majority":      {{trustFile, "count[Absent] == 0 && ", ""}},
	"count-blank":        {{trustFile, "count[Proven]+count[Unproven]", "count[Proven]+count[Unproven]+count[Blank]"}},
	"no-ack-limit":       {{trustFile, "	if p.Standing == Proven {\n		n.step(p.Raft)", "	if true {\n		n.step(p.Raft)"}},
	"unnamed-acks":       {{trustFile, " && (a.standing == Proven || a.boot == n.office.roll[id])", ""}},
	"no-pacing":          {{trustFile, "return first", "return first || true"}},
	"no-nonce":           {{trustFile, " && p.ToBoot == n.cfg.Boot", ""}},
	"regrant":            {{trustFile, "n.hard.Vote != raft.None:", "false:"}},
	"no-heartbeat-limit": {{nodeFile, "n.limitHeartbeat(m)", "m"}},
	"no-reelection":      {{trustFile, "p.Standing != Proven && index <= match", "false && index <= match"}},
	"no-watchdog":        {{trustFile, "o.stalled > stallTicks", "false"}},
	"over-budget":        {{"sim/faults.go", "spoilt > w.voters()-w.majority()", "spoilt > w.voters()-w.majority()+1"}},

	"snapshot-before-release":  {{"replica/snapshot.go", "case v.Index <= released.Index:", "case released.Index > 0:"}},
	"ignore-decided":           {{nodeFile, " && n.snapshot.Decided <= m.GetTerm()", ""}},
	"trim-unapplied":           {{nodeFile, "n.raft.BasicStatus().Applied, ", ""}},
	"parcel-taken-twice":       {{"replica/order.go", "*latest < number", "true"}},
	"parcel-sent-to-two-terms": {{"replica/intake.go", " && r.tally != nil && r.head().Term == term", ""}},
	"own-clock":                {{"replica/order.go", "appendBatchHeader(r.buffer[:0], r.clock.agreedAt(now)", "appendBatchHeader(r.buffer[:0], r.World.Wall().UnixNano()"}},
	"forget-own-answers":       {{"replica/fork.go", "ok && s.Position == r.shown.Position", "false"}},

	// Only a replica that starts from a snapshot keeps the rules that it had there.
	"replay-under-the-wrong-version": {
		{"machine/runner.go", "if m.rules.module != u.active().Module {", "if m.rules.module != u.active().Module && !m.replaying {"},
		{"machine/machine.go", "type Machine struct {", "type Machine struct {\n	replaying bool"},
		{"machine/machine.go", "	m.tx.m = m\n", "	m.tx.m, m.replaying = m, h.index > 0\n"}},
	// A record converted on touch keeps its old tag, unless the command writes it.
	"convert-twice": {{"machine/migration.go", "Value: result.Reply, Layout: g.To}", "Value: result.Reply, Layout: g.From}"}},
}

// Several rules matter only to a replica that executes a batch before it is committed.
var executeOnAppend = edit{"replica/execute.go", "last := r.raft.Commit();", "last := r.raft.Last();"}

var only = flag.String("only", "Stories|Seeds", "the tests that may catch a mutant")

var catch = regexp.MustCompile(`(?m)--- FAIL: TestStories/(\S+).*\n.*\(telling \d\): (.*?) at |(seed \d+): (.*?) at `)

// TestMutants builds the simulator with each bug in turn, through an overlay.
// The stories get the first chance, and then the seeds.
func TestMutants(t *testing.T) {
	for name, edits := range mutants {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", overlay(t, edits), ".",
				"-failfast", "-run", *only, "-failures=1", fmt.Sprint("-seeds=", max(*seeds, 2000)))
			out, _ := test.CombinedOutput()
			found := catch.FindStringSubmatch(string(out))
			if found == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s by %s", found[2]+found[4], found[1]+found[3])
		})
	}
}

// overlay writes the edited files, and returns the list of them that go build takes.
func overlay(t *testing.T, edits []edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	apply := func(e edit) (found int) {
		source, copied := must(filepath.Abs("../"+e.file)), filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		from := source
		if replace[source] != "" {
			from = copied
		}
		text := string(must(os.ReadFile(from)))
		replace[source] = write(t, copied, []byte(strings.Replace(text, e.old, e.new, 1)))
		return strings.Count(text, e.old)
	}
	apply(executeOnAppend)
	for _, e := range edits {
		if found := apply(e); found != 1 {
			t.Fatalf("%s holds %q %d times: bring this mutant up to date", e.file, e.old, found)
		}
	}
	return write(t, filepath.Join(dir, "overlay.json"), must(json.Marshal(map[string]any{"Replace": replace})))
}

func write(t *testing.T, path string, data []byte) string {
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
