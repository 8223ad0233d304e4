package machine

import (
	"fmt"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/proof/known"
)

func TestARowThatATimerMakesUnderEveryVersionIsNoNewRow(t *testing.T) {
	p := startPlans(t)
	p.upgrade("d")
	apply(t, p.Machine, call(t, p.Machine, "order", `{"key": "a"}`))
	if err := p.Apply(p.Time()+2*second, encodeAll([]Command{call(t, p.Machine, "share", `{"key": "a"}`)}), nil); err != nil {
		t.Fatal(err)
	}
	if p.awaitAnswers(); p.tally.Calls < 2 || p.tally.Failures > 0 {
		t.Errorf("an old flaw led to %+v", p.tally)
	}
}

func TestANewRowThatNoCallReadsShieldsNoSpoiltOne(t *testing.T) {
	p := startPlans(t)
	p.choose("a", 1)
	p.upgrade("i")
	if p.choose("a", 1); p.outlasts("a") {
		t.Error("the version has stayed")
	}
}

// Every version would fail these charges, if it had that invoice.
func TestAnOldFlawThatATimerCopiesFromANewRowRollsNothingBack(t *testing.T) {
	p := startPlans(t)
	if known.Bug(t, "the sound version was rolled back") {
		return
	}
	p.upgrade("c")
	p.choose("a", 0)
	apply(t, p.Machine, call(t, p.Machine, "order", `{"key": "a"}`))
	if err := p.Apply(p.Time()+2*second, encodeAll([]Command{{Kind: Wake, Key: []byte("a")}}), nil); err != nil {
		t.Fatal(err)
	}
	if !p.outlasts("a") {
		t.Error("the sound version was rolled back")
	}
}

// The shadow cannot know how much of its fuel a failed call has burned, and a slice is meant to last a few milliseconds.
func TestNoCallPaysForManyFailuresThatTheShadowHasDeferred(t *testing.T) {
	p := startPlans(t)
	if known.Bug(t, "one call ran .* failures again") {
		return
	}
	p.choose("a", 2)
	p.upgrade("m")
	for range 2000 {
		apply(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": 1}`))
	}
	if err := p.Apply(p.Time()+second, encodeAll([]Command{call(t, p.Machine, "charge", `{"key": "a"}`)}), nil); err != nil {
		t.Fatal(err)
	}
	if ran := 2000 - p.deferred(); ran > 15 {
		t.Errorf("one call ran %d failures again", ran)
	}
}

func TestAFullShadowTellsAnOldFlawFromASpoiltRow(t *testing.T) {
	sound, spoiling := startPlans(t), startPlans(t)
	if known.Bug(t, "(?s)the sound version has failed.*the version that spoils rows has stayed") {
		return
	}
	sound.choose("a", 2)
	sound.upgrade("d")
	sound.fill()
	if sound.outlasts("a"); sound.verdict(2) != protocol.ProbationRunning {
		t.Errorf("the sound version has %s", sound.verdict(2))
	}
	spoiling.upgrade("u")
	spoiling.fill()
	late := fmt.Sprintf("%0200s", "late")
	if spoiling.choose(late, 1); spoiling.outlasts(late) {
		t.Error("the version that spoils rows has stayed")
	}
}
