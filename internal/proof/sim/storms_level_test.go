//go:build long

package sim

import (
	"io"
	"testing"

	"example.com/rulebook/internal/release"
)

// atHighestLevel has a run begin as a new cluster does.
func atHighestLevel(r *Rules) *Rules { return &Rules{r.programs, release.Highest} }

// The other searches begin at the first format level, and raise it only as far as changes of voters need.
func TestStormsAtTheHighestLevel(t *testing.T) {
	for name, run := range map[string]func(*Rules, uint64, io.Writer) (Stats, error){
		"Seeds": Run, "Outages": RunOutages, "Wide": runWide, "WideVouch": runWideVouch, "WideReckless": runReckless,
	} {
		t.Run(name, func(t *testing.T) {
			search(t, func(r *Rules, seed uint64, trace io.Writer) (Stats, error) {
				return run(atHighestLevel(r), seed, trace)
			})
		})
	}
}
