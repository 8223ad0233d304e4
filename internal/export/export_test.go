package export

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

const began = 1.8e18

// A ledger runs all its commands at one instant. The stories in cmd/rulebook test whole exports, but cannot choose their times.
type ledger struct {
	*machine.Machine
	t *testing.T
}

func rules(t *testing.T, version string) []byte {
	return must(build.Module(t.Context(), "../../cmd/rulebook/testdata/"+version))
}

// newLedger calls the first method of some rules with each of the openings.
func newLedger(t *testing.T, version string, openings ...string) ledger {
	loader := &programs{byHash: map[protocol.Hash]*sandbox.Program{}}
	t.Cleanup(loader.close)
	l := ledger{must(machine.New(machine.Genesis{Voters: 1, Level: int(release.Entries), Time: began, Module: rules(t, version)}, machine.Options{Loader: loader})), t}
	t.Cleanup(l.Close)
	open := l.Catalog().Active().Description.Methods[0]
	for _, args := range openings {
		l.apply(command.Command{Body: command.Call{Method: open.Name, Args: must(open.Args.FromJSON(nil, []byte(args)))}})
	}
	return l
}

func (l ledger) apply(c command.Command) {
	must(0, l.Apply(began, [][]byte{c.Append(nil)}, func(_ int, r *machine.Receipt) {
		if r.Outcome != machine.OK {
			l.t.Errorf("%v got %+v", c.Kind(), r)
		}
	}))
}

func (l ledger) activate(module []byte, when int64) {
	hash := protocol.HashOf(module)
	for at := 0; at < len(module); at += protocol.ChunkSize {
		l.apply(command.Command{Body: command.Stage{Module: hash, Size: uint32(len(module)), Offset: uint32(at), Chunk: module[at:min(at+protocol.ChunkSize, len(module))]}})
	}
	l.apply(command.Command{Body: command.Ready{Module: hash, Voter: 1}})
	l.apply(command.Command{Body: command.Activate{Module: hash, Replaces: 1, At: when}})
}

func (l ledger) export(instant int64) (*Summary, string) {
	var state, text bytes.Buffer
	snapshot := l.Snapshot()
	defer snapshot.Close()
	must(snapshot.WriteTo(&state))
	summary := must(Write(l.t.Context(), &text, &state, instant, ""))
	return summary, text.String()
}

// The second renewal belongs to the scheduled version, and must not be shown at the old price.
func TestAnExportStopsShortOfAScheduleThatHasNotBeenLogged(t *testing.T) {
	l := newLedger(t, "plans/v1", `{"account": "ann", "in": 999}`, `{"account": "bo", "in": 1000}`)
	l.activate(rules(t, "plans/dearer"), began+1e9)
	if s, text := l.export(began + 1e9); s.Steps != 1 || !strings.Contains(text, `{"key":"bo","record":{"balance":100,`) {
		t.Errorf("after %d steps, it has\n%s", s.Steps, text)
	}
}

// The first account pays 10 every second. The second awaits the job, and then one renewal.
func TestAnExportRunsMoreStepsThanOneCommandMay(t *testing.T) {
	const seconds = 10_000
	l := newLedger(t, "plans/v1", `{"account": "hermes", "region": "mercury"}`, `{"account": "ann", "region": "north"}`)
	job := l.Catalog().Active().Description.Jobs[0]
	l.apply(command.Command{Body: command.Job{Name: job.Name, JobID: "1", Args: must(job.Args.FromJSON(nil, []byte(`{"amount": 5}`)))}})

	s, text := l.export(began + seconds*1e9)
	if got, want := fmt.Sprint(s.Records, s.Converted, s.Steps, s.Totals["money"]), fmt.Sprint(4, 0, seconds+3, 107-10*seconds+107+5-10); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
	const want = `{"key":"hermes","record":{"balance":-99900,"bonus":7,"region":"mercury"},"timers":{"renew":{"due":"2027-01-15T10:46:40.000000001Z"}},"provisional":true,"layouts":{"record":1}}`
	if !strings.Contains(text, want) {
		t.Errorf("got\n%s", text)
	}
}

// The conversion fails for member 7. Its timer waits for the repair, while the other's runs.
func TestAStuckEntryIsExportedWholeAndApart(t *testing.T) {
	l := newLedger(t, "dues/cheap", `{"first": 6, "last": 7, "every": 1000}`)
	must(0, l.Apply(began+1, [][]byte{command.Encode(command.Ping{})}, func(int, *machine.Receipt) {}))
	l.activate(rules(t, "dues/jammed"), 0)
	s, text := l.export(began + 2e9)
	const want = `{"key":"7","record":null,"stuck":{"reason":"trap","layout":1,"record":{"paid":1,"gifts":0,"every":1000,"grow":0,"notes":""},` +
		`"tables":{"bills":[{"amount":1}]},"timers":{"bill":{"due":"2027-01-15T08:00:01.000000001Z"}}}}`
	if !strings.Contains(text, want) || fmt.Sprint(s.Records, s.Converted, s.Steps, s.UncountedKeys, s.Rows) != "2 1 3 [7] map[bills:2 record:2]" {
		t.Errorf("got %+v, and\n%s", s, text)
	}
}

func TestAnExportCountsTheRowsOfATableThatTheActiveRulesLack(t *testing.T) {
	const wallet = "../../../internal/rehearsal/testdata/wallet/"
	l := newLedger(t, wallet+"first")
	l.apply(command.Command{Body: command.Call{Method: "fill", Args: []byte("\n\x03ann")}})
	l.activate(rules(t, wallet+"without"), 0)
	if s, text := l.export(began); s.Totals["money"].Int64() != 100+900 {
		t.Errorf("the totals are %v, of\n%s", s.Totals, text)
	}
}

func TestAnEarlierVersionsFailingTotalHidesNoOtherRow(t *testing.T) {
	const wallet = "../../../internal/rehearsal/testdata/wallet/"
	l := newLedger(t, wallet+"uncountable")
	l.apply(command.Command{Body: command.Call{Method: "fill", Args: []byte("\n\x03ann")}})
	l.activate(rules(t, wallet+"without"), 0)
	if s, text := l.export(began); s.Totals["money"].Int64() != 100 || s.Uncounted != 0 {
		t.Errorf("the totals are %v, without %d keys of\n%s", s.Totals, s.Uncounted, text)
	}
}
