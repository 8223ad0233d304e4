package sandbox_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/sandbox/meter"
)

var (
	partsModule      = sync.OnceValues(func() ([]byte, error) { return build.Module(context.Background(), "testdata/parts") })
	compiledParts    = rulesProgram("testdata/parts", sandbox.Options{})
	interpretedParts = rulesProgram("testdata/parts", sandbox.Options{Interpreter: true})
)

// The tables of testdata/parts.
const linesTable, extraTable = 1, 2

// oneEntry is the entry of every key.
type oneEntry struct {
	rows   [3][]byte
	kept   []byte
	due    int64
	events []string
	err    error // for every write of a row
}

func (e *oneEntry) Get(key []byte) ([]byte, bool, error) { return e.Row(key, 0) }
func (e *oneEntry) Put(key, value []byte) error          { return e.PutRow(key, 0, value) }
func (e *oneEntry) Delete(key []byte) error              { return e.DeleteRow(key, 0) }

func (e *oneEntry) Row(_ []byte, table int) ([]byte, bool, error) {
	return e.rows[table], e.rows[table] != nil, nil
}

func (e *oneEntry) PutRow(_ []byte, table int, value []byte) error {
	e.rows[table] = append(e.rows[table][:0], value...)
	return e.err
}

func (e *oneEntry) DeleteRow(_ []byte, table int) error {
	e.rows[table] = nil
	return e.err
}

func (e *oneEntry) KeptRow([]byte, int) ([]byte, bool, error) { return e.kept, e.kept != nil, nil }
func (e *oneEntry) Due([]byte, int) (int64, error)            { return e.due, nil }

func (e *oneEntry) SetTimer(_ []byte, _ int, at int64) error {
	e.due = at
	return nil
}

func (e *oneEntry) Emit(key []byte, _ int, value []byte) error {
	e.events = append(e.events, fmt.Sprintf("%s %q", key, value))
	return nil
}

// order calls a method of testdata/parts on the key "k", at the time 1000.
func (c *caller) order(e *oneEntry, method, what string, n int64) (sandbox.Result, string) {
	c.Helper()
	i, _ := c.Method(method)
	result := must(c.Call(i, nil, c.orderOf(what, n), 1000, e))(c.TB)
	return result, c.json(c.Methods[i].Reply, result.Reply)
}

func (c *caller) orderOf(what string, n int64) []byte {
	return c.wire(c.Jobs[0].Args, fmt.Sprintf(`{"key": "k", "what": %q, "n": %d}`, what, n))
}

