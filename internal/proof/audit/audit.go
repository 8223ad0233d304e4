package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/audit/mesh"
	"example.com/rulebook/internal/proof/rig"
)

// audit is one run. Only the main goroutine uses random and the replicas.
type audit struct {
	*mesh.Mesh // nil if the cluster is remote
	*callers
	replicas []*rig.Process
	random   *rand.Rand
	draws    *rand.Rand // the load's
	deaths   *rand.Rand // which of them are silent
	began    time.Time
	template []byte
	tokens   atomic.Uint64
	highest  atomic.Uint64 // index answered
	fed      uint64        // the feed has been followed through this index
	removals int           // of voters, since the last rotation
	stopPoll func()
	stopLoad func()
	backup   backup
	excuses  map[excuse]bool
	logsRead map[*rig.Process]int // bytes
	unborn   map[logPlace]bool    // where a log may say that SIGTERM ended the process

	cores   map[int]int     // of each replica's latest start
	volumes map[int]*volume // of the voters, with -volumes
	booting sync.RWMutex    // keeps stalls from signalling a replica as it starts

	annexed      bool                     // it has only voters
	commandLines atomic.Pointer[[]string] // the programs that take part of the load, while it goes every way
	gentle       atomic.Bool              // the load leaves out its costly calls, and no replica starts on one core
	blackedOut   atomic.Bool              // a hardship has stopped every voter

	mu         sync.Mutex
	history    history.History
	named      string             // the history of the last answer
	modules    map[string]*module // by hash
	rollbacks  []rollback
	violations []history.Violation
	faults     map[string]int
}

func newAudit() *audit {
	began := time.Now()
	return &audit{
		random: rand.New(rand.NewPCG(*seed, 0)), draws: rand.New(rand.NewPCG(*seed, 1)), deaths: rand.New(rand.NewPCG(*seed, 5)), began: began,
		history: history.History{Began: began.UnixNano()},
		cores:   map[int]int{}, modules: map[string]*module{}, faults: map[string]int{}, excuses: map[excuse]bool{}, logsRead: map[*rig.Process]int{}, unborn: map[logPlace]bool{},
	}
}

// launch starts a cluster on this machine.
func (a *audit) launch(binary string) {
	if *upgrades > 0 {
		observers, members = nil, voters
	}
	shop := must(rig.Open("")) // its processes end with the audit
	shop.Binary = binary
	a.Mesh, a.template = must(mesh.New(shop)), must(os.ReadFile(filepath.Join(*dir, "rules.wasm")))
	args := []string{"init", "--rules", a.module(1, "none").file()}
	create := a.create
	if *rolling {
		create = a.createOld
	}
	create(filepath.Join(*dir, "cluster"), len(members), args...)
	a.mountVolumes()
	a.callers = connect(filepath.Join(*dir, "cluster"))
	a.start(members...)
}

// annex starts the voters of another cluster, made by init or restore with these arguments, on a mesh of its own.
func (a *audit) annex(args ...string) (b *audit, end func()) {
	b, end = a.startAnnex(args...)
	must(b.Run("status", "--wait", patience.String(), "--credentials", b.home+"/operator"))
	return b, end
}

// startAnnex is annex without the wait until they serve.
func (a *audit) startAnnex(args ...string) (b *audit, end func()) {
	return a.startAnnexBy((*audit).create, args...)
}

func (a *audit) startAnnexBy(create func(b *audit, home string, members int, args ...string), args ...string) (b *audit, end func()) {
	b, home := newAudit(), must(os.MkdirTemp(*dir, "annex-"))
	b.Mesh, b.random, b.began = must(mesh.New(a.Workshop)), a.random, a.began
	b.annexed = true
	create(b, home, mesh.Size, args...)
	b.mountVolumes()
	b.callers = connect(home)
	b.start(voters...)
	return b, func() {
		b.kill(voters...)
		b.removeVolumes()
		b.close()
		a.checkLogsOf(b.replicas)
	}
}

// absorb counts an annex's faults and violations as this run's.
func (a *audit) absorb(b *audit) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.violations = append(a.violations, b.violations...)
	for fault, n := range b.faults {
		a.faults[fault] += n
	}
}

// cli runs a rulebook command as the operator, and decodes what it prints into result, unless that is nil.
func (a *audit) cli(result any, args ...string) error {
	out, err := a.Run(append(args, "--json", "--credentials", a.home+"/operator")...)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(out, result)
}

// begin opens the accounts, and starts the load.
func (a *audit) begin() {
	a.stopPoll = a.poll()
	if !eventually(patience, func() bool { return errorOf(a.operator.SetRelays(context.Background(), []string{"*"})) == nil }) || !a.whole() {
		log.Fatal("the cluster never served")
	}
	a.openAccounts()
	a.stopLoad = a.startLoad()
}

func (a *audit) now() time.Duration { return time.Since(a.began) }

