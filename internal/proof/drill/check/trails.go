package check

import (
	"encoding/binary"
	"maps"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/workload"
)

// Trails keeps a count and a running hash of each key's steps and events.
//
// The feed has a step at whichever index it was run, and the model has it at its instant. But both must give
// a key the same ones in the same order, so one that is lost, repeated, moved or changed leaves another trail.
type Trails struct {
	first    uint64    // the name of account 0
	end      time.Time // after which nothing counts; zero if there is none
	accounts []trail
	goodwill atomic.Int64 // all that those events have credited

	mu     sync.Mutex
	others map[string]trail
}

type trail struct{ lines, hash uint64 }

// NewTrails returns empty ones.
func NewTrails(people workload.Population) *Trails {
	return &Trails{first: people.First(), accounts: make([]trail, people.Accounts), others: map[string]trail{}}
}

// EndAt makes Add leave out whatever is later than a logged time.
func (t *Trails) EndAt(end time.Time) { t.end = end }

// Add takes a key's next step or event, and the version that ran it. Calls for different keys may be concurrent.
func (t *Trails) Add(version uint32, line model.Line) (counted bool) {
	if !t.end.IsZero() && line.Time.After(t.end) {
		return false
	}
	if line.Event == "goodwill" {
		t.goodwill.Add(line.Value.Amount)
	}
	if n, err := strconv.ParseUint(line.Key, 10, 64); err == nil && line.Key[0] != '0' && n-t.first < uint64(len(t.accounts)) {
		t.accounts[n-t.first] = t.accounts[n-t.first].with(version, line)
		return true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.others[line.Key] = t.others[line.Key].with(version, line)
	return true
}

func (t trail) with(version uint32, line model.Line) trail {
	b := make([]byte, 0, 128)
	for _, n := range [...]int64{int64(version), line.Time.UnixNano(), line.Value.Amount, line.Value.Balance} {
		b = binary.AppendVarint(b, n)
	}
	for _, s := range [...]string{line.Step, line.Event, line.Value.Offer} {
		b = append(append(b, s...), 0)
	}
	return trail{t.lines + 1, xxh3.HashSeed(b, t.hash)}
}

func (c *Checker) compareTrails(fed, want *Trails) {
	for i, got := range fed.accounts {
		account, expected := uint32(i), want.accounts[i]
		switch {
		case got == expected || c.doubted[account]:
		case got.lines != expected.lines:
			c.violations.Addf("steps", "the feed has %d steps and events of account %s, and the model has %d", got.lines, c.run.People.Name(account), expected.lines)
		default:
			c.violations.Addf("steps", "the feed's %d steps and events of account %s differ from the model's in order, name, version, time or value", got.lines, c.run.People.Name(account))
		}
	}
	if !c.uncertain && !maps.Equal(fed.others, want.others) {
		c.violations.Addf("steps", "the feed has steps or events for %d keys that are no accounts, and they differ from the model's, for %d", len(fed.others), len(want.others))
	}
}
