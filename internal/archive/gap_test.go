package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/replica/consensus"
)

// The archiver has just started, and the one voter that it has seen serving has a new disk.
func TestNoGapIsMadeWhileOtherVotersMayHaveTheLog(t *testing.T) {
	trimmed := client.ReleasedLog{Serving: true, Base: 50, Snapshot: client.LogPosition{Term: 1, Index: 60}}
	silent, joining, dropped := source{err: context.DeadlineExceeded}, source{ReleasedLog: client.ReleasedLog{Base: 1}}, source{ReleasedLog: trimmed}
	for name, c := range map[string]struct {
		others []source
		waits  time.Duration
	}{
		"most are out of reach":     {[]source{silent, silent}, time.Hour},
		"most do not serve yet":     {[]source{joining, joining}, time.Hour},
		"one is out of reach":       {[]source{silent, dropped}, awaitReturn},
		"one does not serve yet":    {[]source{joining, dropped}, awaitReturn},
		"the others are not listed": {nil, awaitReturn},
		"all have dropped it":       {[]source{dropped, dropped}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				known := &sources{byName: map[string]*source{"new": &dropped}, listed: c.others != nil}
				for i := range c.others {
					known.byName[string(rune('a'+i))] = &c.others[i]
				}
				s := &shipper{archiver: &archiver{sources: known}, draft: &segment{header: header{Number: 7, After: consensus.Position{Term: 1, Index: 10}}}}
				began := time.Now()
				for time.Since(began) < time.Hour && s.skip("new", trimmed) != nil {
					time.Sleep(time.Second)
				}
				if waited := time.Since(began); waited != c.waits {
					t.Errorf("it waited for %v, want %v", waited, c.waits)
				}
			})
		})
	}
}
