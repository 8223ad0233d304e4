package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
)

// module is rules that the cluster has never seen, and what became of them.
type module struct {
	history.Settings
	code     []byte
	progress client.Progress
	err      error
	again    *module // a later submission of the same code
	terms    client.Terms
	due      time.Time // if it was scheduled
	dropped  bool      // its schedule was canceled, or must lapse
}

var (
	usual = client.Terms{Window: 10_000, Allowed: 100}
	// lenient terms are for rules that must stay, although the load makes them fail at will.
	lenient = client.Terms{Window: 5000, Allowed: 4999}
)

// blankSettings are those of the rules as they are built.
const blankSettings = "AUDIT-SETTINGS 000001 000001 none...."

func (a *audit) module(layout int64, flaw string) *module {
	m := &module{Settings: history.Settings{Fee: int64(len(a.modules) + 1), Layout: layout, Flaw: flaw}}
	settings := fmt.Sprintf("AUDIT-SETTINGS %06d %06d %s", m.Fee, layout, flaw+strings.Repeat(".", 8-len(flaw)))
	m.code = bytes.Replace(a.template, []byte(blankSettings), []byte(settings), 1)
	a.modules[hashOf(m.code)] = m
	return m
}

func hashOf(code []byte) string {
	sum := sha256.Sum256(code)
	return hex.EncodeToString(sum[:])
}

func (m *module) file() string {
	path := filepath.Join(*dir, "next.wasm")
	check(os.WriteFile(path, m.code, 0o644))
	return path
}

func (a *audit) versions() (list []client.Version) {
	var err error
	eventually(patience, func() bool {
		list, err = a.operator.Versions(context.Background())
		return err == nil
	})
	return must(list, err)
}

func (a *audit) active() client.Version {
	list := a.versions()
	return list[len(list)-1]
}

// next makes a successor of the active version, whose layout is higher by raise.
func (a *audit) next(raise int64, flaw string) *module {
	return a.module(int64(a.active().Layout)+raise, flaw)
}

// submit starts an upgrade. It returns when that reaches the phase or a later one, and wait returns when it ends.
func (a *audit) submit(m *module, options client.UpgradeOptions, phase client.Phase) (wait func() error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	reached, reach := context.WithCancel(ctx)
	done := make(chan struct{})
	a.did("upgrade")
	if options.Probation == nil && m.Flaw != "faulty" && !history.Jumps(m.Flaw) {
		options.Probation = &lenient
	}
	if options.Probation != &lenient && !history.Jumps(m.Flaw) {
		// The episodes raise these methods' failures on purpose, to check the limit on all failures. A jump would end the probation before it.
		options.ExpectRise = []string{"settle", "trap"}
	}
	m.terms, m.due = *cmp.Or(options.Probation, &usual), options.At
	go func() {
		defer close(done)
		defer cancel()
		defer reach()
		m.progress, m.err = a.operator.Upgrade(ctx, m.code, options, func(p client.Progress) {
			if p.Phase == phase {
				reach()
			}
		})
		a.say("  upgrade %+v: %s, version %d at index %d, error %v", m.Settings, m.progress.Phase, m.progress.Version, m.progress.Index, m.err)
		m.code = nil
	}()
	<-reached.Done()
	return func() error { <-done; return m.err }
}

func (a *audit) mustSucceed(wait func() error) {
	if err := wait(); err != nil {
		a.fail("upgrade", "a good upgrade failed: %v", err)
	}
}

// mustRefuse requires an error that leaves no doubt, and asks for no second try.
func (a *audit) mustRefuse(check, what string, err error) {
	if e, _ := errors.AsType[*client.Error](err); e == nil || e.Unknown || e.Retryable {
		a.fail(check, "%s was not refused for certain and for good: %#v", what, err)
	}
}

func (a *audit) upgrade(raise int64) {
	a.mustSucceed(a.submit(a.next(raise, "none"), client.UpgradeOptions{}, client.Done))
}

