package machine

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
)

func apply(t testing.TB, m *Machine, commands ...command.Command) {
	t.Helper()
	var batch [][]byte
	for _, c := range commands {
		batch = append(batch, c.Append(nil))
	}
	err := m.Apply(m.Time(), batch, func(i int, r *Receipt) {
		if r.Outcome != OK {
			t.Fatalf("%v: %+v", commands[i].Kind(), r)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	m.Settle(m.Index())
}

func call(t testing.TB, m *Machine, method, json string, args ...any) command.Command {
	return command.Command{Body: command.Call{Method: method, Args: arguments(t, m, method, fmt.Sprintf(json, args...))}}
}

// upgrade activates a module on a machine with one voter.
func upgrade(t testing.TB, m *Machine, module []byte) {
	t.Helper()
	chunks := chunksOf(module)
	hash := moduleOf(chunks)
	apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: m.Catalog().Active().Number}})...)
}

func startBank(t testing.TB) *Machine {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole")}, Options{})
	t.Cleanup(m.Close)
	return m
}

func TestGenesisIsChecked(t *testing.T) {
	module := variant(t, "whole")
	for name, g := range map[string]Genesis{
		"no voters":        {Module: module},
		"no module":        {Voters: 1},
		"a negative time":  {Voters: 1, Module: module, Time: -1},
		"a limit too high": {Voters: 1, Module: module, Limits: settings.Limits{KeyBytes: 256}},
		"a large module":   {Voters: 1, Module: module, Limits: settings.Limits{ModuleBytes: 1000}},
	} {
		if _, err := New(g, Options{Loader: new(loader)}); err == nil {
			t.Errorf("a genesis with %s was accepted", name)
		}
	}
}

func TestAHaltKeepsTheCommandsBeforeIt(t *testing.T) {
	m, other := startBank(t), startBank(t)
	add := call(t, m, "add", `{"key": "a", "amount": 1}`)
	apply(t, other, add)
	err := m.Apply(0, [][]byte{add.Append(nil), {0x7f}, add.Append(nil)}, nil)
	if halt, ok := errors.AsType[*Halt](err); !ok || halt.Index != 2 || observe(m) != observe(other) {
		t.Errorf("got %v at\n%+v\nwant a halt before index 2 at\n%+v", err, observe(m), observe(other))
	}
}

func TestAnEmptyBatchChangesNothing(t *testing.T) {
	m := startBank(t)
	before := observe(m)
	if err := m.Apply(1e9, nil, nil); err != nil || observe(m) != before {
		t.Errorf("got %v at %+v, want %+v", err, observe(m), before)
	}
}

func TestRestoreHaltsOnRulesThatThisHostCannotRun(t *testing.T) {
	m := startBank(t)
	apply(t, m, call(t, m, "add", `{"key": "a"}`))
	upgrade(t, m, variant(t, "tenths"))
	upgrade(t, m, variant(t, "fixed"))
	saved := save(t, m.Snapshot())
	for i, v := range m.Catalog().Versions {
		restored, err := Restore(bytes.NewReader(saved), Options{Loader: &loader{map[protocol.Hash]bool{v.Module: true}}})
		if i == 0 && err == nil {
			restored.Close() // it is neither the converter nor active
		} else if halt, ok := errors.AsType[*Halt](err); !ok || halt.Index != v.First-1 {
			t.Errorf("without version %d, Restore = %v", v.Number, err)
		}
	}
}

func TestInstancesAreClosedOnceIdle(t *testing.T) {
	m := startBank(t)
	apply(t, m, call(t, m, "spread", `{"key": "k", "amount": 2}`))
	upgrade(t, m, variant(t, "tenths"))
	open := func() [2]bool {
		return [2]bool{m.workers[0].rules.instance != nil, m.workers[0].converter.instance != nil}
	}
	got := [][2]bool{open()}
	apply(t, m, call(t, m, "get", `{"key": "k0"}`))
	got = append(got, open())
	upgrade(t, m, variant(t, "fixed"))
	got = append(got, open())
	apply(t, m, command.Command{Body: command.Sweep{}})
	got = append(got, open())
	if want := [][2]bool{{false, false}, {true, true}, {false, true}, {false, false}}; !slices.Equal(got, want) {
		t.Errorf("the rules and the converter were open like %v, want %v", got, want)
	}
}

