package node

import (
	"errors"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

func TestAStopWaitsForNoCompilation(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	port, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	dir := filepath.Join(t.TempDir(), "cluster")
	file, err := cluster.New([]cluster.Replica{{Name: "a1", Site: "a", Client: "127.0.0.1:1", Peer: port.Addr().String()}})
	check(err)
	check(cluster.Init(dir, file))
	module, err := build.Module(t.Context(), "../server/servertest/testdata/v1")
	check(err)
	check(CreateDisks(dir, file, module, settings.Limits{}, release.Highest))
	n, err := Start(Config{File: file, Self: 1, Data: cluster.DataDir(dir, "a1"), Peers: port, Log: slog.New(slog.DiscardHandler), FeedBytes: 1 << 20})
	check(err)
	defer n.Close()
	for n.Status().State != status.Serving {
		time.Sleep(10 * time.Millisecond)
	}

	const modules = 3
	begun, end := make(chan struct{}, modules), make(chan struct{})
	defer close(end)
	n.programs.load = func([]byte, sandbox.Options) (*sandbox.Program, error) {
		begun <- struct{}{}
		<-end
		return nil, errors.New("the test is over")
	}
	for i := range byte(modules) {
		n.world.Do(loop.CompileLane, func() func() { n.programs.Load(protocol.Hash{i}, nil); return nil })
	}
	<-begun
	closed := make(chan struct{})
	go func() { n.Close(); close(closed) }()
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Fatal("the stop waits for the compiler")
	}
	if len(begun) > 0 {
		t.Error("a compilation began during the stop")
	}
}

func TestTheRestOfAModuleIsCompiledOnceItSettlesOrIsNeeded(t *testing.T) {
	overtaken := int32(1)
	if size.Small() { // The first has a low priority there.
		overtaken = 2
	}
	for name, c := range map[string]struct {
		act        func(p *program, hurry func(bool))
		now, later int32
	}{
		"left alone":           {func(*program, func(bool)) {}, 0, 1},
		"a quit":               {func(_ *program, hurry func(bool)) { hurry(false) }, 1, 1},
		"many quits":           {func(_ *program, hurry func(bool)) { hurry(false); hurry(true) }, overtaken, overtaken},
		"a quit once it began": {func(_ *program, hurry func(bool)) { time.Sleep(2 * settling); hurry(false) }, 1, 1},
		"closed":               {func(p *program, hurry func(bool)) { p.close(); hurry(false) }, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p program
			var compiled atomic.Int32
			c.act(&p, p.later(func() { compiled.Add(1) }))
			time.Sleep(time.Second)
			now := compiled.Load()
			if time.Sleep(2 * settling); now != c.now || compiled.Load() != c.later {
				t.Errorf("%s: compiled %d times at once and %d in all, want %d and %d", name, now, compiled.Load(), c.now, c.later)
			}
		})
	}
}

func TestRulesThatNeededTheWholeFormHaveTheirSuccessorCompiledAtOnce(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	ps := newPrograms()
	defer ps.close()
	wasm, err := build.Module(t.Context(), "../sandbox/testdata/unruly")
	check(err)
	p, err := ps.Load(protocol.Hash{1}, wasm)
	check(err)
	in, err := p.InstanceAt(release.Highest)
	check(err)
	var later bool
	ps.load = func(_ []byte, o sandbox.Options) (*sandbox.Program, error) {
		later = o.Later != nil
		return nil, errors.New("not kept")
	}
	act, _ := p.Description().Method("act")
	for _, deed := range []string{"nan", "panic", "rescue"} {
		args, err := p.Description().Methods[act].Args.FromJSON(nil, []byte(`{"do": "`+deed+`"}`))
		check(err)
		_, err = in.Call(act, nil, args, 0, nil)
		check(err)
		if ps.Load(protocol.Hash{2}, nil); later != (deed != "rescue" && roomToInterpret()) {
			t.Errorf("after %s, the next module's rest is left for later: %v", deed, later)
		}
	}
}
