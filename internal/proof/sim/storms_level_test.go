//go:build long

package sim

import (
	"io"
	"testing"

	"example.com/rulebook/internal/release"
)

// The other searches begin at the highest format level. These begin at the lowest that is served, and raise it in the storm.
func TestStormsAcrossARaise(t *testing.T) {
	for name, run := range map[string]func(*Rules, uint64, io.Writer) (Stats, error){
		"Seeds": Run, "Outages": RunOutages, "ChangesOfVoters": RunChanges, "Wide": runWide, "WideVouch": runWideVouch, "WideReckless": runReckless,
	} {
		t.Run(name, func(t *testing.T) {
			search(t, func(r *Rules, seed uint64, trace io.Writer) (Stats, error) {
				return run(r.atLevel(release.LowestServed), seed, trace)
			})
		})
	}
}
