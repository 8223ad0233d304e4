package sim

import (
	"flag"
	"testing"
)

// shortTests are all that `go test -short` runs, unless it is given -run. They are also all that the race detector needs.
// A simulated cluster runs on one goroutine, so only what clusters share can race, and the random seeds reach all of that.
const shortTests = `^Test(Seeds|ASeedReplaysExactly)$|^TestStories$/^(figure-8|returns-after-an-upgrade|lost-snapshots)$`

func TestMain(m *testing.M) {
	flag.Parse()
	if run := flag.Lookup("test.run").Value; testing.Short() && run.String() == "" {
		run.Set(shortTests) // a string takes any value
	}
	m.Run()
}