func TestHundredsOfVersionsShareTheirModules(t *testing.T) {
	m := startBank(t)
	upgrade(t, m, variant(t, "fee"))
	before := len(save(t, m.Snapshot()))
	for i := range 500 {
		v := m.Catalog().Versions[i]
		apply(t, m,
			command.Command{Body: command.Stage{Module: v.Module, Size: v.Size}},
			command.Command{Body: command.Ready{Module: v.Module, Voter: 1}},
			command.Command{Body: command.Activate{Module: v.Module, Replaces: v.Number + 1}})
	}
	if each := (len(save(t, m.Snapshot())) - before) / 500; each > 100 {
		t.Errorf("each version adds %d bytes to a snapshot", each)
	}
}

func TestOnlyTheFirstStuckKeysAreListed(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Module: variant(t, "whole"), Limits: settings.Limits{RecordBytes: 10}}, Options{})
	defer m.Close()
	const n = lifecycle.MaxStuckKeys + 5
	for i := range n {
		apply(t, m, call(t, m, "set", `{"key": "%d", "note": "too long"}`, i))
	}
	upgrade(t, m, variant(t, "tenths"))
	for !m.Catalog().Migration.Swept() {
		apply(t, m, command.Command{Body: command.Sweep{}})
	}
	if g := m.Catalog().Migration; g.Stuck != n || len(g.StuckKeys) != lifecycle.MaxStuckKeys {
		t.Errorf("%d records are stuck, and %d are listed", g.Stuck, len(g.StuckKeys))
	}
}

// Looking for old records among converted ones is work too, and a step bounds it.
func TestAStepPassesOverOnlySoManyRecords(t *testing.T) {
	m := startBank(t)
	apply(t, m, call(t, m, "spread", `{"key": "old", "amount": 2}`))
	upgrade(t, m, variant(t, "tenths"))
	for i := range 20 {
		apply(t, m, call(t, m, "spread", `{"key": "new%d-", "amount": 50}`, i))
	}
	steps := 0
	for ; m.Catalog().Migration != nil; steps++ {
		apply(t, m, command.Command{Body: command.Sweep{Records: 1}})
	}
	if steps <= 2 || steps > 2+1000/looksPerRecord {
		t.Errorf("finding 2 records among 1,000 took %d steps", steps)
	}
}

func TestTheCatalogChangesOnlyWithWhatItDescribes(t *testing.T) {
	m := startBank(t)
	apply(t, m, call(t, m, "spread", `{"key": "k", "amount": 5}`))
	upgrade(t, m, variant(t, "tenths"))
	catalog := m.Catalog()
	described := describe(catalog)
	if apply(t, m, call(t, m, "get", `{"key": "k0"}`), command.Command{Body: command.Ping{}}); m.Catalog() != catalog {
		t.Error("a call changed the catalog")
	}
	apply(t, m, command.Command{Body: command.Sweep{Records: 1}}, command.Command{Body: command.Sweep{}})
	if upgrade(t, m, variant(t, "fixed")); describe(catalog) != described {
		t.Errorf("a catalog changed from\n%s\nto\n%s", described, describe(catalog))
	}
}

func TestASnapshotFindsDamage(t *testing.T) {
	for name, damage := range map[string]func(*Machine) []string{
		"a record": func(m *Machine) []string {
			r, _ := m.table.Get([]byte("a"))
			r.Value[0] ^= 1
			return []string{"a"}
		},
		"a module": func(m *Machine) []string {
			m.Catalog().ModuleWithHash(m.Catalog().Active().Module)[100] ^= 1
			return nil
		},
	} {
		m := startBank(t)
		apply(t, m, call(t, m, "add", `{"key": "a", "amount": 1}`))
		keys := damage(m)
		s := m.Snapshot()
		_, err := s.WriteTo(io.Discard)
		if d, ok := errors.AsType[*Damage](err); !ok || !slices.Equal(d.Keys, keys) {
			t.Errorf("with damage to %s, WriteTo = %v", name, err)
		}
		s.Close()
	}
}