// checkVersions compares the cluster's list with what each upgrade and rollback was told.
func (a *audit) checkVersions() (versions []history.Version) {
	list, seen := a.versions(), map[*module]bool{}
	for i, v := range list {
		m := a.modules[v.Module]
		if v.Restores == 0 && seen[m] {
			m = m.again
		}
		if m == nil || v.Restores == 0 && seen[m] {
			check(fmt.Errorf("version %+v was never submitted, or was activated twice", v))
		}
		if int(v.Number) != i+1 || int64(v.Layout) != m.Layout || i > 0 && (v.First != list[i-1].Last+1 || v.By != "operator" && v.Why != "probation") {
			a.fail("upgrade", "%+v does not follow %+v", v, list[max(i-1, 0)])
		}
		entry := history.Version{Settings: m.Settings, Number: v.Number, First: v.First, Activated: v.ActivatedAt.UnixNano(),
			Migrated: v.Migrated, Why: v.Why, Verdict: fmt.Sprint(v.Probation.Verdict)}
		if j := v.Probation.Jump; j.Method != "" {
			entry.Jump = history.Jump{Method: j.Method, Calls: j.Now.Calls, Bad: j.Now.Declined + j.Now.Failed}
		}
		if v.Restores == 0 {
			seen[m] = true
			a.checkActivation(v, m)
			entry.Window, entry.Allowed = m.terms.Window, m.terms.Allowed
			if !m.due.IsZero() {
				entry.Due = m.due.UnixNano()
			}
		} else if was := list[v.Restores-1].Probation; v.Why == "probation" && was.Verdict == "cut short" && v.Probation.Window > 0 { // It may begin again.
			entry.Window, entry.Allowed = was.Window, was.Allowed
		}
		if v.Probation.Terms != (client.Terms{Window: entry.Window, Allowed: entry.Allowed}) {
			a.fail("probation", "%+v should have the terms of %+v", v, entry)
		}
		versions = append(versions, entry)
	}
	for _, m := range a.modules {
		if m.progress.Version != 0 && m.due.IsZero() && !seen[m] {
			a.fail("upgrade", "an activation was lost: %+v", m.progress)
		}
	}
	a.checkRollbacks(list)
	return versions
}

func (a *audit) checkActivation(v client.Version, m *module) {
	switch told := m.progress; {
	case m.dropped || m.due.IsZero() == (v.Why == "schedule"):
		a.fail("schedule", "%+v came, though it was due at %v, and dropped is %v", v, m.due, m.dropped)
	case v.Number > 1 && m.terms.Window == 0:
		a.fail("upgrade", "%+v was only rehearsed or staged", v)
	case told.Phase == client.Scheduled:
	case told.Version != 0 && (told.Version != v.Number || told.Index+1 != v.First || !told.ActivatedAt.Equal(v.ActivatedAt)):
		a.fail("upgrade", "%+v was reported as %+v", v, told)
	case told.Version == 0 && m.err != nil && !client.Unknown(m.err):
		a.fail("upgrade", "%+v was reported as not happening: %v", v, m.err)
	}
}

// checkDownloads requires the first module, the last and some between to be kept, byte for byte.
func (a *audit) checkDownloads() {
	list := a.versions()
	for _, v := range []client.Version{list[0], list[len(list)/3], list[len(list)/2], list[len(list)-1]} {
		code, err := a.operator.Download(context.Background(), v.Number)
		if err != nil || hashOf(code) != v.Module {
			a.fail("download", "version %d: %d bytes, %v", v.Number, len(code), err)
		}
	}
}

// checkIndexes requires the first and the last index of every version to be described as its own.
func (a *audit) checkIndexes() {
	for _, v := range a.versions() {
		for _, index := range []uint64{v.First, v.Last} {
			if index < v.First { // it is active, or never ran a command
				continue
			}
			if _, number, err := a.operator.DescribeAt(context.Background(), index); number != v.Number {
				a.fail("version", "index %d is described as version %d, with error %v, but belongs to %+v", index, number, err, v)
			}
		}
	}
}

// checkLayouts requires every replica to hold exactly these records, all in the active layout.
func (a *audit) checkLayouts(records uint64) {
	want := map[string]uint64{fmt.Sprint(a.active().Layout): records}
	for _, i := range members {
		holds := func() bool {
			got := a.status(i).Layouts
			maps.DeleteFunc(got, func(_ string, count uint64) bool { return count == 0 })
			return maps.Equal(got, want)
		}
		if !eventually(20*time.Second, holds) {
			a.fail("layouts", "want %v, got %+v", want, a.status(i))
		}
	}
}
