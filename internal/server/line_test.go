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
