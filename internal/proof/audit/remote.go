package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// chores are the episodes that need nothing but credentials, and bear a fault at any moment.
var chores = []string{"abandon", "cancel", "misuse", "queue", "race", "retire", "stepback", "stuck", "unwind"}

// remote reports whether someone else runs the cluster, and deals its faults.
func (a *audit) remote() bool { return a.Mesh == nil }

// attach takes the members from a running cluster's credentials, and the rules from its first version.
func (a *audit) attach(home string) {
	roster, sites, voters, observers, members = nil, nil, nil, nil, nil
	for i, r := range must(client.Load(filepath.Join(home, "caller"))).Replicas {
		if r.Observer {
			observers = append(observers, i)
		} else {
			voters = append(voters, i)
		}
		if !slices.Contains(sites, r.Site) {
			sites = append(sites, r.Site)
		}
		roster, members = append(roster, r.Name), append(members, i)
	}
	a.callers = connect(home)
	first := a.active()
	a.template = must(a.operator.Download(context.Background(), 1))
	if first.Number != 1 || !bytes.Contains(a.template, []byte(blankSettings)) || must(a.operator.Status(context.Background(), "")).Layouts[1] != 0 {
		check(errors.New("this cluster is in use, and has been left alone: make a new one, with rulebook init --rules ./internal/proof/audit/rules"))
	}
	a.module(1, "none")
}

// operate takes turns at a rewrite and a chore, for the length or until it is interrupted. By then all faults must be over.
func (a *audit) operate(length time.Duration) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	from := a.now()
	a.say("ready for faults")
	for turn, order := 0, a.random.Perm(len(chores)); ctx.Err() == nil && (length == 0 || a.now()-from < length); turn++ {
		name, do := "rewrite", (*audit).rewriteWithSnapshots
		if turn%2 == 1 {
			name = chores[order[turn/2%len(order)]]
			do = episodes[name]
		}
		a.say("episode %s", name)
		do(a)
	}
	a.mustRecover("the last fault")
	a.stopLoad()
	a.history.Remote = &history.Remote{Members: roster, Load: history.Span{From: from, To: a.now()}}
	a.readCuts()
	a.history.Remote.Skews = a.readNotes("clocks")
	a.tellFaults()
}

// rewriteWithSnapshots has every member write snapshots all through a slow rewrite, so that faults may land in both.
func (a *audit) rewriteWithSnapshots() {
	wait := a.rewrite()
	ctx, cancel := context.WithCancel(context.Background())
	for _, i := range members {
		defer a.repeat(func(random *rand.Rand) {
			select {
			case <-ctx.Done():
			case <-time.After(time.Duration(random.IntN(6000)) * time.Millisecond):
				_ = a.operator.Backup(ctx, roster[i], unwanted{}) // it ends once the snapshot is written
			}
		})()
	}
	a.mustSucceed(wait)
	cancel()
}

// unwanted takes no bytes.
type unwanted struct{}

func (unwanted) Write([]byte) (int, error) { return 0, io.ErrShortWrite }

// readNotes reads a file that whoever deals the faults may have kept. Each line is a Unix time by this machine's clock,
// and the replicas of which something holds from then until the next line.
func (a *audit) readNotes(file string) (notes []history.Note) {
	text, err := os.ReadFile(filepath.Join(*dir, file))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var last history.Note
	for line := range strings.Lines(string(must(text, err))) {
		when, list, _ := strings.Cut(strings.TrimSpace(line), " ")
		seconds, err := strconv.ParseFloat(when, 64)
		named := strings.Fields(list)
		if err != nil || slices.ContainsFunc(named, func(name string) bool { return !slices.Contains(roster, name) }) {
			a.fail(file, "%q should be a Unix time, and some of %v", line, roster)
			return nil
		}
		if last.To = time.Duration(int64(seconds*1e9) - a.history.Began); len(last.Replicas) > 0 {
			notes = append(notes, last)
		}
		last = history.Note{Span: history.Span{From: last.To}, Replicas: named}
	}
	return notes
}

// readCuts reads which replicas had to answer nothing. If that leaves out a majority, those must answer.
func (a *audit) readCuts() {
	for _, cut := range a.readNotes("cuts") {
		for _, name := range cut.Replicas {
			a.history.Cuts = append(a.history.Cuts, history.Cut{Replica: name, From: cut.From, To: cut.To})
		}
		if spared := slices.DeleteFunc(names(voters), cut.Names); len(spared) > len(voters)/2 {
			a.history.Remote.Duties = append(a.history.Remote.Duties, cut.Span)
		}
	}
}

// tellFaults says what the history shows of the faults, since a run in which none landed would pass too.
func (a *audit) tellFaults() {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := map[string]history.Status{}
	for _, s := range a.history.Statuses {
		if before, seen := last[s.Name]; seen && before.PID != s.PID {
			what := "restart as " + before.Role
			if before.Migration.Total > 0 {
				what += " in a migration"
			}
			a.faults[what]++
		}
		last[s.Name] = s
	}
	a.faults["cut"] = len(a.history.Cuts)
	for _, gap := range a.history.Gaps("", time.Second) {
		fmt.Printf("no answer for %.1f s, from %s\n", (gap.To - gap.From).Seconds(), a.began.Add(gap.From).Format("15:04:05.0"))
	}
}
