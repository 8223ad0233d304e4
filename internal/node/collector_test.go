package node

import (
	"testing"
	"time"
)

func TestACollectionComesEarlyButNotDuringACompilation(t *testing.T) {
	const live, goal = 100 << 20, 600 << 20
	var c collector
	now := time.Now()
	if c.due(now, false, live, 350<<20, goal) || !c.due(now, false, live, 450<<20, goal) {
		t.Error("it does not collect between a half and two thirds of the way to Go's own limit")
	}
	if c.due(now, false, live, live+8<<20, live+10<<20) {
		t.Error("it collects early at the limit of memory")
	}
	if c.due(now, true, live, 450<<20, goal) || c.due(now.Add(collectorLag/2), false, live, 450<<20, goal) {
		t.Error("it collects during a compilation, or as soon as that ends")
	}
	if !c.due(now.Add(collectorLag+collectorSpread), false, live, 450<<20, goal) {
		t.Error("it does not collect after a compilation")
	}
}
