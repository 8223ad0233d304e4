package machine

import (
	goflag "flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/release"
)

var twinSeeds = goflag.Int("twins", 40, "how many random histories TestEqualAccountsEndEqual tries")

// A search for twins that part has no model of the order of steps. Accounts that begin equal, and accept the same calls,
// must get the same answers and publish the same steps, whether a read, a write, a wake or the sweep reached each first.
// And every balance that is answered must be the sum of what has been published.
//
// All its versions have the same code for their steps, since a repair with other code is meant to make a difference.
type twinSearch struct {
	*showing
	without  *regexp.Regexp // the lines that it never draws
	keepOld  string
	families [][]*twin
	bonus    int64 // that each job pays
	draws    int
	script   []string
	parted   error
}

type twin struct {
	key      string
	accepted string // the draws of the writes that were not refused
	balance  int64
	counted  int // of its published lines
}

// The first twin of a family is read after every command, and the second is woken. The others are left to chance.
const twinsInFamily = 5

func (s *twinSearch) do(line string) string {
	answer := s.run(strings.Fields(line))
	s.script = append(s.script, fmt.Sprintf("at %d: %s => %s %q", s.now/second, line, answer, s.latest))
	return answer
}

func (s *twinSearch) fail(format string, args ...any) {
	if s.parted == nil {
		s.parted = fmt.Errorf(format, args...)
	}
}

// count adds a twin's newly published steps to its balance.
func (s *twinSearch) count(a *twin) {
	for _, line := range s.lines[a.key][a.counted:] {
		if w := words(strings.Fields(line)); !w.has("failed") {
			a.balance += map[string]int64{"timer:tick": -1, "timer:once": 100, "job:bonus": s.bonus}[w[1]]
		}
	}
	a.counted = len(s.lines[a.key])
}

// call makes a call such as "pay amount=1" on one twin. It returns the answer, unless that is a refusal.
func (s *twinSearch) call(a *twin, call string) (answer string) {
	method, args, _ := strings.Cut(call, " ")
	for answer == "" || strings.Contains(answer, "catching_up") {
		answer = s.do(method + " " + a.key + " " + args)
	}
	s.count(a)
	if strings.HasPrefix(answer, "refused") {
		if !strings.HasSuffix(answer, "(retryable)") {
			s.fail("%s on %s got %s", call, a.key, answer)
		}
		return ""
	}
	amount, got := words(strings.Fields(args)).number("amount"), words(strings.Fields(answer))
	switch {
	case got[0] != "ok":
	case method == "look" && got.number("balance") != a.balance:
		s.fail("%s answered %q, and what was published adds up to %d", a.key, answer, a.balance)
	case method == "pay" && len(s.latest) > 0 && strings.Contains(s.latest[len(s.latest)-1], "what=pay"):
		a.balance += amount
	case slices.Contains([]string{"open", "replace", "forget", "erase", "close"}, method):
		a.balance = amount
	}
	return answer
}

// callAll makes a call on every twin of a family.
func (s *twinSearch) callAll(family []*twin, call string) {
	answers := map[string]string{}
	for _, a := range family {
		version := s.m.Catalog().Active().Number // which a call that fails a probation changes
		answer := s.call(a, call)
		if answer == "" {
			continue
		}
		if call != "look" {
			a.accepted += fmt.Sprintln(s.draws, version)
		}
		answer += "\n" + s.published(a)
		if other, found := answers[a.accepted]; found && other != answer {
			s.fail("after %s, %s has\n%s\nand its twin has\n%s", call, a.key, answer, other)
		}
		answers[a.accepted] = answer
	}
}

var keyOrVersion = regexp.MustCompile(`(?m)^\S+ | v\d+`)

func (s *twinSearch) published(a *twin) string {
	lines := s.lines[a.key]
	if s.m.Catalog().Level == 4 { // where a repair also saves some tries that would fail, which does no harm
		lines = slices.DeleteFunc(slices.Clone(lines), func(line string) bool { return strings.Contains(line, " failed ") })
	}
	return keyOrVersion.ReplaceAllString(strings.Join(lines, "\n"), "")
}

// draw returns one of some lines. The first is never left out.
func (s *twinSearch) draw(otherwise string, lines ...string) string {
	lines = slices.DeleteFunc(lines, s.without.MatchString)
	return oneOf(s.Rand, append(lines, otherwise)...)
}

func (s *twinSearch) soon() int64 { return s.now/second + 1 + s.Int64N(12) }

func (s *twinSearch) timers() string {
	return s.draw("", fmt.Sprint("tick=", s.soon()), fmt.Sprint("once=", s.soon()), fmt.Sprint("tick=", s.soon(), " once=", s.soon()))
}

func (s *twinSearch) note() string {
	if s.IntN(20) == 0 {
		return s.draw("", "note=stuck")
	}
	return s.draw("", "", "note=bad", "note=bad", "note=loud", "note=swell")
}

func (s *twinSearch) write() string {
	return s.draw("pay amount=7", "pay amount=7 note=decline", "arm "+s.timers(), "mark "+s.note(), "mark",
		"replace amount=50", "tell", s.draw("look", "link amount=3", "forget", "erase", "close"))
}

