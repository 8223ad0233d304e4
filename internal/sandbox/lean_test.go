package sandbox

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/rulebook/internal/sandbox/meter"
)

func never(func()) (hurry func(bool)) { return func(bool) {} }

// A witness notes all that is asked of a shelf.
type witness struct {
	shelf
	story []string
}

func (w *witness) Get(key []byte) ([]byte, bool, error) {
	w.story = append(w.story, "get "+string(key))
	return w.shelf.Get(key)
}

func (w *witness) Put(key, value []byte) error {
	w.story = append(w.story, fmt.Sprintf("put %s %x", key, value))
	clear(w.records[string(key)]) // What Get returned is valid no longer.
	return w.shelf.Put(key, value)
}

func (w *witness) Delete(key []byte) error {
	w.story = append(w.story, "delete "+string(key))
	return w.shelf.Delete(key)
}

// tally has the unruly rules do some deeds between their steps on records. It returns what happened, and for which deeds the lean form quit.
func tally(t *testing.T, in *Instance, deeds ...string) (story, quits []string) {
	w := &witness{shelf: shelf{records: map[string][]byte{}}}
	for _, deed := range deeds {
		r := newRequest(t, in, "tally", `{"do": %q}`, deed)
		result := must(in.Call(r.method, nil, r.args, noon, w))(t)
		if w.story = append(w.story, describeResult(result)); in.repeating {
			quits = append(quits, deed)
		}
		checkReset(t, in, deed)
	}
	return w.story, quits
}

func TestACallThatQuitsShowsItsRecordsEachStepOnce(t *testing.T) {
	var compile func()
	var hurried []bool
	p := must(Load(unruly(t), Options{Later: func(rest func()) func(bool) {
		compile = rest
		return func(urgently bool) { hurried = append(hurried, urgently) }
	}}))(t)
	defer p.Close()
	in, interpreter := must(p.NewInstance())(t), p.whole.form.Load()

	if _, quits := tally(t, in, "remember", "range", "nan", "spin", "panic"); !slices.Equal(quits, []string{"panic"}) || p.NeedsWhole() {
		t.Errorf("the lean form quit for %q, and the rules need the whole one: %v", quits, p.NeedsWhole())
	}
	deeds := slices.AppendSeq([]string{"grow", "nan", "climb", "rescue", "range", "relay", "churn", "meddle"}, maps.Keys(misdeeds))
	want, _ := tally(t, startInstance(t, unruly(t), Options{Interpreter: true}), deeds...)
	if got, quits := tally(t, in, deeds...); !slices.Equal(got, want) || !p.NeedsWhole() || in.whole.form != interpreter {
		t.Errorf("before the whole form is compiled, it quit for %q\n got %q\nwant %q", quits, got, want)
	}
	r := newRequest(t, in, "act", `{"do": "rescue"}`)
	for range manyQuits {
		must(in.Call(r.method, nil, r.args, noon, nil))(t)
	}
	if compile(); !slices.Equal(hurried, []bool{false, true}) {
		t.Errorf("the compiler was hurried so urgently: %v", hurried)
	}
	if got, quits := tally(t, in, deeds...); !slices.Equal(got, want) || in.whole.form == interpreter {
		t.Errorf("once it is compiled, it quit for %q\n got %q\nwant %q", quits, got, want)
	}
}

// The guest's own writes have the arena around them reset. Most of a long list lies beyond that.
func TestWhatOnlyTheCodecWroteIsReset(t *testing.T) {
	in := startInstance(t, unruly(t), Options{})
	record := in.program.description.Record
	wire := must(record.Marshal(nil, struct{ Numbers []uint64 }{slices.Repeat([]uint64{7}, 1000)}))(t)
	records := &shelf{records: map[string][]byte{"tally": must(record.Stored(wire))(t)}}
	for deed, quits := range map[string]bool{"nan": false, "rescue": true} {
		r := newRequest(t, in, "tally", `{"do": %q}`, deed)
		if result := must(in.Call(r.method, nil, r.args, noon, records))(t); result.Outcome != OK || in.repeating != quits {
			t.Fatalf("%s ended as %v, and the lean form quit: %v", deed, result.Outcome, in.repeating)
		}
		checkReset(t, in, deed)
	}
}

