package machine

import (
	goflag "flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

var plots = goflag.Int("plots", 8, "how many random histories TestSettlingNeverAlwaysOrAtRandomChangesNothing tries")

const plotKeys = 24

func plotKey(i int) string { return fmt.Sprint("k", i) }

// A plot is a random history, with what the eager model made of it.
type plot struct {
	*rand.Rand
	model    eager
	scenes   []scene
	standing []string // the variants that rollbacks would bring back, and the active one
	kept     bool
}

// A scene is a line of a script. Two have no answer: "finish" ends the running pass, as an operator
// would wait for it before the next, and "settle" settles every key, since a repair can tell whether that was done.
type scene struct {
	time   int64
	words  words
	answer string
}

func newPlot(seed uint64) *plot {
	p := &plot{Rand: rand.New(rand.NewPCG(seed, 40)), standing: []string{"a11"}}
	p.model = eager{versions: []string{"a11"}, keys: map[string]*eagerKey{}, lines: map[string][]string{}}
	p.say("link anchor amount=1") // so that the state is never empty
	for range 400 {
		if p.IntN(5) == 0 {
			p.model.advance(p.model.now + pick[int64](p, 1, second-p.model.now%second, 2*second, 5*second, 25*second))
		}
		if p.IntN(10) == 0 {
			p.steer()
		} else {
			p.call()
		}
	}
	p.finish()
	for i := range plotKeys {
		p.say("look %s", plotKey(i))
	}
	return p
}

func pick[T any](p *plot, from ...T) T { return from[p.IntN(len(from))] }

func (p *plot) say(format string, args ...any) {
	s := scene{time: p.model.now, words: strings.Fields(fmt.Sprintf(format, args...))}
	if format != "finish" && format != "settle" {
		s.answer = p.model.do(s.words)
	}
	p.scenes = append(p.scenes, s)
}

func (p *plot) call() {
	i := p.IntN(1 + p.IntN(plotKeys)) // some keys are left alone for long
	key, other := plotKey(i), plotKey((i+1+p.IntN(3))%plotKeys)
	soon := func() int64 { return pick(p, 0, -1, 1, p.model.now/second+p.Int64N(12), p.model.now/second/10*10+10) }
	switch p.IntN(12) {
	case 0, 1, 2:
		p.say("open %s amount=%d note=%s tick=%d once=%d", plotKey(p.IntN(plotKeys)), p.IntN(99), pick(p, "", "", "bad", "bad", "loud", "stuck", "leave"), soon(), soon())
	case 3:
		p.say("arm %s tick=%d once=%d", key, soon(), soon())
	case 4:
		p.say("link %s amount=%d", key, p.IntN(4))
	case 5:
		p.say("%s %s", pick(p, "close", "look", "look"), key)
	case 6, 7, 8:
		p.say("pay %s other=%s amount=%d note=%s", key, other, p.IntN(9), pick(p, "", "", "", "decline", "panic"))
	default:
		p.say("look %s", key)
	}
}

// variant returns one with the active layouts, or with those that come next. They are few, since each must be compiled.
func (p *plot) variant(converts bool) string {
	layouts := []string{"11", "21", "22", "33"}
	i := slices.Index(layouts, p.model.active()[1:3])
	if converts {
		i = min(i+1, len(layouts)-1)
	}
	return fmt.Sprintf(pick(p, "a%s", "b%sx", "b%sx", "c%st"), layouts[i])
}

func (p *plot) steer() {
	p.say("look anchor") // which lets a schedule that is due take effect, so that the next command knows what it replaces
	if n := len(p.standing); p.standing[n-1][1:3] != p.model.active()[1:3] {
		p.standing = []string{p.model.active()}
	} else if p.standing[n-1] != p.model.active() {
		p.standing = append(p.standing, p.model.active())
	}
	switch n, scheduled := p.IntN(10), p.model.scheduled; {
	case scheduled != nil && (n > 4 || scheduled[1][1:3] != p.model.active()[1:3]):
	case scheduled != nil || n < 2:
		p.job()
	case n == 2 && len(p.standing) > 1 && !p.model.anyStuck():
		p.standing = p.standing[:len(p.standing)-1]
		p.say("rollback %s", p.standing[len(p.standing)-1])
	case n == 3:
		if back, next := p.model.active(), p.variant(false); next != back {
			p.say("upgrade %s window=100", next)
			p.say("pay anchor note=panic-%s back=%s", next, back)
		}
	case n == 4 && p.kept:
		p.finish()
		p.say("drop record@1")
	default:
		p.upgrade(p.variant(p.IntN(4) == 0))
	}
}

func (p *plot) job() {
	if p.model.scheduled == nil || !p.model.anyStuck() {
		p.finish()
		p.say("job bonus id=%d amount=%d", len(p.scenes), 1+p.IntN(8))
	}
}

func (p *plot) upgrade(next string) {
	options := pick(p, "", fmt.Sprint("at=", p.model.now/second/10*10+10))
	if next[1:3] != p.model.active()[1:3] {
		if p.finish(); p.IntN(3) > 0 {
			options, p.kept = options+" keep-old", p.kept || next[1:3] == "21"
		}
	}
	p.say("upgrade %s %s", next, options)
}

func (p *plot) finish() {
	if p.model.anyStuck() {
		p.say("settle")
		p.say("upgrade a%s repair", p.model.active()[1:3])
		p.say("settle")
		p.standing = slices.Compact(append(p.standing, p.model.active()))
	}
	p.say("finish")
}

// A showing plays a plot on a machine, with some habit of settling in the background.
type showing struct {
	*rand.Rand
	t       *testing.T
	m       *Machine
	now     int64
	batches []Batch
	lines   map[string][]string // by key
	latest  []string            // of the last command
}

func plotGenesis(t testing.TB) Genesis {
	return Genesis{Seed: 7, Voters: 1, Level: release.Highest, Module: stepsModule(t, "a11")}
}

// run applies some lines of a script as one batch, and returns the last one's answer.
func (s *showing) run(lines ...words) (answer string) {
	var commands []command.Command
	for _, w := range lines {
		commands = append(commands, commandsFor(s.t, s.m, w)...)
	}
	batch := Batch{Time: s.now, Commands: encodeAll(commands)}
	s.batches = append(s.batches, batch)
	err := s.m.Apply(batch.Time, batch.Commands, func(i int, r *Receipt) {
		answer = answerText(s.m, methodOf(commands[i]), r)
		s.hear(logLines(s.m.Catalog(), r.Version, s.m.Log()))
	})
	if err != nil {
		s.t.Fatal(err)
	}
	s.m.Settle(s.m.Index())
	return answer
}

func (s *showing) hear(lines []string) {
	s.latest = lines
	for _, line := range lines {
		key, _, _ := strings.Cut(line, " ")
		s.lines[key] = append(s.lines[key], line)
	}
}

func (s *showing) finish() {
	for s.run(words{"sweep"}); s.m.Catalog().Sweeping(); {
		s.run(words{"sweep"})
	}
}

func everyWake() (lines []words) {
	for i := range plotKeys {
		lines = append(lines, words{"wake", plotKey(i)})
	}
	return lines
}

func (s *showing) never() {}

func (s *showing) always() {
	s.run(everyWake()...)
	s.finish()
}

func (s *showing) atRandom() {
	switch s.IntN(40) {
	case 0, 1, 2, 3, 4, 5:
		s.run(words{"wake", plotKey(s.IntN(plotKeys))})
	case 6, 7, 8, 9:
		s.run(words{"sweep", fmt.Sprint("records=", 1+s.IntN(3))})
	case 10, 11, 12:
		convertAhead(s.m)
	case 13, 14, 15:
		s.stray()
	case 16:
		if s.IntN(3) == 0 {
			saved := save(s.t, s.m.Snapshot())
			s.m.Close()
			s.m = restore(s.t, saved, Options{Loader: new(loader), Workers: 1 + s.IntN(3), Grain: 1, PartitionBits: s.IntN(3)})
		}
	}
}

// stray runs what a deposed leader might have ordered, at a later time, and rewinds it.
func (s *showing) stray() {
	index := s.m.Index()
	lines := append([]words{{"sweep"}, {"job", "bonus", "id=stray", "amount=77"}, {"rollback"}, {"sweep", "records=5"}}[s.IntN(4):], everyWake()[s.IntN(plotKeys):]...)
	for _, w := range lines {
		if err := s.m.Apply(s.now+s.Int64N(30)*second, encodeAll(commandsFor(s.t, s.m, w)), nil); err != nil {
			s.t.Fatal(err)
		}
	}
	convertAhead(s.m)
	s.m.Rewind(index)
}

// show plays a plot, and compares every answer, step and event with the model's.
func show(t *testing.T, p *plot, seed uint64, background func(*showing)) {
	s := &showing{Rand: rand.New(rand.NewPCG(seed, 41)), t: t, m: start(t, plotGenesis(t), Options{}), lines: map[string][]string{}}
	defer func() { s.m.Close() }()
	for i, scene := range p.scenes {
		s.now = scene.time
		switch background(s); scene.words[0] {
		case "finish":
			s.finish()
		case "settle":
			s.always()
		default:
			foreseen := s.foresee(scene.words)
			if got := s.run(scene.words); got != scene.answer {
				t.Fatalf("scene %d, %v at %d ns, answered\n%s\nand the model\n%s", i, scene.words, scene.time, got, scene.answer)
			}
			foreseen()
		}
	}
	s.compare(p)
	s.replay(p, 2+int(seed%6))
}

// foresee runs a read or a payment on copies, which the machine is about to run. The function that it returns checks that both came to the same.
func (s *showing) foresee(w words) func() {
	stored, found := s.peek([]byte(w[1]))
	if w[0] != "look" && w[0] != "pay" || !found || s.m.Catalog().Due(s.now) || s.IntN(8) > 0 {
		return func() {}
	}
	c := s.m.Catalog()
	settler := NewSettler(c, new(loader))
	var called Called
	var err error
	if w[0] == "pay" {
		called, err = settler.Call(w[0], nil, argsOf(commandsFor(s.t, s.m, w)[0]), s.now, s.peek)
	} else {
		var settled Settled
		settled, err = settler.Settle(stored, s.now)
		called = Called{Log: settled.Log, Changes: []Change{{Record: settled.Record, Exists: err == nil && !settled.Entry.Empty()}}}
	}
	if err != nil {
		s.t.Fatal(err)
	}
	return func() {
		defer settler.Close()
		for _, change := range called.Changes {
			if stored, found := s.peek(change.Key); found != change.Exists || found && fmt.Sprint(stored) != fmt.Sprint(change.Record) {
				s.t.Fatalf("after %v, a copy is %+v, and the entry itself %+v", w, change, stored)
			}
		}
		if lines := logLines(c, c.Active().Number, called.Log); !slices.Equal(lines, s.latest) {
			s.t.Fatalf("for %v, a copy published %q, and the entry itself %q", w, lines, s.latest)
		}
	}
}

func (s *showing) peek(key []byte) (table.Record, bool) {
	value, layout, found := s.m.Peek(key)
	return table.Record{Key: key, Value: slices.Clone(value), Layout: layout}, found
}

func (s *showing) compare(p *plot) {
	for i := range plotKeys {
		if got, want := s.lines[plotKey(i)], p.model.lines[plotKey(i)]; !slices.Equal(got, want) {
			s.t.Fatalf("the machine published\n%s\nand the model\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
}

// replay applies all of a showing's batches at once on several workers, and hears them as the feed does.
func (s *showing) replay(p *plot, workers int) {
	m := start(s.t, plotGenesis(s.t), Options{Workers: workers, Grain: 1, PartitionBits: 5})
	defer m.Close()
	var heard logListener
	for i := range s.batches {
		s.batches[i].Listener = &heard
	}
	if err := m.ApplyAll(s.batches); err != nil || observe(m) != observe(s.m) {
		s.t.Fatalf("%d workers came to %v\n%+v\nand one to\n%+v", workers, err, observe(m), observe(s.m))
	}
	clear(s.lines)
	for _, l := range heard {
		s.hear(logLines(m.Catalog(), l.version, l.log))
	}
	s.compare(p)
}

type logListener []heardLog

type heardLog struct {
	version uint32
	log     entry.Log
}

func (*logListener) Prepare(*Run) {}

func (l *logListener) Hear(r *Run) {
	for i := range r.Len() {
		*l = append(*l, heardLog{r.Receipt(i).Version, slices.Clone(r.Log(i))})
	}
}

func TestSettlingNeverAlwaysOrAtRandomChangesNothing(t *testing.T) {
	t.Parallel()
	n := uint64(*plots)
	if testing.Short() {
		n = 1
	}
	for seed := range n {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := newPlot(seed)
			t.Run("never", func(t *testing.T) { show(t, p, seed, (*showing).never) })
			t.Run("always", func(t *testing.T) { show(t, p, seed, (*showing).always) })
			t.Run("at random", func(t *testing.T) { show(t, p, seed, (*showing).atRandom) })
		})
	}
}