// upgrade takes a step of 0 or 1 in the layout. The option z only makes another module.
func (s *twinSearch) upgrade(step uint32, option, flags string) string {
	layout := min(s.m.catalog.Layout()+step, 3)
	return fmt.Sprintf("upgrade a%d1xpk%s %s %s", layout, option, s.keepOld, flags)
}

func (s *twinSearch) steer() string {
	flags := s.draw("", "", "window=900", fmt.Sprint("at=", s.soon()))
	used := s.m.Catalog().Limits.StateBytes - s.m.room()
	return s.draw("sweep",
		s.upgrade(0, s.draw("", "z", "t"), flags), s.upgrade(1, "", flags+" converts"),
		s.upgrade(0, "", flags+" repair"), s.upgrade(0, "z", flags+" repair"),
		"rollback", "pay nobody note=panic-"+s.m.Catalog().Active().Description.Label, // which fails a probation
		fmt.Sprintf("job bonus id=%d amount=%d", s.IntN(4), s.bonus), fmt.Sprint("retry ", s.IntN(4), " job"),
		s.draw("resume", "pause", "pause-timers", "resume-timers", "drop record@1", "cancel"),
		fmt.Sprint(oneOf(s.Rand, "quota", "ceiling"), " records=", oneOf(s.Rand, 1<<30, 1<<30, used*8/9+1)),
		fmt.Sprint("sweep records=", 1+s.IntN(8)),
	)
}

func (s *twinSearch) play() {
	s.draws++
	s.now += oneOf[int64](s.Rand, 0, 0, second, 4*second)
	switch n := s.IntN(10); {
	case n == 0 || len(s.families) < 3:
		var family []*twin
		for i := range twinsInFamily {
			family = append(family, &twin{key: fmt.Sprintf("k%d-%d", len(s.families), i)})
		}
		s.families = append(s.families, family)
		s.callAll(family, "open amount=1000 "+s.note()+" "+s.timers())
	case n < 4:
		s.callAll(oneOf(s.Rand, s.families...), s.write())
	default:
		s.do(s.steer())
	}
	for _, family := range s.families {
		s.call(family[0], "look")
		s.do("wake " + family[1].key)
	}
	s.call(oneOf(s.Rand, s.families...)[2], "look")
	if s.IntN(40) == 0 {
		saved := save(s.t, s.m.Snapshot())
		s.m.Close()
		s.m = restore(s.t, saved, Options{Loader: new(loader), TraceSteps: 8})
	}
}

// end has an operator clear up, with code that fails no more once all else has run. Every key must then be served.
func (s *twinSearch) end() {
	for _, line := range []string{"cancel", "quota records=1000000000", "ceiling"} {
		s.do(line)
	}
	for _, repair := range []string{s.upgrade(0, "", "repair"), strings.Replace(s.upgrade(0, "", "repair"), "xpk", "pk", 1)} {
		s.do(repair)
		for _, family := range s.families {
			s.callAll(family, "look")
		}
	}
	for _, a := range slices.Concat(s.families...) {
		if s.call(a, "look") == "" {
			s.fail("in the end, %s is refused", a.key)
		}
	}
}

// searchTwins plays one history, and says where twins parted.
func searchTwins(t *testing.T, level int, seed uint64, without string) error {
	g := Genesis{Seed: seed, Voters: 1, Level: level, Module: stepsModule(t, "a11xpk")}
	s := &twinSearch{
		showing: &showing{Rand: rand.New(rand.NewPCG(seed, 5)), t: t, m: start(t, g, Options{TraceSteps: 8}), lines: map[string][]string{}},
		without: regexp.MustCompile(without),
	}
	defer func() { s.m.Close() }()
	s.bonus = 2 + s.Int64N(2) // an odd one sets a timer
	s.keepOld = oneOf(s.Rand, "", "keep-old")
	for s.draws < 60 && s.parted == nil {
		s.play()
	}
	if s.parted == nil {
		s.end()
	}
	if s.parted != nil {
		return fmt.Errorf("%w\n\nThe history:\n%s", s.parted, strings.Join(s.script, "\n"))
	}
	return nil
}

func TestEqualAccountsEndEqual(t *testing.T) {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and each history has one goroutine")
	}
	t.Parallel()
	for seed := range uint64(*twinSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := searchTwins(t, release.Highest, seed, "nothing"); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// Level 4 has these flaws for good. Each case leaves out the commands that the other flaws need.
func TestTheSearchForTwinsFindsTheFlawsOfLevel4(t *testing.T) {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and each history has one goroutine")
	}
	t.Parallel()
	for flaw, without := range map[string]string{
		"a write skips a conversion":      `quota|ceiling|tick|once|job|note=(bad|loud|stuck)`,
		"a conversion overtakes a timer":  `quota|ceiling|rollback|window|job|note=(bad|stuck)|^t$`,
		"a retried timer overtakes a job": `quota|ceiling|rollback|window|converts|once|retry|^t$`,
	} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(500) {
				if err := searchTwins(t, 4, seed, without); err != nil {
					what, _, _ := strings.Cut(err.Error(), "The history")
					t.Logf("seed %d: %s", seed, what)
					if err := searchTwins(t, release.Highest, seed, without); err != nil {
						t.Error(err)
					}
					return
				}
			}
			t.Error("no twins parted")
		})
	}
}
