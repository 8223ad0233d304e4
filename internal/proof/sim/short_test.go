package sim

import (
	"flag"
	"testing"
)

// shortTests are all that `go test -short` runs, unless it is given -run. They are also all that the race detector needs.
// A simulated cluster runs on one goroutine, but for those that back its pages, which have tests of their own. So only the
// compiled rules that clusters share can race: the bank's in the random seeds, and those with timers and jobs in the clubs.
const shortTests = `^Test(Seeds|ASeedReplaysExactly|ATimerThatIsNotYetDueKeepsNoOldModule|OldModulesStayCompiled\w+)$|` +
	`^TestStories$/^(figure-8|returns-after-an-upgrade|lost-snapshots)$`

func TestMain(m *testing.M) {
	flag.Parse()
	if run := flag.Lookup("test.run").Value; testing.Short() && run.String() == "" {
		run.Set(shortTests) // a string takes any value
	}
	m.Run()
}
