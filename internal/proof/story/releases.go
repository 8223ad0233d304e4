package story

import (
	"os/exec"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/cache"
)

// releases has the commit of each earlier release.
var releases = map[string]string{
	"1.0.0": "11f38969ab441c3862b75478564e27a8a03b7da8",
	"1.1.0": "1ae32930cb2b6081f9318a8699a53e54bc217772",
	"1.2.0": "27c786c7a00de1bf316b1ee544230b87406400ce",
	"1.3.0": "5160a79d0a5a4880a15c4a32f5046b0933c022da",
	"1.4.0": "c67cb472b3198a6aff0621c7af1ef296a278bed2",
	"1.5.0": "1944ce245b5f4c5101a6cd48b1d08079a34fe376",
}

// build-release NUMBER PROGRAM [PACKAGE] builds an earlier release from the repository's history, and sets $RELEASE to its source.
func buildRelease(ts *testscript.TestScript, _ bool, args []string) {
	source, err := cache.Source(ts.Getenv("ROOT"), releases[args[0]])
	ts.Check(err)
	ts.Setenv("RELEASE", source)
	pkg := "./cmd/rulebook"
	if len(args) > 2 {
		pkg = args[2]
	}
	ts.Check(cache.Program(ts.MkAbs(args[1]), source, pkg))
}

// HasHistory reports whether this copy of the source has the earlier releases.
func HasHistory() bool {
	return exec.Command("git", "cat-file", "-e", releases["1.0.0"]+":go.mod").Run() == nil
}

// holdsCondition gives that to scripts as [history].
func holdsCondition(condition string) (bool, error) {
	return condition == "history" && HasHistory(), nil
}
