package drill

import (
	"math"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
)

func TestASlowWindowNamesItsStageAndItsVoter(t *testing.T) {
	// A voter has so far executed some calls in 1 ms each, and some in 30.
	after := func(started float64, quick, slow int) reading {
		return reading{metrics: watch.Metrics{Started: started, Stages: map[string]watch.Histogram{"execute": {
			Count: quick + slow, Seconds: float64(quick+30*slow) / 1000,
			Within: map[float64]int{0.001: quick, 0.016: quick, 0.032: quick + slow, math.Inf(1): quick + slow},
		}}}}
	}
	r := report.Result{Windows: []report.Window{
		{WriteP99: millis(25)}, {At: seconds(5), WriteP99: millis(60)}, {At: seconds(10), WriteP99: millis(30)},
	}}
	addStages(r.Windows, [][]reading{
		{after(1, 1000, 500), after(1, 0, 0), {}},
		{after(1, 1100, 500), after(1, 100, 0), after(1, 0, 100)},
		{after(1, 1190, 500), after(1, 100, 10), after(2, 0, 200)}, // the third has restarted
	}, []client.Replica{{Name: "a1"}, {Name: "b1"}, {Name: "c1"}})
	want := report.Stage{Name: "execute", Mean: millis(39) / 10, P99Within: millis(32), Slowest: "b1", SlowestMean: millis(30)}
	if got := r.Windows; got[0].Stages[0].P99Within != millis(1) || !slices.Equal(got[1].Stages, []report.Stage{want}) || got[2].Stages != nil {
		t.Fatalf("the windows are %+v", got)
	}
	var text strings.Builder
	r.WriteText(&text)
	const line = "mean 3.9 ms, p99 within 32.0 ms, slowest at b1 with a mean of 30.0 ms; 1.0 ms and 1.0 ms in the best"
	if !strings.Contains(text.String(), line) {
		t.Errorf("the report lacks %q:\n%s", line, &text)
	}
}