func TestPartsAreDescribed(t *testing.T) {
	p := must(interpretedParts())(t)
	const want = "[{record 2 {n int64} {n int64}  true} {lines 2 {rows []{n int64}} {rows []{s string}} record true} " +
		"{extra 2 {n int64} {key string, what string, n int64}  true}] [record@1] [{tick record}] " +
		"[{do Does it. extra {key string, what string, n int64}}] [{said {s string}}] [{rates {n int64}}]"
	d := p.Description()
	if got := fmt.Sprint(d.Tables, d.Formers, d.Timers, d.Jobs, d.Events, d.Sheets); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestOnlyRulesWithPartsNeedLevel4(t *testing.T) {
	if plain := must(interpretedAccounts())(t); plain.HostLevel() != 1 || plain.Flaw(3) != nil {
		t.Errorf("rules without parts have host level %d, and the flaw %v", plain.HostLevel(), plain.Flaw(3))
	}
	p := must(interpretedParts())(t)
	if p.HostLevel() != 2 || p.Flaw(4) != nil {
		t.Errorf("host level %d, and the flaw %v", p.HostLevel(), p.Flaw(4))
	}
	refusedWith(t, p.Flaw(3), "run `rulebook level --raise 4`")

	unmarked := bytes.Clone(must(partsModule())(t))
	if err := meter.RenameExport(unmarked, "rulebook_level_2", "rulebook_level_1"); err != nil {
		t.Fatal(err)
	}
	_, err := sandbox.Load(unmarked, sandbox.Options{Interpreter: true})
	refusedWith(t, err, "so it must export rulebook_level_2: build it with `rulebook build`")
}

func refusedWith(t *testing.T, err error, want string) {
	t.Helper()
	if refusal, ok := errors.AsType[*sandbox.Refusal](err); !ok || !strings.Contains(refusal.Reason, want) {
		t.Errorf("got %v, want a refusal with %q", err, want)
	}
}

// The lean form quits halfway through one of these calls, and the entry must still see each request once.
func TestBothEnginesUseAnEntryAlike(t *testing.T) {
	var fuels [2][]int64
	for i, load := range []func() (*sandbox.Program, error){compiledParts, interpretedParts} {
		c := newCaller(t, load)
		e := &oneEntry{kept: c.stored(c.Formers[0].Row, c.wire(c.Record, `{"n": 9}`))}
		for _, step := range []struct {
			what string
			n    int64
			want string
		}{
			{"add", 1, `{"record":1,"extra":2,"kept":9,"due":1001,"lines":[{"n":1}]}`},
			{"add around a goroutine", 2, `{"record":5,"extra":10,"kept":9,"due":1005,"lines":[{"n":1},{"n":2},{"n":2}]}`},
			{"add", 3, `{"record":8,"extra":16,"kept":9,"due":1008,"lines":[{"n":2},{"n":2},{"n":3}]}`},
			{"clear", 0, `{"record":0,"extra":0,"kept":9,"due":0,"lines":[]}`},
			{"set", -5, `{"record":0,"extra":0,"kept":9,"due":1001,"lines":[]}`},
		} {
			result, got := c.order(e, "do", step.what, step.n)
			if fuels[i] = append(fuels[i], result.Fuel); got != step.want {
				t.Errorf("%s: got %s %s, want %s", step.what, got, result.Printed, step.want)
			}
		}
		if want := slices.Repeat([]string{`k "\n\x01k"`}, 4); !slices.Equal(e.events, want) || len(slices.Concat(e.rows[:]...)) > 0 {
			t.Errorf("the events are %v, and the rows %q", e.events, e.rows)
		}
	}
	if !slices.Equal(fuels[0], fuels[1]) {
		t.Errorf("the fuel differs: %v", fuels)
	}
}

func TestPartsNeedOnlyTheLeanForm(t *testing.T) {
	if testing.Short() {
		t.Skip("it compiles a program of its own")
	}
	load := rulesProgram("testdata/parts", sandbox.Options{})
	p, c, e := must(load())(t), newCaller(t, load), &oneEntry{}
	for _, what := range []string{"price", "clear", "add"} {
		c.order(e, "do", what, 1)
		must(c.RunJob(0, []byte("k"), c.orderOf(what, 1), 1, e))(t)
	}
	must(c.RunTimer(0, []byte("k"), 1, e))(t)
	for table := range c.Tables {
		must(c.ConvertRow(table, []byte("k"), nil, 1, e))(t)
	}
	if p.NeedsWhole() || len(e.events) != 3 {
		t.Errorf("needed the whole form: %v; events: %v", p.NeedsWhole(), e.events)
	}
	if must(c.RunJob(0, []byte("k"), c.orderOf("add around a goroutine", 1), 1, e))(t); !p.NeedsWhole() || len(e.events) != 5 {
		t.Errorf("a step that must begin again did so: %v; events: %v", p.NeedsWhole(), e.events)
	}
}

func TestAStepRunsAtItsOwnTime(t *testing.T) {
	c, key := newCaller(t, compiledParts), []byte("k")
	e := &oneEntry{}
	if must(c.RunTimer(0, key, 50, e))(t); e.due != 1e9+50 || c.record(e.rows[0]) != `{"n":1}` {
		t.Errorf("the timer left %+v", e)
	}
	if must(c.RunJob(0, key, c.orderOf("add", 7e9), 2e9, e))(t); e.due != 9e9 || len(e.events) != 2 {
		t.Errorf("the job left %+v", e)
	}
	if must(c.RunJob(0, key, c.orderOf("set", 1), math.MaxInt64-1, e))(t); e.due != math.MaxInt64 {
		t.Errorf("at the end of time, a timer is set to %d", e.due)
	}
	if _, err := c.RunJob(0, key, []byte{0xff}, 1, e); !errors.Is(err, sandbox.ErrBadArguments) {
		t.Errorf("malformed arguments gave %v", err)
	}
}

func TestSharesAddUpOverTables(t *testing.T) {
	c, sums := newCaller(t, compiledParts), make([]int64, 2)
	add := func(name, row string) sandbox.Result {
		i, _ := c.Table(name)
		return must(c.AddShares(sums, i, c.stored(c.Tables[i].Row, c.wire(c.Tables[i].Row, row))))(t)
	}
	add("record", `{"n": 1}`)
	add("extra", `{"n": 20}`)
	add("lines", `{"rows": [{"n": 400}, {"n": -100}]}`)
	if got := fmt.Sprint(c.Totals, sums); got != "[extra all] [20 321]" {
		t.Errorf("the totals are %s", got)
	}
	if result := add("record", `{"n": 9223372036854775807}`); result.Outcome != sandbox.Failed {
		t.Errorf("an overflow left %v", sums)
	}
	if result := add("lines", `{"rows": [{"n": 9223372036854775807}, {"n": 9223372036854775807}]}`); result.Outcome != sandbox.Failed {
		t.Errorf("an overflow within a list left %v", sums)
	}
}

func TestEachTableHasItsConversion(t *testing.T) {
	c, e := newCaller(t, compiledParts), &oneEntry{}
	for table, row := range map[int][2]string{
		0:          {`{"n": 5}`, `{"n":76}`},
		linesTable: {`{"rows": [{"s": "a"}, {"s": "abc"}]}`, `{"rows":[{"n":1},{"n":3}]}`},
		extraTable: {`{"what": "set", "n": 3000000000}`, `{"n":70}`},
	} {
		types := c.Tables[table]
		result := must(c.ConvertRow(table, []byte("k"), c.stored(types.Previous, c.wire(types.Previous, row[0])), 70, e))(t)
		if got := c.json(types.Row, must(types.Row.Wire(result.Reply))(t)); got != row[1] {
			t.Errorf("%s: got %s %s, want %s", types.Name, got, result.Printed, row[1])
		}
	}
	if e.due != 3e9 {
		t.Errorf("the conversion set the timer to %d", e.due)
	}
}

func TestAMisusedPartFailsInPlainWords(t *testing.T) {
	c := newCaller(t, compiledParts)
	for _, m := range []struct {
		in, what string
		n        int64
		want     string
	}{
		{"do", "unlisted table", 0, `trap: panic: sdk: table "unlisted" is not in Rules.Parts: add it there`},
		{"do", "unlisted event", 0, `trap: panic: sdk: event "said" is not in Rules.Parts`},
		{"do", "idle timer", 0, `trap: panic: sdk: timer "idle" has no function: add its Runs(...) to Rules.Parts`},
		{"do", "other records", 0, "trap: panic: sdk: Records was given the type main.Text, and the rules' records are main.Number"},
		{"do", "former", 0, `trap: panic: sdk: former table "record" can only be read`},
		{"do", "zero", 0, "trap: panic: sdk: a table, list, timer, event or sheet is a zero value"},
		{"do", "emit many", 65, "too_many_events: it emits 65 events of 0 bytes in all, and the limits are 64 and 65536"},
		{"job", "emit much", 65533, "too_many_events: it emits 1 events of 65537 bytes"},
		{"sneak", "add", 1, "not_allowed: a read-only method may not"},
		{"sneak", "clear", 1, "not_allowed: a read-only method may not"},
		{"sneak", "set", 1, "not_allowed: a read-only method may not"},
		{"sneak", "emit many", 1, "not_allowed: a read-only method may not"},
		{"job", "another row", 0, "not_allowed: a timer, a job or a conversion may use only its own key"},
		{"job", "another record", 0, "not_allowed: a timer, a job or a conversion may use only its own key"},
		{"job", "caller", 0, "not_allowed: only a method has a caller"},
	} {
		var result sandbox.Result
		if m.in == "job" {
			result = must(c.RunJob(0, []byte("k"), c.orderOf(m.what, m.n), 1, &oneEntry{}))(t)
		} else {
			result, _ = c.order(&oneEntry{}, m.in, m.what, m.n)
		}
		if got := fmt.Sprintf("%s: %s", result.Reason, result.Printed); result.Outcome != sandbox.Failed || !strings.HasPrefix(got, m.want) {
			t.Errorf("%s in %s: got %.200s, want %s", m.what, m.in, got, m.want)
		}
	}
	for what, n := range map[string]int64{"emit many": 64, "emit much": 65532} {
		if result, _ := c.order(&oneEntry{}, "do", what, n); result.Outcome != sandbox.OK {
			t.Errorf("%s, at the limit: %s", what, result.Printed)
		}
	}
}

func TestEntriesCanBlameTheGuest(t *testing.T) {
	c := newCaller(t, compiledParts)
	result, _ := c.order(&oneEntry{err: &sandbox.Failure{Code: "code", Detail: "detail"}}, "do", "add", 1)
	if result.Outcome != sandbox.Failed || result.Reason != "code" || string(result.Printed) != "detail" {
		t.Errorf("got %+v", result)
	}
}

// BenchmarkGetAndPut compares a record of host level 1 with a row of a table.
func BenchmarkGetAndPut(b *testing.B) {
	const pairs = 100
	for _, what := range []string{"record", "row"} {
		b.Run(what, func(b *testing.B) {
			c, e := newCaller(b, compiledParts), &oneEntry{}
			method, _ := c.Method("repeat")
			args := c.orderOf(what, pairs)
			var result sandbox.Result
			for b.Loop() {
				if result = must(c.Call(method, nil, args, 1, e))(b); result.Outcome != sandbox.OK {
					b.Fatal(result.Reason)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/pairs, "ns/pair")
			b.ReportMetric(float64(result.Fuel)/pairs, "fuel/pair")
		})
	}
}

func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		if err != nil {
			t.Helper()
			t.Fatal(err)
		}
		return value
	}
}
