// Audit tests Rulebook from outside. It records what clients send and get back while
// real replicas fail under load, and checks the record against each promise.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/internal/proof/rig"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the commands and the faults")
	minutes  = flag.Float64("minutes", 0, "go on with faults for this long; 0 runs each episode once")
	only     = flag.String("only", "", "run only these episodes, separated by commas")
	part     = flag.String("part", "1/1", "run only this part of the episodes, so that several runs can share them")
	upgrades = flag.Int("upgrades", 0, "in place of faults, run this many upgrades in a row")
	changes  = flag.Int("changes", 0, "in place of the episodes, change the binaries and the level, and then the voters this many times")
	rolling  = flag.Bool("roll", false, "start on the last release, and roll to this one before the episodes")
	cluster  = flag.String("cluster", "", "start and harm nothing: audit the running cluster whose caller/ and operator/ are in this folder")
	size     = flag.Int("voters", 7, "7, or 9 for the episodes that suit three voters to a site")
	rate     = flag.Int("rate", 1500, "commands a second")
	accounts = flag.Int("accounts", 20_000, "accounts to open")
	images   = flag.String("volumes", "", "keep each voter on a loop device, with its image in this folder, so that a power cut drops what was not synced. It needs root")
	plain    = flag.Bool("plain", false, "build rulebook as it is released, for episodes that need none of the fault build's switches")
	period   = flag.Duration("snapshot-every", 0, "the time between snapshots, such as the 160s of a state of 1 GB (default: that of this small state)")
	commit   = flag.String("commit", "HEAD", "the commit to build")
	// -tree checks a change before it is committed. It is off so that each run names a commit, and can be repeated.
	// Set it while you work on a fix. It gains no speed. See journal/audit.md.
	tree = flag.Bool("tree", false, "build the working tree, not a commit")
	dir  = flag.String("dir", "", "an empty folder for disks, logs and the history (default: a temporary one)")
)

func main() {
	rig.RunSidecar()
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	if *rate < 100 {
		log.Fatal("-rate must be at least 100, or no load would be sent")
	}
	if *size == 9 && *changes == 0 && *cluster == "" {
		seatNine()
		episodes = amongNine
	} else if *size != 7 {
		log.Fatal("-voters must be 7, or else 9 without -changes and -cluster")
	}
	if *rolling && (*changes > 0 || *upgrades > 0 || *cluster != "") {
		log.Fatal("-roll cannot go with -changes, -upgrades or -cluster")
	}
	if *dir == "" {
		*dir = must(os.MkdirTemp("", "audit-"))
	}
	*dir = must(filepath.Abs(*dir))
	check(os.MkdirAll(*dir, 0o755))
	log.Printf("seed %d, in %s", *seed, *dir)

	a, length := newAudit(), time.Duration(*minutes*float64(time.Minute))
	switch {
	case *cluster != "":
		a.attach(*cluster)
	case *changes > 0:
		a.found(build())
	default:
		a.launch(build())
	}
	a.begin()
	if *rolling {
		a.cross()
	}
	switch {
	case a.remote():
		a.operate(length)
	case *changes > 0:
		a.reshape(*changes)
	case *upgrades > 0:
		a.upgradeForYears(*upgrades)
	default:
		a.runEpisodes(strings.FieldsFunc(*only, func(r rune) bool { return r == ',' }), length)
	}
	a.finish()
	if !a.report() {
		log.Fatalf("FAILED: the logs and the history are in %s", *dir)
	}
	check(os.RemoveAll(filepath.Join(*dir, "source")))
	check(os.RemoveAll(filepath.Join(*dir, "first.source")))
	log.Printf("passed: the logs and the history are in %s", *dir)
}

// source is the folder that the programs under test are built from.
func source() string {
	if *tree {
		return "."
	}
	return filepath.Join(*dir, "source")
}

// build makes rulebook, and returns its path.
func build() string {
	binary, source := filepath.Join(*dir, "rulebook"), source()
	if !*tree {
		unpack(*commit, source)
	}
	compile(source, binary)
	run(".", binary, "build", "./internal/proof/audit/rules", "-o", filepath.Join(*dir, "rules.wasm"))
	return binary
}

func unpack(commit, source string) {
	check(os.Mkdir(source, 0o755))
	log.Printf("building commit %s", run(".", "git", "rev-parse", "--short", commit))
	run(".", "git", "archive", "-o", filepath.Join(source, "source.tar"), commit)
	run(source, "tar", "xf", "source.tar")
}

func compile(source, binary string, flags ...string) {
	tags := "faults"
	if *plain {
		tags = ""
	}
	run(source, "go", slices.Concat([]string{"build", "-trimpath", "-buildvcs=false", "-tags", tags, "-o", binary}, flags, []string{"./cmd/rulebook"})...)
}

func run(in, name string, args ...string) string {
	command := exec.Command(name, args...)
	command.Dir = in
	out, err := command.CombinedOutput()
	if err != nil {
		check(fmt.Errorf("%s %v: %w\n%s", name, args, err, out))
	}
	return strings.TrimSpace(string(out))
}

// check ends the run when the audit itself cannot go on. The replicas die with it.
func check(err error) {
	if err != nil {
		log.Fatal("the audit cannot go on: ", err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