func TestCallsDoNotAllocate(t *testing.T) {
	m := startBank(t)
	c := call(t, m, "add", `{"key": "a", "amount": 1}`)
	c.ID[0], c.Deadline = 1, 60e9
	batch := [][]byte{c.Append(nil)}
	n := 0
	each := testing.AllocsPerRun(2000, func() {
		n++
		batch[0][2], batch[0][3] = byte(n), byte(n>>8)
		_ = m.Apply(0, batch, nil)
		m.Settle(m.Index())
	})
	// The interpreter, which the short tests use, has allocations of its own.
	if each > 0 && !testing.Short() || m.Usage().Receipts != uint64(n) {
		t.Errorf("%d calls kept %d receipts, with %v allocations each", n, m.Usage().Receipts, each)
	}
}

var everyKind = []command.Command{
	{ID: command.ID{1}, Deadline: 1_800_000_000_123e6, Body: command.Call{Method: "add", Args: []byte{1, 2}}},
	{Body: command.Ping{}},
	{Body: command.Stage{Module: protocol.Hash{2}, Size: 1 << 20, Offset: protocol.ChunkSize, Chunk: []byte("chunk")}},
	{Body: command.Ready{Module: protocol.Hash{3}, Voter: 7, Refusal: "too old", Incapable: true}},
	{ID: command.ID{4}, By: "dana", Body: command.Activate{Module: protocol.Hash{5}, Replaces: 300, Repair: true, Rehearsal: "passed", Probation: protocol.UsualTerms, At: 1_900_000_000e9}},
	{By: "dana", Body: command.Rollback{Replaces: 300}},
	{Body: command.Cancel{}},
	{Body: command.Pause{}},
	{Body: command.Resume{}},
	{ID: command.ID{1}, Deadline: 5e9, Life: 300e9, Body: command.Ping{}},
	{ID: command.ID{1}, Deadline: 1_800_000_005e9, Life: 300e9, Grace: true, Body: command.Ping{}},
	{ID: command.ID{1}, Deadline: 5e9, Sequence: 300, Body: command.Call{Method: "add"}},
	{Body: command.SetCeiling{Ceiling: settings.Ceiling{Quotas: settings.Quotas{Records: 4, Receipts: 3, LongReceipts: 2}, NewRecords: 1}}},
	{Body: command.SetPatience{Patience: 300e9}},
	{Body: command.SetRelays{Relays: []string{"web", "shop:topup"}}},
	{Body: command.SetQuotas{Quotas: settings.Quotas{Records: 1 << 34, LongReceipts: 5}}},
	{Body: command.Sweep{Records: 500}},
	{ID: command.ID{1}, By: "shop", Body: command.Call{Method: "add", Args: []byte{1, 2}}},
	{By: "dana", Body: command.Revoke{Name: "shop"}},
	{Body: command.Wake{Key: []byte("a")}},
	{By: "dana", Body: command.Job{JobID: "outage-7", Name: "goodwill", Args: []byte{1, 2}}},
	{Body: command.Activate{Module: protocol.Hash{5}, Replaces: 1, KeepOld: true}},
	{Body: command.DropTable{Name: "record@1"}},
	{Body: command.PauseTimers{}},
	{Body: command.ResumeTimers{}},
	{By: "billing", Body: command.NoteOutlet{Outlet: settings.Outlet{Kind: settings.Topic, Place: "charges", Note: "{}"}}},
	{By: "operator", Body: command.Trust{Name: "shop"}},
	{By: "operator", Body: command.Distrust{Name: "shop"}},
}

func TestCommandsRoundTrip(t *testing.T) {
	for _, want := range everyKind {
		var got command.Command
		if err := got.Parse(want.Append(nil)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("got %+v, %v; want %+v", got, err, want)
		}
	}
}
