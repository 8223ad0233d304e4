package sim

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

const lastVersion = 6

// Rules are the compiled versions of testdata/bank, shared by all runs.
type Rules struct {
	programs [lastVersion + 1]*sandbox.Program
	level    int // the format level at which a run begins

	anyOrder bool              // of modules; otherwise each version has the module of its own number
	stored   []command.Command // that the first state has executed
}

// BuildRules compiles the versions in the folder testdata.
func BuildRules(testdata string) (*Rules, error) {
	rules := &Rules{level: release.Highest}
	var group errgroup.Group
	for version := 1; version <= lastVersion; version++ {
		group.Go(func() error {
			wasm, err := build.Module(context.Background(), filepath.Join(testdata, fmt.Sprint("v", version)))
			if err == nil {
				rules.programs[version], err = sandbox.Load(wasm, sandbox.Options{})
			}
			return err
		})
	}
	return rules, group.Wait()
}

// atLevel returns the same rules for a run that begins at an earlier format level.
func (r *Rules) atLevel(level int) *Rules { return &Rules{programs: r.programs, level: level} }

// module is what travels in place of a version's megabytes: its number,
// repeated. One is long enough to be staged in two chunks.
func module(version int) []byte {
	size := 100
	if version == 3 {
		size += protocol.ChunkSize
	}
	return bytes.Repeat([]byte{byte(version)}, size)
}

// twinOf returns the other module of the same layout.
func twinOf(version int) int { return version + version%2*2 - 1 }

// programs is one host's replica.Programs.
type programs struct {
	rules *Rules
	// newest is the last version that an old host can run; 0 if it is not old.
	newest int
	// wrongLoads is how many more times the host will run a version's twin in
	// its place, as a compiler with a bug might.
	wrongLoads int
	// instead, if not 0, is the version that the host runs whatever it is given.
	instead int
	// shortOfMemory makes every load fail, as the start of an instance would.
	shortOfMemory bool

	kept      []protocol.Hash
	compiled  []protocol.Hash // by this boot, and not let go since
	onCompile func()
	loads     [lastVersion + 1]int // of each module
}

func (p *programs) Begin([]lifecycle.Module, int) {}

func (p *programs) Keep(modules []protocol.Hash) {
	p.kept = modules
	p.compiled = slices.DeleteFunc(p.compiled, func(h protocol.Hash) bool { return !slices.Contains(modules, h) })
}

func (p *programs) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	version := int(wasm[0])
	if p.newest != 0 && version > p.newest {
		return nil, &sandbox.LevelError{Needs: sandbox.HostLevel + 1, Has: sandbox.HostLevel}
	}
	if p.shortOfMemory {
		return nil, syscall.ENOMEM
	}
	if !slices.Contains(p.compiled, h) {
		if p.compiled = append(p.compiled, h); p.onCompile != nil {
			p.onCompile()
		}
	}
	p.loads[version]++
	if p.wrongLoads > 0 {
		p.wrongLoads--
		version = twinOf(version)
	}
	return p.rules.programs[cmp.Or(p.instead, version)], nil
}