func TestTheWholeFormIsReplacedUnderRunningCalls(t *testing.T) {
	var compiling, calling sync.WaitGroup
	var compiled atomic.Bool
	p := must(Load(unruly(t), Options{Later: func(compile func()) func(bool) {
		return func(bool) {
			compiling.Go(func() {
				compile()
				compiled.Store(true)
			})
		}
	}}))(t)
	defer p.Close()
	interpreted := startInstance(t, unruly(t), Options{Interpreter: true})
	r, want := newRequest(t, interpreted, "act", `{"do": "grow"}`), describeResult(act(t, interpreted, "grow"))
	for range 2 {
		in := must(p.NewInstance())(t)
		calling.Go(func() {
			for last := false; !last; {
				last = compiled.Load()
				if result, err := in.Call(r.method, nil, r.args, noon, &shelf{}); err != nil || describeResult(result) != want {
					t.Errorf("got %s, %v, want %s", describeResult(result), err, want)
					return
				}
			}
		})
	}
	calling.Wait()
	compiling.Wait()
}

func TestLanternaNeverLeavesItsLeanForm(t *testing.T) {
	p := must(Load(lanternaV3(t), Options{Later: never}))(t)
	defer p.Close()
	in := must(p.NewInstance())(t)
	s := provision(t, startInstance(t, lanternaV1(t), Options{Interpreter: true}))
	for key, old := range s.records {
		s.records[key] = slices.Clone(must(in.Convert([]byte(key), old, noon))(t).Reply)
		must(in.AddShares(make([]int64, len(p.description.Totals)), 0, s.records[key]))(t)
	}
	for n, r := range traffic(t, in, 500) {
		if result := must(in.Call(r.method, nil, r.args, noon+int64(n)*60e9, s))(t); result.Outcome == Failed {
			t.Fatal(describeResult(result))
		}
	}
	if in.whole != nil {
		t.Error("a call quit")
	}
}

func TestMostOfTheStandardLibraryStaysLean(t *testing.T) {
	wasm := buildOnce("testdata/library")(t)
	p := must(Load(wasm, Options{Later: never}))(t)
	defer p.Close()
	in, interpreted := must(p.NewInstance())(t), startInstance(t, wasm, Options{Interpreter: true})
	quitters := []string{"errors", "named"} // Each makes an itab while it runs.
	for _, use := range []string{"big", "errors", "float", "fmt", "hash", "json", "maps", "named", "regexp", "sort", "time"} {
		for n := 7; n < 1e11; n *= 13 {
			r := newRequest(t, in, "use", `{"text": %q, "n": %d}`, use, n)
			got, want := must(in.Call(r.method, nil, r.args, noon, nil))(t), must(interpreted.Call(r.method, nil, r.args, noon, nil))(t)
			if got.Outcome != OK || describeResult(got) != describeResult(want) || in.repeating != slices.Contains(quitters, use) {
				t.Errorf("%s of %d gave %s, want %s; it quit: %v", use, n, describeResult(got), describeResult(want), in.repeating)
				break
			}
		}
	}
}

// Every call of such rules may quit, from the first, and callers would wait for the interpreter.
func TestRulesThatAssertInterfacesAreCompiledWholeAtOnce(t *testing.T) {
	for folder, want := range map[string]bool{"testdata/library": false, "../../examples/lanterna/v2": true} {
		var later bool
		p := must(Load(buildOnce(folder)(t), Options{Later: func(compile func()) func(bool) {
			later = true
			return never(compile)
		}}))(t)
		if later != want || p.whole.settled == want || p.lean == nil {
			t.Errorf("%s: left for later %v, compiled whole %v, has a lean form %v", folder, later, p.whole.settled, p.lean != nil)
		}
		p.Close()
	}
}

func TestAProgramMayBeClosedWhileItsOtherFormsAreCompiled(t *testing.T) {
	var compiling sync.WaitGroup
	p := must(Load(unruly(t), Options{
		Later: func(compile func()) func(bool) {
			compiling.Go(compile)
			return never(compile)
		},
		Beside: func(compile func()) error {
			compiling.Go(compile)
			return errClosed
		},
	}))(t)
	if _, err := p.At(3); err != errClosed {
		t.Errorf("the wait for the twin ended with %v", err)
	}
	p.Close()
	compiling.Wait()
	if _, err := p.twin.program.NewInstance(); err == nil {
		t.Error("the twin is still open")
	}
	p.lean = nil
	if _, err := p.NewInstance(); err == nil {
		t.Error("the whole form is still open")
	}
}

func TestACompilationThatFailsLaterIsReportedAndCanBeRepeated(t *testing.T) {
	var compile func()
	var setbacks int
	p := must(Load(unruly(t), Options{Setback: func(error) { setbacks++ }, Later: func(rest func()) func(bool) {
		compile = rest
		return func(bool) {}
	}}))(t)
	defer p.Close()
	interpreter, sound := p.whole.form.Load(), *p.module
	*p.module = meter.Module{}
	compile()
	*p.module = sound
	if compile(); setbacks != 1 || p.whole.form.Load() == interpreter {
		t.Errorf("it reported %d failures, and is still interpreted: %v", setbacks, p.whole.form.Load() == interpreter)
	}
}
