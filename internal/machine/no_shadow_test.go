package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

// These are the cases in which level 5's shadow goes wrong, at the levels that have none.

// Every version would fail these charges, if it had that invoice.
func TestAnOldFlawThatATimerCopiesFromANewRowRollsNothingBack(t *testing.T) {
	p := startPlansAt(t, release.Highest)
	send := func(method string, times int) {
		c := call(t, p.Machine, method, `{"key": "a", "parts": 1}`)
		c.By = "mallory"
		for range times {
			receiptOf(t, p.Machine, c)
		}
	}
	send("charge", 3000)
	p.upgrade("c", "rises")
	send("choose", 1)
	send("order", 1)
	if err := p.Apply(p.Time()+2*second, encodeAll([]command.Command{{Body: command.Wake{Key: []byte("a")}}}), nil); err != nil {
		t.Fatal(err)
	}
	send("charge", 101)
	if v := p.Catalog().Active(); v.Number != 2 || !v.Probation.Inconclusive || p.tally.Failures != 101 {
		t.Errorf("after %+v, the active version is %+v", p.tally, v)
	}
}

// firstLoads counts how often the machine asks for version 1, as it must for each batch that runs those rules.
type firstLoads struct {
	lifecycle.Loader
	module protocol.Hash
	count  int
}

func (l *firstLoads) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	l.count += int(codec.Flag(h == l.module))
	return l.Loader.Load(h, wasm)
}

func (p plans) countFirstLoads() *firstLoads {
	l := &firstLoads{Loader: p.options.Loader, module: p.Catalog().Versions[0].Module}
	p.options.Loader = l
	return l
}

func TestNoCallPaysForManyFailuresThatTheShadowHasDeferred(t *testing.T) {
	p := startPlansAt(t, release.Highest)
	p.choose("a", 2)
	p.upgrade("m")
	loads := p.countFirstLoads()
	for range 2000 {
		apply(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a", "parts": 1}`))
	}
	receiptOf(t, p.Machine, call(t, p.Machine, "charge", `{"key": "a"}`))
	p.rush(1000, "look", `"plan": 0`)
	if loads.count != 1 || p.shadow.Bytes != 0 {
		t.Errorf("for one failure, the earlier rules were opened %d times, and the shadow has %d bytes", loads.count, p.shadow.Bytes)
	}
}

func TestTheStartOfAJobPaysForNoThousandsThatTheShadowHasDeferred(t *testing.T) {
	p := startPlansAt(t, release.Highest)
	p.upgrade("d")
	loads := p.countFirstLoads()
	p.rush(9000, "choose", `"plan": 1`)
	if p.promote(); loads.count > 0 {
		t.Errorf("the earlier rules were opened %d times", loads.count)
	}
}
