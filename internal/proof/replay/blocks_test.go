package replay

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/recent"
	"example.com/rulebook/internal/replica/wire"
)

// Whole batches on many workers, with rewinds and open snapshots, must come to what one command at a time did:
// each receipt and reply, the state after each batch, the feed, and the records that a rehearsal would start from.
func TestBlocksComeToWhatOneCommandAtATimeDoes(t *testing.T) {
	for seed := range medleyCount() {
		y := composeMedley(t, seed)
		for _, workers := range []int{1 + int(seed%3), 4, 13} {
			t.Run(fmt.Sprintf("seed=%d/workers=%d", seed, workers), func(t *testing.T) {
				p := performMedley(t, y, seed, workers, patient)
				if p.rehearsable == 0 {
					t.Error("the scene has no calls")
				}
				t.Logf("%d of %d commands had a turn", p.m.Turns(), p.commands)
				if turns := int(p.m.Turns()); workers > 1 && (turns > p.commands/3 || turns < p.commands/50) {
					t.Error("so one way of deciding them was hardly tested")
				}
			})
		}
		t.Run(fmt.Sprintf("seed=%d/impatient", seed), func(t *testing.T) { performMedley(t, y, seed, 5, impatient) })
	}
}

var storms = flag.Uint64("storms", 10, "how many histories TestBlocksWeatherStorms tries")

// The same, where quotas fill, and probations and migrations end, in the midst of most blocks.
func TestBlocksWeatherStorms(t *testing.T) {
	met := map[string]int{}
	for seed := range *storms {
		y := &composeStorm(t, seed, release.Highest).medley
		maps.Copy(met, y.met)
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { performMedley(t, y, seed, 2+int(seed*5%16), []int{patient, 0, impatient}[seed%3]) })
		t.Run(fmt.Sprintf("seed=%d/alone", seed), func(t *testing.T) { performMedley(t, y, seed, 1, patient) })
	}
	for _, what := range []any{
		protocol.KeyCollides, protocol.StateFull, protocol.ReceiptsFull, protocol.RecordStuck, protocol.ByProbation, protocol.BySchedule, protocol.ProbationPassed,
	} {
		if met[fmt.Sprint(what)] == 0 {
			t.Errorf("no storm met %q", what)
		}
	}
}

// An impatient machine takes over from any worker that it would have to wait for, and commits while those are still at work.
const patient, impatient = -1, 1

func performMedley(t *testing.T, y *medley, seed uint64, workers, patience int) *performance {
	options := machine.Options{Loader: compiler, Workers: workers, Grain: 1, Patience: patience, PartitionBits: workers % 7, RecallBytes: medleyRecall, TraceSteps: 500}
	p := &performance{Rand: rand.New(rand.NewPCG(seed, uint64(workers))), medley: y, t: t, window: recent.New(64 << 20), past: past.Memory{Size: 64 << 10}}
	p.m = must(machine.New(y.genesis, options))(t)
	defer p.m.Close()
	defer p.window.Close()
	p.perform()
	return p
}

type performance struct {
	*rand.Rand
	*medley
	t      *testing.T
	m      *machine.Machine
	window *recent.Window
	past   past.Memory

	next, settled int // batches
	commands      int // that it has applied, the rewound ones too
	rehearsable   int // calls in its scene
}

func (p *performance) perform() {
	p.window.Load(recent.Place{Batch: 1}, recent.Place{})
	p.past.Forget(p.m)
	snapshot := p.m.Snapshot()
	var scene *past.Scene
	for p.next < len(p.batches) && !p.t.Failed() {
		switch p.IntN(10) {
		case 0:
			p.rewind(max(p.next-p.IntN(5), p.settled))
		case 1:
			p.stray()
		case 2, 3, 4:
			p.settled += p.IntN(p.next - p.settled + 1)
			p.m.Settle(p.indexAfter(p.settled))
		case 5:
			must(snapshot.WriteTo(io.Discard))(p.t) // which hashes all that is stored afresh
			snapshot.Close()
			snapshot = p.m.Snapshot()
		default:
			p.advance(min(1+p.IntN(6), len(p.batches)-p.next))
		}
		if scene == nil && p.next >= len(p.batches)-8 {
			scene = p.past.Scene(p.m, command.ID{})
			defer scene.Close()
		}
	}
	snapshot.Close()
	if !p.t.Failed() {
		p.checkFeed()
		p.checkScene(scene)
	}
}

func (p *performance) indexAfter(batches int) uint64 {
	if batches == 0 {
		return 0
	}
	return p.batches[batches-1].after.index
}

func (p *performance) rewind(batches int) {
	released := anyOf(p.Rand, 0, p.indexAfter(p.next)) // as when a replica rebuilds its state
	p.next = batches
	p.m.Rewind(p.indexAfter(batches))
	p.past.Rewind(p.m)
	p.window.Rewind(p.m.Index(), released)
	if batches > 0 {
		p.expect(&p.batches[batches-1])
	}
}

