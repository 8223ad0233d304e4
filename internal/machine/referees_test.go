package machine

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/release"
)

// The rules "dearer" take a fee of 2, and so decline to add 1 to an empty account. "fee" takes 1, and lacks crash, which panics in the others.
func TestAProbationBlamesTheVersionThatBroughtAFlaw(t *testing.T) {
	const crash, add = `crash {"key": "b"}`, `add {"key": "a"}`
	for name, c := range map[string]struct {
		steps []string // an upgrade, or 300 calls
		want  string
	}{
		"an old flaw":                              {[]string{"dearer", crash}, "whole, dearer running"},
		"an old flaw, after two upgrades":          {[]string{"dearer", "whole", crash}, "whole, dearer cut short, whole running"},
		"an old flaw, and the same rules again":    {[]string{"fee unwatched", "whole unwatched", "whole", "whole", crash}, "whole, fee, whole, whole cut short, whole running"},
		"a new flaw, and the same rules again":     {[]string{"fee unwatched", "whole", "whole", crash}, "whole, fee, whole cut short, whole failed, fee"},
		"a new flaw":                               {[]string{"fee unwatched", "dearer", crash}, "whole, fee, dearer failed, fee"},
		"a new flaw, and then a new price":         {[]string{"fee unwatched", "whole", "dearer", crash}, "whole, fee, whole cut short, dearer failed, whole failed, fee"},
		"a flaw in a layout, and then a new price": {[]string{"tenths", "fixed", crash}, "whole, tenths cut short, fixed failed, tenths failed"},
		"new declines, and the same again":         {[]string{add, "dearer", "dearer", add}, "whole, dearer cut short, dearer failed, whole"},
		"new declines, and then a new price":       {[]string{add, "dearer", "fee", add}, "whole, dearer cut short, fee failed, dearer failed, whole"},
		"new declines after a sound version":       {[]string{add, "signed", "dearer", add}, "whole, signed cut short, dearer failed, signed running"},
		"new declines in a layout, and again":      {[]string{`set {"key": "c"}`, add, "fixed", add, "fixed repair", add}, "whole, fixed failed, fixed failed"},
	} {
		m := startAt(t, release.Highest)
		for _, step := range c.steps {
			word, rest, _ := strings.Cut(step, " ")
			if strings.HasPrefix(rest, "{") {
				for range 300 {
					if m.Catalog().Active().Description.Find(word) != nil {
						receiptOf(t, m, call(t, m, word, "%s", rest))
					}
				}
				continue
			}
			chunks := chunksOf(variant(t, word))
			activate := command.Activate{Module: moduleOf(chunks), Replaces: m.Catalog().Active().Number, Repair: rest == "repair"}
			if rest != "unwatched" {
				activate.Probation, activate.Rises = protocol.UsualTerms, outcomes.UsualRises(protocol.UsualTerms, "")
			}
			apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: activate.Module, Voter: 1}}, command.Command{Body: activate})...)
		}
		var trail []string
		for _, v := range m.Catalog().Versions {
			trail = append(trail, strings.TrimSpace(fmt.Sprint(v.Description.Label, " ", v.Probation.Verdict)))
		}
		if got := strings.Join(trail, ", "); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestAProbationExcusesBadInputButNoSpoiltRecord(t *testing.T) {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and this has one goroutine")
	}
	wasm, err := buildSpoiling()
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		steps       string // an upgrade to a variant, or a call
		plan, parts int
		stays       bool
	}{
		"bad input":                         {"d choose", 1, 0, true},
		"an old flaw in an old row":         {"choose d", 2, 1, true},
		"an old flaw in a new row":          {"d choose", 2, 1, true},
		"an old flaw, after a new price":    {"choose d rent", 2, 1, true},
		"an old flaw, after two upgrades":   {"d choose rent x rent", 2, 1, true},
		"a spoilt record":                   {"u choose", 1, 1, false},
		"a spoilt record that was sound":    {"choose u choose rent", 1, 1, false},
		"a record that was made blank":      {"z choose", 0, 2, false},
		"a spoilt record, and then a price": {"u choose d rent", 1, 1, false},
	} {
		m := start(t, Genesis{Voters: 1, Level: 5, Module: wasm}, Options{})
		for step := range strings.FieldsSeq(c.steps) {
			if len(step) > 1 {
				apply(t, m, call(t, m, step, `{"key": "a", "plan": %d}`, c.plan))
				continue
			}
			chunks := chunksOf(bytes.Replace(wasm, []byte("variant=_"), []byte("variant="+step), 1))
			activate := command.Activate{Module: moduleOf(chunks), Replaces: m.Catalog().Active().Number, Probation: protocol.UsualTerms}
			apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: activate.Module, Voter: 1}}, command.Command{Body: activate})...)
		}
		saved, version := save(t, m.Snapshot()), m.Catalog().Active().Number
		m.Close()
		m = restore(t, saved, m.options)
		defer m.Close()
		charges := slices.Repeat([]command.Command{call(t, m, "charge", `{"key": "a", "parts": %d}`, c.parts)}, 101)
		if err := m.Apply(0, encodeAll(charges), func(_ int, r *Receipt) {
			if r.Outcome != Failed {
				t.Errorf("%s: got %+v", name, r)
			}
		}); err != nil {
			t.Fatal(err)
		}
		if got := m.Catalog().Active().Number; (got == version) != c.stays {
			t.Errorf("after %s under version %d, version %d is active", name, version, got)
		}
	}
}

func TestOnlyACommandThatSaysSoVoidsASchedule(t *testing.T) {
	for _, kind := range []command.Kind{command.KindActivate, command.KindRollback} {
		m := startAt(t, release.Highest)
		stage := func(name string) protocol.Hash {
			chunks := chunksOf(variant(t, name))
			apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: moduleOf(chunks), Voter: 1}})...)
			return moduleOf(chunks)
		}
		apply(t, m, command.Command{Body: command.Activate{Module: stage("dearer"), Replaces: 1}}, command.Command{Body: command.Activate{Module: stage("fee"), Replaces: 2, At: m.Time() + 3600e9}})
		signed := stage("signed")
		c := func(force bool) command.Command {
			if kind == command.KindRollback {
				return command.Command{Body: command.Rollback{Replaces: 2, VoidsSchedule: force}}
			}
			return command.Command{Body: command.Activate{Module: signed, Replaces: 2, VoidsSchedule: force}}
		}
		if r := receiptOf(t, m, c(false)); r.Reason != protocol.ScheduleVoided {
			t.Errorf("%v got %+v", kind, r)
		}
		if r := receiptOf(t, m, c(true)); r.Outcome != OK || m.Catalog().Active().Number != 3 {
			t.Errorf("by force, %v got %+v", kind, r)
		}
	}
}

func TestAnActivationWaitsForAWithdrawnVote(t *testing.T) {
	m, chunks := startAt(t, release.Highest), chunksOf(variant(t, "dearer"))
	apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: moduleOf(chunks), Voter: 1, Incapable: true, Refusal: lifecycle.Withdrawn.Refusal}})...)
	if r := receiptOf(t, m, command.Command{Body: command.Activate{Module: moduleOf(chunks), Replaces: 1}}); r.Reason != protocol.NotReady || !r.Retryable {
		t.Errorf("got %+v", r)
	}
}
