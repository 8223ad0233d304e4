package rerate_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/export"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node"
	_ "example.com/rulebook/internal/proof/cache"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/rerate"
)

var loader, _ = export.NewLoader(release.Highest)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func rulesOf(module []byte) rerate.Rules {
	return rerate.Rules{Module: module, Description: must(loader.Load(protocol.HashOf(module), module)).Description()}
}

func built(t testing.TB, folder string) rerate.Rules {
	return rulesOf(must(build.Module(t.Context(), folder)))
}

// shop returns those rules in a layout, with terms such as "price,3 fee,10".
func shop(t *testing.T, layout int, terms string) rerate.Rules {
	r, file := built(t, fmt.Sprint("testdata/v", layout)), filepath.Join(t.TempDir(), "terms.csv")
	must(0, os.WriteFile(file, []byte("key,value\n"+strings.ReplaceAll(terms, " ", "\n")), 0o600))
	module, _, err := build.Sheets{Files: map[string]string{"terms": file}}.Fill(r.Module, r.Description)
	return rulesOf(must(module, err))
}

// A ledger is a machine that keeps its log.
type ledger struct {
	*machine.Machine
	t       testing.TB
	genesis machine.Genesis
	now     int64
	log     []machine.Batch
}

func newLedger(t testing.TB, first rerate.Rules) *ledger { return newLedgerOf(t, first, 0) }

func newLedgerOf(t testing.TB, first rerate.Rules, seed uint64) *ledger {
	l := &ledger{t: t, now: time.Date(2027, 1, 4, 19, 0, 0, 0, time.UTC).UnixNano()}
	l.genesis = machine.Genesis{Seed: seed, Voters: 1, Level: release.Highest, Time: l.now, Module: first.Module}
	l.Machine = must(machine.New(l.genesis, machine.Options{Loader: loader}))
	t.Cleanup(l.Close)
	return l
}

func (l *ledger) apply(c command.Command) (receipt machine.Receipt, ran bool) {
	encoded := c.Append(nil)
	if n := len(l.log); n == 0 || l.log[n-1].Time != l.now {
		l.log = append(l.log, machine.Batch{Time: l.now})
	}
	last := &l.log[len(l.log)-1]
	last.Commands = append(last.Commands, encoded)
	must(0, l.Apply(l.now, [][]byte{encoded}, func(_ int, r *machine.Receipt) {
		receipt = *r
		_, ran = l.Written()
	}))
	l.Settle(l.Index())
	return receipt, ran
}

func (l *ledger) order(body command.Body) {
	l.t.Helper()
	if r, _ := l.apply(command.Command{Body: body}); r.Outcome != machine.OK {
		l.t.Fatalf("%T: %s: %s", body, r.Reason, r.Detail)
	}
}

func (l *ledger) encode(method string, args any) command.Call {
	return command.Call{Method: method, Args: must(l.Catalog().Active().Description.Find(method).Args.FromJSON(nil, must(json.Marshal(args))))}
}

func (l *ledger) call(method string, args any) machine.Receipt {
	r, _ := l.apply(command.Command{Body: l.encode(method, args)})
	return r
}

func (l *ledger) upgrade(r rerate.Rules, a command.Activate) {
	l.t.Helper()
	a.Module, a.Replaces = protocol.HashOf(r.Module), l.Catalog().Active().Number
	for at := 0; at < len(r.Module); at += protocol.ChunkSize {
		l.order(command.Stage{Module: a.Module, Size: uint32(len(r.Module)), Offset: uint32(at), Chunk: r.Module[at:min(at+protocol.ChunkSize, len(r.Module))]})
	}
	l.order(command.Ready{Module: a.Module, Voter: 1})
	l.order(a)
}

func (l *ledger) rollBack() { l.order(command.Rollback{Replaces: l.Catalog().Active().Number}) }

func (l *ledger) sweep() {
	for l.Catalog().Sweeping() {
		l.order(command.Sweep{})
	}
}

// replay runs the log on another machine. Its results are attested some commands late, and the last few never.
func (l *ledger) replay(o rerate.Options, under map[uint32]rerate.Rules, unattested uint64) (*rerate.Report, error) {
	m := must(machine.New(l.genesis, machine.Options{Loader: loader, Workers: 2, Grain: 4}))
	defer m.Close()
	for version := range under {
		o.Versions = append(o.Versions, version)
	}
	slices.Sort(o.Versions)
	o.Loader, o.Under = loader, func(_ *lifecycle.Catalog, version uint32) (rerate.Rules, error) { return under[version], nil }
	if o.Until == (node.Until{}) {
		o.Until = node.End
	}
	if o.Workers == 0 {
		o.Workers, o.ChunkCommands = 4, 97
	}
	w, last := rerate.New(o), l.Index()-unattested
	defer w.Close()
	m.WatchBlocks(func(a machine.Applied) { w.Hear(a, min(m.Index()/50*50, last)) })
	for some := range slices.Chunk(l.log, 7) {
		must(0, m.ApplyAll(some))
		m.Settle(m.Index())
	}
	return w.Finish(m, last)
}

// money returns each key's difference in the first total.
func money(r *rerate.Report) map[string]int64 {
	all := map[string]int64{}
	for _, d := range r.Differences {
		all[d.Key] = d.Totals[0].Int64()
	}
	return all
}