// stray applies a batch from elsewhere in the history, and rewinds it.
func (p *performance) stray() {
	commands := anyOf(p.Rand, p.batches...).commands
	check(p.t, p.m.Apply(p.m.Time()+p.Int64N(3e9), commands, nil))
	p.commands += len(commands)
	p.rewind(p.next)
}

func (p *performance) expect(want *passage) {
	if got := standingOf(p.m); got != want.after {
		p.t.Errorf("the machine is at\n%+v\nand should be at\n%+v", got, want.after)
	}
}

// advance applies some batches at once. Every other parcel of each is this replica's own.
func (p *performance) advance(batches int) {
	var job []machine.Batch
	for i := range batches {
		want := &p.batches[p.next+i]
		var logged wire.Batch
		for first, n := 0, len(want.commands); first < n; first = logged.Parcels[len(logged.Parcels)-1].End {
			logged.Parcels = append(logged.Parcels, wire.Span{Boot: p.Uint64N(2), Number: uint64(first), First: first, End: min(first+1+p.IntN(150), n)})
		}
		results := apply.NewResults(&logged, func(boot uint64) bool { return boot == 0 }, p.window, new(replyRoom))
		job = append(job, machine.Batch{Time: want.time, Commands: want.commands, Listener: &audience{Results: results}, Done: func() {
			p.past.Note(p.m, want.commands)
			p.expect(want)
		}})
		p.commands += len(want.commands)
	}
	check(p.t, p.m.ApplyAll(job))
	p.window.Publish(p.m.Index())
	for _, b := range job {
		b.Listener.(*audience).check(p.t, &p.batches[p.next])
		p.next++
	}
	if steps := p.m.Trace(p.m.Index(), p.m.Index()); len(steps) != 1 || steps[0].Chain != p.m.Chain() {
		p.t.Errorf("the trace ends with %v", steps)
	}
}

// Replies of over smallReply bytes are kept only while a batch has room for them.
const smallReply, replyRoom = 512, 41_000

// An audience notes what a replica's listener hears.
type audience struct {
	*apply.Results
	answers, told []string
	replyBytes    []int
}

func (a *audience) Hear(run *machine.Run) {
	a.Results.Hear(run)
	for i := range run.Len() {
		a.answers, a.told = append(a.answers, answerText(run.Receipt(i), run.Answer(i))), append(a.told, receiptText(run.Answer(i)))
		a.replyBytes = append(a.replyBytes, len(run.Answer(i).Reply))
	}
}

func (a *audience) check(t *testing.T, want *passage) {
	expectLines(t, "answer", a.answers, want.answers)
	room := replyRoom
	for _, parcel := range a.Parcels {
		for i := range parcel.Receipts {
			want, size := a.told[int(parcel.Number)+i], a.replyBytes[int(parcel.Number)+i]
			if size > max(smallReply, room) {
				want = receiptText(new(machine.Receipt))
			} else if size > smallReply {
				room -= size
			}
			if got := receiptText(&parcel.Receipts[i]); got != want {
				t.Fatalf("a parcel has the answer %s, and not %s", got, want)
			}
		}
	}
}

func expectLines(t *testing.T, what string, got, want []string) {
	for i := range min(len(got), len(want)) {
		if got[i] != want[i] {
			t.Fatalf("%s %d is\n%q\nand should be\n%q", what, i, got[i], want[i])
		}
	}
	if len(got) != len(want) {
		t.Fatalf("there are %d %ss, and should be %d", len(got), what, len(want))
	}
}

func (p *performance) checkFeed() {
	var writes []string
	for c := (recent.Cursor{Window: p.window}); c.After < p.m.Index(); {
		check(p.t, c.Read(p.m.Index(), p.m.Catalog(), func(w *feed.Write) bool {
			writes = append(writes, writeText(w))
			return true
		}))
	}
	expectLines(p.t, "write", writes, p.writes)
}

// checkScene checks a scene that later batches must have left alone.
func (p *performance) checkScene(scene *past.Scene) {
	then := must(machine.New(p.genesis, machine.Options{Loader: compiler}))(p.t)
	defer then.Close()
	for _, b := range p.batches[:1+slices.IndexFunc(p.batches, func(b passage) bool { return b.after.index == scene.Since })] {
		check(p.t, then.Apply(b.time, b.commands, nil))
	}
	stretch := scene.After(scene.Since)
	p.rehearsable = len(stretch.Calls)
	for n := range medleyKeys {
		key := []byte(medleyKey(n))
		got, found := stretch.Get(key)
		want, layout, existed := then.Peek(key)
		if then.Catalog().Migration != nil && existed && got.Layout == layout+1 { // A scene does not take back what the sweep converted.
			n, _ := binary.Uvarint(want)
			want = binary.AppendUvarint(nil, uint64(uint32(n)*37))
		}
		if found != existed || !bytes.Equal(got.Value, want) {
			p.t.Fatalf("the scene starts with %q = %v, and should with %v", key, got.Value, want)
		}
	}
}