func (a *audit) say(format string, args ...any) {
	log.Printf("%6.1fs %s", a.now().Seconds(), fmt.Sprintf(format, args...))
}

// did logs and counts a fault.
func (a *audit) did(fault string, targets ...int) {
	a.say("  %s %v", fault, names(targets))
	a.count(fault, max(len(targets), 1))
}

func (a *audit) count(fault string, times int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.faults[fault] += times
}

func (a *audit) fail(check, format string, args ...any) {
	a.say("VIOLATION %s: %s", check, fmt.Sprintf(format, args...))
	a.mu.Lock()
	defer a.mu.Unlock()
	a.violations = append(a.violations, history.Violation{Check: check, Detail: fmt.Sprintf(format, args...)})
}

// broke reports whether a check has failed so far.
func (a *audit) broke(check string) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return slices.ContainsFunc(a.violations, func(v history.Violation) bool { return v.Check == check })
}

// eventually reports whether the condition came true in time.
func eventually(limit time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(limit); !condition(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// finish reads everything back, and checks the record.
func (a *audit) finish() {
	a.stopLoad()
	keys := accountKeys()
	for _, c := range a.history.Commands {
		if c.Loose {
			keys = append(keys, c.Args.Account)
		}
	}
	a.say("resending old commands, and reading %d records", len(keys))
	a.resendOld(a.history.Commands)
	a.checkLayouts(a.readAll(keys))
	a.drainFeed()
	a.checkAgreement()
	a.stopPoll()
	a.history.Versions = a.checkVersions()
	a.checkDownloads()
	a.checkIndexes()
	a.save()
	a.checkHistory("", &a.history)
	a.forge()
	if a.remote() {
		return
	}
	a.checkLogs()
	if a.backup.File != "" {
		old := a.replicas
		a.restore()
		a.checkLogsOf(old)
		a.checkLogs()
	}
	a.kill(members...)
	a.removeVolumes()
}

// forge plants violations in a record that has passed. The check must find each.
func (a *audit) forge() {
	if len(a.violations) > 0 {
		return
	}
	planted, missed := history.Forge(&a.history)
	if a.say("planted %d violations, and missed %d", planted, len(missed)); len(missed) > 0 {
		a.fail("planted", "the check missed %q", missed)
	}
}

// failAll reports the first few violations of each check, and counts them all.
func (a *audit) failAll(prefix string, violations []history.Violation) map[string]int {
	counts := map[string]int{}
	for _, v := range violations {
		if counts[v.Check]++; counts[v.Check] <= 5 {
			a.fail(prefix+v.Check, "%s", v.Detail)
		}
	}
	return counts
}

func (a *audit) checkHistory(prefix string, h *history.History) {
	counts := a.failAll(prefix, history.Check(h))
	fed := 0
	for _, r := range h.Readings {
		fed += len(r.Writes)
	}
	a.say("%schecked %d commands, %d statuses, %d lines of the feed and %d exports; violations: %v",
		prefix, len(h.Commands), len(h.Statuses), fed, len(h.Exports), counts)
}

// save writes the history, with one JSON value on each line.
func (a *audit) save() {
	file := must(os.Create(filepath.Join(*dir, "history.jsonl")))
	out := bufio.NewWriter(file)
	lines := json.NewEncoder(out)
	check(lines.Encode(a.history.Versions))
	check(lines.Encode(a.history.Cuts))
	check(lines.Encode(a.history.Remote))
	check(lines.Encode(a.history.Overrides))
	check(lines.Encode(a.history.Knocks))
	check(lines.Encode(a.history.Skews))
	for _, c := range a.history.Commands {
		check(lines.Encode(c))
	}
	for _, s := range a.history.Statuses {
		check(lines.Encode(s))
	}
	for _, r := range a.history.Readings {
		check(lines.Encode(r))
	}
	check(out.Flush())
	check(file.Close())
}

// tally counts the attempts by their results, and the answers by replica and by way in.
func (a *audit) tally() string {
	results, answers, ways := map[string]int{}, map[string]int{}, map[string]int{}
	for _, c := range a.history.Commands {
		for _, attempt := range c.Attempts {
			if attempt.Answer != nil {
				results[attempt.Answer.Outcome]++
				answers[attempt.Replica]++
				ways[attempt.Via]++
			} else {
				results[attempt.Code]++
			}
		}
	}
	return fmt.Sprintf("attempts: %v\nanswers: %v\nways: %v", results, answers, ways)
}

func (a *audit) report() (passed bool) {
	whys := map[string]int{}
	for _, v := range a.history.Versions {
		whys[v.Why]++
	}
	fmt.Printf("seed %d: %d commands, %d versions %v\n%s\nfaults: %v\n",
		*seed, len(a.history.Commands), len(a.history.Versions), whys, a.tally(), a.faults)
	for _, v := range a.violations {
		fmt.Printf("VIOLATION %s: %s\n", v.Check, v.Detail)
	}
	return len(a.violations) == 0
}
