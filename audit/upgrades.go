package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/rulebook/audit/history"
	"example.com/rulebook/client"
)

// module is rules that the cluster has never seen, and what became of them.
type module struct {
	history.Settings
	code     []byte
	progress client.Progress
	err      error
	again    *module // a later submission of the same code
}

func (a *audit) module(layout int64, flaw string) *module {
	m := &module{Settings: history.Settings{Fee: int64(len(a.modules) + 1), Layout: layout, Flaw: flaw}}
	settings := fmt.Sprintf("AUDIT-SETTINGS %06d %06d %s", m.Fee, layout, flaw+strings.Repeat(".", 8-len(flaw)))
	m.code = bytes.Replace(a.template, []byte("AUDIT-SETTINGS 000001 000001 none...."), []byte(settings), 1)
	sum := sha256.Sum256(m.code)
	a.modules[hex.EncodeToString(sum[:])] = m
	return m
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

func (a *audit) upgrade(raise int64) {
	a.mustSucceed(a.submit(a.next(raise, "none"), client.UpgradeOptions{}, client.Done))
}

// checkVersions compares the cluster's list with what each upgrade was told.
func (a *audit) checkVersions() (versions []history.Version) {
	list, seen := a.versions(), map[*module]bool{}
	for i, v := range list {
		m := a.modules[v.Module]
		if seen[m] {
			m = m.again
		}
		if m == nil || seen[m] {
			check(fmt.Errorf("version %+v was never submitted, or was activated twice", v))
		}
		seen[m] = true
		if int(v.Number) != i+1 || int64(v.Layout) != m.Layout || i > 0 && (v.First != list[i-1].Last+1 || v.By != "operator") {
			a.fail("upgrade", "%+v does not follow %+v", v, list[max(i-1, 0)])
		}
		told := m.progress
		if told.Version != 0 && (told.Version != v.Number || told.Index+1 != v.First || !told.ActivatedAt.Equal(v.ActivatedAt)) {
			a.fail("upgrade", "%+v was reported as %+v", v, told)
		}
		if told.Version == 0 && m.err != nil && !client.Unknown(m.err) {
			a.fail("upgrade", "%+v was reported as not happening: %v", v, m.err)
		}
		versions = append(versions, history.Version{Settings: m.Settings, Number: v.Number, First: v.First, Activated: v.ActivatedAt.UnixNano()})
	}
	for _, m := range a.modules {
		if m.progress.Version != 0 && !seen[m] {
			a.fail("upgrade", "an activation was lost: %+v", m.progress)
		}
	}
	return versions
}

// checkLayouts requires every replica to hold exactly these records, all in the active layout.
func (a *audit) checkLayouts(records uint64) {
	want := map[string]uint64{fmt.Sprint(a.active().Layout): records}
	for _, i := range everyone {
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
