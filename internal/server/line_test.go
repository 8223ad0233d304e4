package server

import (
	"testing"

	"example.com/rulebook/internal/replica/govern"
)

// The first connection always tries first, and takes all that it can.
func TestTheBusyConnectionsOfACallerGetEqualParts(t *testing.T) {
	const limit = 40
	advice, shared, lines := new(govern.Advice), new(caller), make([]line, 4)
	advice.Set(limit, nil)
	for i := range lines {
		lines[i].crowd = &crowd{most: govern.NoLimit}
	}
	fill := func(l *line) int {
		for l.caller = shared; l.enter(advice); {
		}
		return int(l.unanswered.Load())
	}
	if alone := fill(&lines[0]); alone != limit {
		t.Fatalf("alone, a connection has %d calls", alone)
	}
	for i := 1; i < len(lines); i++ {
		lines[0].leave()
		if lines[i].caller = shared; !lines[i].enter(advice) {
			t.Fatal("a call was refused although there was room")
		}
	}
	for range limit {
		lines[0].leave()
		for i := range lines {
			fill(&lines[i])
		}
	}
	for i := range lines {
		if got := int(lines[i].unanswered.Load()); got != limit/len(lines) {
			t.Errorf("connection %d has %d calls", i, got)
		}
	}
}

// The first connection takes each place again as soon as it is free, so the other never finds one.
func TestAConnectionIsNotKeptOutByAnotherOfItsCaller(t *testing.T) {
	const limit = 40
	advice, shared, all := new(govern.Advice), new(caller), &crowd{most: govern.NoLimit}
	advice.Set(limit, nil)
	busy, other := &line{crowd: all, caller: shared}, &line{crowd: all, caller: shared}
	for busy.enter(advice) {
	}
	if !other.enter(advice) {
		t.Fatal("a connection's only call was refused")
	}
	if other.enter(advice) {
		t.Error("a second call went beyond the caller's limit")
	}
	for (&line{crowd: all, caller: shared}).enter(advice) {
		if n := shared.unanswered.Load(); n >= 2*limit {
			t.Fatalf("with new connections, the caller has %d calls", n)
		}
	}
}
