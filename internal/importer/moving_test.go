package importer

import (
	"errors"
	"flag"
	"fmt"
	"math/rand"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/quick"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

var schemaSeed = flag.Int64("schema-seed", 1, "chooses the random schemas")

// randomStruct has at least some number of fields, and names them as a line of an export does its own members.
func randomStruct(random *rand.Rand, least, depth int) reflect.Type {
	names := []string{"Key", "Record", "Tables", "Timers", "Layouts", "Provisional", "Stuck", "Due", "Rows"}
	var fields []reflect.StructField
	for _, i := range random.Perm(len(names))[:least+random.Intn(5)] {
		fields = append(fields, reflect.StructField{Name: names[i], Type: randomField(random, depth)})
	}
	return reflect.StructOf(fields)
}

func randomField(random *rand.Rand, depth int) reflect.Type {
	leaves := []any{false, uint8(0), uint32(0), uint64(0), int8(0), int16(0), int64(0), 0.0, "", []byte{}, []string{}, [2]int64{}}
	switch roll := random.Intn(8); {
	case depth < 2 && roll == 0:
		return randomStruct(random, 1, depth+1)
	case depth < 2 && roll == 1:
		return reflect.SliceOf(reflect.StructOf([]reflect.StructField{
			{Name: "At", Type: reflect.TypeFor[int64]()}, {Name: "What", Type: randomField(random, 2)},
		}))
	}
	return reflect.TypeOf(leaves[random.Intn(len(leaves))])
}

// rulesWith builds rules whose records, and then whose tables, have these types.
func rulesWith(t *testing.T, types []reflect.Type) *club {
	var parts string
	for i, row := range types[1:] {
		parts += fmt.Sprintf("sdk.NewTable[%v](\"t%d\", 1),\n", row, i)
	}
	source := fmt.Sprintf(`package main
import "example.com/rulebook/sdk"
type R %v
func get(sdk.View[R], struct{}) (none struct{}, _ error) { return }
func init() {
	sdk.Register(sdk.Rules[R]{Name: "r", Layout: 1, Methods: []sdk.Method[R]{sdk.Read("get", "", get)}, Parts: []sdk.Part{%s}})
}
func main() {}`, types[0], parts)
	folder, root := t.TempDir(), must(filepath.Abs("../.."))
	mod := strings.Replace(string(must(os.ReadFile(root+"/go.mod"))), "module example.com/rulebook", "module r", 1) +
		fmt.Sprintf("require example.com/rulebook v0.0.0\nreplace example.com/rulebook => %q\n", root)
	for name, text := range map[string]string{"main.go": source, "go.mod": mod, "go.sum": string(must(os.ReadFile(root + "/go.sum")))} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	module := must(build.Module(t.Context(), folder))
	return &club{module, must(sandbox.Load(module, sandbox.Options{Level: release.Highest}))}
}

func TestTheExportsOfRandomSchemasComeBackTheSame(t *testing.T) {
	random := rand.New(rand.NewSource(*schemaSeed))
	types := []reflect.Type{randomStruct(random, 1, 0), reflect.TypeFor[struct{}]()}
	for range 14 {
		types = append(types, randomStruct(random, 0, 0))
	}
	rules := rulesWith(t, types)
	m := must(machine.New(machine.Genesis{Voters: 1, Level: release.Highest, Module: rules.module}, machine.Options{Loader: rules}))
	defer m.Close()
	c := m.Catalog()
	const keys = 300
	for key := range keys {
		var e entry.Entry
		for _, id := range random.Perm(len(types))[:1+random.Intn(3)] {
			value, _ := quick.Value(types[id], random)
			if random.Intn(4) == 0 {
				value = reflect.Zero(types[id])
			}
			row := c.Tables[id].Row
			e.PutRow(uint8(id), must(row.Stored(must(row.Marshal(nil, value.Interface())))))
		}
		name := []byte{byte(key), byte(key >> 8)}
		layout, value := e.Encode(c.Stamp, new([]byte))
		if err := m.Import(table.Record{Key: name, Layout: layout, Value: value}); err != nil {
			t.Fatal(err)
		}
	}
	m.EndImport()
	first := result{Machine: m}.exported(t)
	r := rules.take(t, strings.NewReader(first), settings.Limits{}, Options{})
	if r.err != nil || r.Entries != keys {
		t.Fatalf("it got %v, and the rejects %.200q", r.err, r.rejects)
	}
	if r.exported(t) != first {
		t.Error("it came back otherwise")
	}
}

// The club declares renew, and then lapse.
func TestRulesThatWouldRunTiedTimersInAnotherOrderAreRefused(t *testing.T) {
	const (
		renew, lapse = `"renew":{"due":"2030-01-01T00:00:00Z"}`, `"lapse":{"due":"2031-01-01T00:00:00Z"}`
		tied         = `"lapse":{"due":"2030-01-01T00:00:00Z"}`
		layouts      = `,"layouts":{"record":1}`
	)
	for members, advice := range map[string]string{
		`"record":{},"timers":{` + lapse + "," + renew + "}" + layouts: "List lapse before renew",
		`"record":{},"timers":{` + tied + "," + renew + "}":            "List lapse before renew",
		`"record":{},"timer_order":["lapse","gone","renew"]` + layouts: "in this order: lapse, renew",
		`"record":{},"timer_order":["renew","gone","lapse"]` + layouts: "",
		`"record":{},"timers":{` + renew + "," + tied + "}" + layouts:  "",
		`"record":{},"timers":{` + lapse + "," + renew + "}":           "",
		`"balance":0,"timers":{` + tied + "," + renew + "}":            "",
	} {
		r := theClub().take(t, strings.NewReader(`{"key":"a",`+members+"}"), settings.Limits{}, Options{Layouts: map[string]uint32{"record": 1}})
		if advice != "" && (!errors.Is(r.err, ErrTimerOrder) || !strings.Contains(r.err.Error(), advice)) {
			t.Errorf("%s got %v", members, r.err)
		} else if advice == "" && (r.err != nil || r.Entries != 1 || strings.Contains(r.exported(t), `"timers":{"lapse"`)) {
			t.Errorf("%s got %v, and the rejects %q", members, r.err, r.rejects)
		}
	}
}

func TestWhatTheRulesHaveLeftOutIsDiscardedOnlyOnTheOperatorsWord(t *testing.T) {
	const file = `{"key":"a","record":{"balance":5},"tables":{"gone":{}},"layouts":{"record":1,"gone":1}}
{"key":"b","record":{"balance":6},"timers":{"gone":{"due":"2030-01-01T00:00:00Z"}},"layouts":{"record":1}}
{"key":"c","record":null,"tables":{"gone":{}},"layouts":{"gone":1}}`
	r := importText(t, file)
	if len(r.rejects) != 3 || !strings.Contains(r.rejects[0], "--discard gone") || !strings.Contains(r.rejects[1], "--discard timers.gone") {
		t.Errorf("it got %v, and the rejects %q", r.err, r.rejects)
	}
	r = theClub().take(t, strings.NewReader(file), settings.Limits{}, Options{Discard: []string{"gone", "timers.gone"}})
	if r.err != nil || r.rejects != nil || fmt.Sprint(r.Entries, r.Totals, r.OldRows) != "2 map[money:11] map[gone:2 timers.gone:1]" {
		t.Errorf("it got %v, %q and %+v", r.err, r.rejects, r.Summary)
	}
}

func TestEntriesThatTheRulesRejectAreNotHeldAsText(t *testing.T) {
	const rows, nameBytes = 10_000, 2000
	heldAtFirstReject := func(balance int) (held int64) {
		var file strings.Builder
		file.WriteString("key,balance,name\nfirst,-1,\n")
		for i := range rows {
			fmt.Fprintf(&file, "k%d,%d,%s\n", i, balance, strings.Repeat("n", nameBytes))
		}
		rules := theClub()
		m := must(machine.New(machine.Genesis{Voters: 1, Level: release.Highest, Module: rules.module}, machine.Options{Loader: rules}))
		defer m.Close()
		enough := errors.New("enough")
		measure := func(Reject) error {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			held = int64(stats.HeapAlloc)
			return enough
		}
		_, err := Read(t.Context(), m, strings.NewReader(file.String()), Options{Loader: rules, Progress: func(uint64) {}, Reject: measure})
		if err != enough {
			t.Fatal(err)
		}
		return held
	}
	held := []int64{heldAtFirstReject(1), heldAtFirstReject(-1)}
	if slices.Max(held)-held[0] > rows*nameBytes/2 {
		t.Errorf("with one bad row and with all, it held %d bytes", held)
	}
}
