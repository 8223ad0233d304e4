package exporting

import (
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestAnExporterCatchesUpAfterALoss(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/lossy"})
}

func TestAnExporterSendsWhatWasSalvaged(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/salvaged"})
}

func TestASalvagedFeedBeginsWhereTheArchiveEnds(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/salvaged-hole"})
}

func TestSalvageRefusesToDropWhatTheArchiveHolds(t *testing.T) {
	t.Parallel()
	story.Run(t, testscript.Params{Dir: "../testdata/scripts/salvaged-behind"})
}
