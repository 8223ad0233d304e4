package machine

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

var buildTill = sync.OnceValues(func() ([]byte, error) { return build.Module(context.Background(), "testdata/till") })

// A till is a machine with the rules of testdata/till, which trusts gy. It keeps its log.
type till struct {
	*Machine
	t       *testing.T
	genesis Genesis
	log     []Batch
}

func startTill(t *testing.T, level int) *till {
	wasm, err := buildTill()
	if err != nil {
		t.Fatal(err)
	}
	g := Genesis{Seed: 7, Voters: 1, Level: level, Module: wasm, Trusted: []string{"gy"}, Limits: settings.Limits{DigestEvery: 500}}
	l := &till{Machine: start(t, g, Options{Loader: compilingLoader{}}), t: t, genesis: g}
	t.Cleanup(l.Close)
	return l
}

func (l *till) order(after time.Duration, commands ...command.Command) {
	batch := Batch{Time: l.Time() + int64(after), Commands: encodeAll(commands)}
	if err := l.ApplyAll([]Batch{batch}); err != nil {
		l.t.Fatal(err)
	}
	l.Settle(l.Index())
	l.log = append(l.log, batch)
}

func (l *till) upgrade(variant string, terms protocol.Terms) {
	commands := upgradeCommands(l.Machine, bytes.Replace(l.genesis.Module, []byte("variant=_1"), []byte("variant="+variant), 1), nil)
	amend(&commands[len(commands)-1], func(a *command.Activate) { a.Probation, a.Rises = terms, outcomes.UsualRises(terms, "") })
	l.order(0, commands...)
	if l.Catalog().Active().Module != moduleOf(commands) {
		l.t.Fatalf("the upgrade to %s was refused", variant)
	}
}

// deeds are what a caller can do to an account.
var deeds = map[string]struct{ method, args string }{
	"pays": {"charge", `"parts": 1`}, "splits": {"charge", `"parts": 2`}, "looks": {"look", `"parts": 0`},
	"joins": {"choose", `"plan": 0`}, "poisons": {"choose", `"plan": 2`}, "arms": {"arm", `"parts": 0`},
	"errs": {"charge", `"parts": -1`}, "hits-the-new-price": {"charge", `"parts": 11`},
	"is-declined": {"charge", `"parts": 8`}, "is-newly-declined": {"charge", `"parts": 7`},
}

func (l *till) deed(by, deed, key string) command.Command {
	c := call(l.t, l.Machine, deeds[deed].method, `{"key": %q, %s}`, key, deeds[deed].args)
	c.By = by
	return c
}

// play takes steps with commas between them. "a/b pays 9 k" has a and b pay by turns, 9 times in all, from account k or else each from its own.
func (l *till) play(script string) {
	for step := range strings.SplitSeq(script, ", ") {
		switch w := strings.Fields(step); w[0] {
		case "upgrade":
			l.upgrade(w[1], protocol.UsualTerms)
		case "wait":
			d, _ := time.ParseDuration(w[1])
			l.order(d, command.Command{Body: command.Ping{}})
		case "raise":
			l.order(0, command.Command{Body: command.RaiseLevel{Level: release.Highest}})
		case "wake":
			l.order(0, command.Command{Body: command.Wake{Key: []byte(w[1])}})
		case "resume":
			l.order(0, command.Command{Body: command.Resume{}})
		case "trust", "distrust", "revoke":
			bodies := map[string]command.Body{"trust": command.Trust{Name: w[1]}, "distrust": command.Distrust{Name: w[1]}, "revoke": command.Revoke{Name: w[1]}}
			l.order(0, command.Command{Body: bodies[w[0]]})
		default:
			callers := strings.Split(w[0], "/")
			n, _ := strconv.Atoi(w[2])
			calls := make([]command.Command, n)
			for i := range calls {
				by := strings.ReplaceAll(callers[i%len(callers)], "*", strconv.Itoa(i))
				calls[i] = l.deed(by, w[1], append(w[3:], by)[0])
			}
			l.order(0, calls...)
		}
	}
}

// trail tells what became of each version after the first.
func (l *till) trail() string {
	var trail []string
	for _, v := range l.Catalog().Versions[1:] {
		word := string(v.Probation.Verdict)
		if v.Restores != 0 {
			word = strings.TrimSpace(fmt.Sprint("back to ", v.Restores, " ", word))
		}
		if v.Probation.Inconclusive {
			word += " inconclusive"
		}
		trail = append(trail, word)
	}
	return strings.Join(trail, ", ")
}

func TestAProbationJudgesByWhoFails(t *testing.T) {
	const back, alarm, usual = "failed, back to 1", "running inconclusive", "gy/a/b/x pays 4000, "
	for name, c := range map[string]struct{ script, want string }{
		"one caller's bad input":                {usual + "upgrade d1, x pays 1, x errs 5000", alarm},
		"one caller's new failures":             {usual + "upgrade d1, x hits-the-new-price 5000", alarm},
		"one caller's new declines":             {usual + "upgrade d1, x is-newly-declined 5000", alarm},
		"the busiest caller's":                  {"a pays 10, x pays 9000, upgrade d1, x is-newly-declined 500, x hits-the-new-price 500", alarm},
		"a caller and its successors":           {usual + "upgrade d1, x/x+2/x+3 hits-the-new-price 900", alarm},
		"one caller's, and a few others'":       {usual + "upgrade d1, a/b hits-the-new-price 4, x hits-the-new-price 900", alarm},
		"two callers' new failures":             {usual + "upgrade b1, a/b splits 40", back},
		"two callers' new declines":             {usual + "upgrade n1, a/b pays 200", back},
		"a crowd's new declines":                {"c* pays 900, upgrade n1, c* pays 120", back},
		"a trusted caller's new failures":       {usual + "upgrade b1, gy splits 12", back},
		"a trusted successor's new declines":    {usual + "revoke gy, upgrade n1, gy+2 pays 81", back},
		"a caller that is trusted later":        {usual + "upgrade n1, x pays 500, trust x+2, x pays 81", back},
		"a caller that is trusted no more":      {usual + "distrust gy, upgrade n1, gy pays 500", alarm},
		"a sole caller that always fails":       {"x pays 50, upgrade p1, x pays 101", back},
		"a sole caller that fails by halves":    {"x pays 50, upgrade b1, x pays 200, x splits 200", alarm},
		"a sole caller's bad input":             {"x pays 50, upgrade d1, x errs 500", alarm},
		"a trusted caller's bad input":          {usual + "upgrade d1, gy errs 500", alarm},
		"a rush that any rules decline":         {usual + "upgrade d1, gy/a/b is-declined 3000", "running"},
		"rows that the rules spoil":             {usual + "upgrade s1, a/b joins 2, a/b pays 40", back},
		"those, met by a trusted caller":        {usual + "upgrade s1, gy joins 1, gy pays 20", back},
		"those, met by one other":               {usual + "upgrade s1, gy joins 1 k, a pays 500 k", alarm},
		"those, and then a new price":           {usual + "upgrade s1, gy joins 1, upgrade d1, gy pays 40", "cut short, failed, back to 2 failed, back to 1"},
		"a row that a caller spoils":            {usual + "upgrade d1, x poisons 1 k, gy looks 1 k, gy arms 1 k, gy/a/b pays 900 k", alarm},
		"one that it spoilt before the upgrade": {usual + "x poisons 1 k, upgrade d1, gy/a/b pays 900 k", alarm},
		"one that its timer spoils":             {usual + "upgrade d1, gy pays 1 k, x arms 1 k, wait 2s, gy/a/b pays 900 k", alarm},
		"one that its earlier timer spoils":     {usual + "x arms 1 k, upgrade d1, gy pays 1 k, wait 2s, gy/a/b pays 900 k", alarm},
		"that, met by a trusted caller":         {usual + "x arms 1 k, upgrade d1, gy pays 1 k, wait 2s, gy arms 1 k, gy pays 900 k", alarm},
		"that, after a wake":                    {usual + "x arms 1 k, upgrade d1, gy pays 1 k, wait 2s, wake k, gy pays 900 k", alarm},
		"one that it spoils after a flood":      {usual + "upgrade d1, gy pays 1 k, x pays 66000, x poisons 1 k, gy pays 900 k", alarm},
		"an alarm ends no probation":            {usual + "upgrade b1, x splits 500, a splits 20", back},
		"good calls dilute nothing":             {usual + "upgrade n1, x looks 20000, gy pays 81", back},
		"a flood ends no probation":             {usual + "upgrade b1, x pays 20000, a/b splits 40", back},
		"a flood of failures hides no jump":     {usual + "x errs 70000, upgrade b1, a/b splits 60", back},
		"a flood of declines hides no jump":     {usual + "x is-declined 70000, upgrade n1, a/b pays 200", back},
		"a flood proves no version":             {usual + "upgrade p1, x looks 20000, upgrade p1, gy pays 40", "cut short, failed, back to 1"},
		"a trusted caller's window":             {usual + "upgrade d1, gy pays 10000", "passed"},
		"a sole caller's window":                {"x pays 50, upgrade d1, x pays 10000", "passed"},
		"a window that waits for others":        {usual + "upgrade d1, x pays 10000, wait 59m, x pays 1", "running"},
		"a window that has waited an hour":      {usual + "upgrade d1, x pays 10000, wait 1h, x pays 1", "passed"},
		"an alarm outlasts the window":          {usual + "upgrade d1, x errs 101, gy pays 10000", "failed inconclusive"},
		"an alarm is accepted":                  {usual + "upgrade d1, x errs 101, resume, gy hits-the-new-price 500", "overruled inconclusive"},
		"one caller, after a rewrite":           {usual + "upgrade _2, gy pays 9, upgrade d2, x errs 500, x hits-the-new-price 500", "cut short, " + alarm},
		"a sole caller, after a rewrite":        {"upgrade _2, upgrade d2, x errs 500", "cut short, " + alarm},
		"a spoilt row, after a rewrite":         {usual + "upgrade _2, upgrade d2, x poisons 1 k, gy pays 500 k", "cut short, " + alarm},
		"one caller, in a rewrite":              {usual + "upgrade d2, x errs 500, x is-declined 500", alarm},
		"a caller that falls silent":            {"x joins 1, a pays 50, upgrade p1, a pays 500, wait 59s, a pays 1", alarm},
		"one that stays silent":                 {"x joins 1, a pays 50, upgrade p1, a pays 500, wait 1m, a pays 1", back},
		"one that stays silent, at a high rate": {"x joins 1, a pays 50, upgrade p1, a pays 11000, wait 1m, a pays 1", back},
		"one that calls in time":                {usual + "upgrade d1, x hits-the-new-price 11000, a pays 1, wait 1m, x hits-the-new-price 9", alarm},
		"one caller, right after a rollback":    {usual + "upgrade p1, gy pays 11, upgrade d1, x hits-the-new-price 500", back + ", " + alarm},
		"a flood, right after a rollback":       {usual + "upgrade p1, gy pays 11, x looks 1, upgrade p1, x looks 10000", back + ", running"},
		"usual failures, and then trust":        {"a/b pays 1000, a/b errs 100, upgrade d1, a/b pays 500, a/b errs 40, trust a, trust b, a errs 1", "running"},
		"those of a sixteenth name":             {"c* pays 15000, a pays 1000, a errs 100, trust a, upgrade d1, a pays 500, a errs 40", "running"},
		"no proven rules excuse anything":       {"upgrade p2, upgrade p2, gy pays 101", "cut short, failed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startTill(t, release.Highest)
			if l.play(c.script); l.trail() != c.want {
				t.Errorf("got %s, want %s", l.trail(), c.want)
			}
		})
	}
}

func TestAProbationEndsAtTheVeryCallThatPassesItsLimit(t *testing.T) {
	for callers, want := range map[string]uint64{"gy": 101, "x": 101, "a/b/c": 101, "c*": 101} {
		l := startTill(t, release.Highest)
		l.play("upgrade p1, " + callers + " pays 300")
		if v := l.Catalog().Versions[1]; v.Last-v.First+1 != want || v.Probation.Tally != (protocol.Tally{Calls: 101, Failures: 101}) {
			t.Errorf("with %s, it ran from %d to %d, and counted %+v", callers, v.First, v.Last, v.Probation.Tally)
		}
	}
}

func TestAProbationBeginsAgainAtTheRaise(t *testing.T) {
	const before = "gy/a/b/x pays 4000, upgrade "
	for script, want := range map[string]string{
		before + "d1, x errs 50, x hits-the-new-price 5, raise, x hits-the-new-price 500": "running inconclusive",
		before + "n1, gy pays 40, raise, trust gy, gy pays 80":                            "running",
		before + "n1, gy pays 40, raise, trust gy, gy pays 81":                            "failed, back to 1",
		"a pays 50, raise, a pays 50, upgrade p1, a pays 101":                             "failed, back to 1",
		"gy pays 50, raise, trust gy, upgrade d1, x hits-the-new-price 500":               "running inconclusive",
		before + "p1, raise, a/b pays 40":                                                 "failed, back to 1",
	} {
		l := startTill(t, 5)
		if l.play(script); l.trail() != want || l.shadow.Of != 0 {
			t.Errorf("%s: got %s, want %s", script, l.trail(), want)
		}
		l.replayRoughly(1)
	}
}

func TestAnInconclusiveProbationPausesNoSweep(t *testing.T) {
	l := startTill(t, release.Highest)
	l.play("c* pays 50, upgrade d2, x errs 101, gy looks 10000")
	if l.trail() != "failed inconclusive" || !l.Catalog().Sweeping() {
		t.Errorf("the version is %s, and its migration %+v", l.trail(), l.Catalog().Migration)
	}
}

func TestAProbationTakesBoundedMemory(t *testing.T) {
	l := startTill(t, release.Highest)
	l.upgrade("d1", protocol.Terms{Window: 1_000_000, Allowed: 100})
	l.play("c* pays 300000")
	var e codec.Encoder
	encodeCounts(&e, &l.counts, release.Highest)
	if noted := len(l.counts.Probation.Writes); noted != 15<<14 || len(e) > 11*noted {
		t.Errorf("the counts take %d bytes, with %d writes", len(e), noted)
	}
	if l.play("c* pays 300000"); len(l.counts.Probation.Writes) != 15<<14 {
		t.Errorf("the same writes again have left %d", len(l.counts.Probation.Writes))
	}
}

func TestTrustIsKeptInTheState(t *testing.T) {
	l := startTill(t, release.Highest)
	before := l.catalog.Sum()
	l.play("trust shop+2, trust app, trust shop, distrust gy+3, distrust nobody")
	m := restore(t, save(t, l.Snapshot()), l.options)
	defer m.Close()
	if err := m.Refound(3); err != nil || !slices.Equal(m.Catalog().Trusted, []string{"app", "shop"}) || l.catalog.Sum() == before {
		t.Errorf("a restored cluster trusts %v: %v", m.Catalog().Trusted, err)
	}
	for i := range settings.MostTrusted {
		if r := receiptOf(t, m, command.Command{Body: command.Trust{Name: fmt.Sprint("c", i)}}); (r.Outcome == OK) != (i+2 < settings.MostTrusted) {
			t.Errorf("name %d got %+v", i, r)
		}
	}
	if r := receiptOf(t, startTill(t, 5).Machine, command.Command{Body: command.Trust{Name: "gy"}}); r.Reason != protocol.WrongLevel {
		t.Errorf("at level 5, got %+v", r)
	}
}

// A steady share of all calls has always failed, through an old flaw. Who had sent them is unknown, or it was another.
func TestNoCallerIsMeasuredAgainstAnEmptyPast(t *testing.T) {
	steady := func(callers string) string { return strings.Repeat(callers+" pays 198, "+callers+" errs 2, ", 30) }
	for name, c := range map[string]struct {
		level  int
		script string
	}{
		"a raise in the probation": {5, steady("a/b") + "upgrade d1, raise, "},
		"a raise before it":        {5, steady("a/b") + "raise, upgrade d1, "},
		"a few calls between":      {5, steady("a/b") + "raise, a/b pays 20, upgrade d1, "},
		"new names":                {release.Highest, steady("x") + "upgrade d1, "},
		"a raise from level 6":     {6, steady("a/b") + "upgrade d1, " + steady("a/b") + "raise, "},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			l := startTill(t, c.level)
			if l.play(c.script + strings.Repeat("a/b pays 198, a/b errs 2, ", 15) + "wait 1s"); l.trail() != "running" {
				t.Errorf("sound rules are %s", l.trail())
			}
			if l.play("a/b hits-the-new-price 120"); l.trail() != "failed, back to 1" {
				t.Errorf("after a real jump they are %s", l.trail())
			}
		})
	}
}

// Each story is told plainly, and then with sound calls on other keys at the mark.
func TestAFloodOfWritesShieldsNoRulesThatSpoilRows(t *testing.T) {
	for _, story := range []string{
		"upgrade s1, @, gy joins 1, gy pays 500",
		"upgrade s1, gy joins 1, @, gy pays 500",
		"upgrade s1, @, a/b joins 2, a/b pays 80",
		"upgrade d1, x errs 101, gy pays 10000, @, upgrade s1, gy joins 1, gy pays 500",
		"upgrade d1, gy pays 1 k, @, x poisons 1 k, gy pays 900 k",
		"upgrade d1, gy pays 1 k, @, x arms 1 k, wait 2s, gy pays 900 k",
	} {
		t.Run(story, func(t *testing.T) {
			t.Parallel()
			trail := func(flood string) string {
				l := startTill(t, release.Highest)
				l.play("gy/a/b/x pays 4000, " + strings.Replace(story, "@", flood, 1))
				if flood != "wait 0s" && !testing.Short() {
					l.replayRoughly(1)
				}
				return l.trail()
			}
			floods := []string{"x pays 66000"}
			if strings.Contains(story, "errs") { // The probation is over, so the trusted caller's flood cannot end it.
				floods = append(floods, "gy pays 66000")
			}
			for _, flood := range floods {
				if plain, flooded := trail("wait 0s"), trail(flood); plain != flooded {
					t.Errorf("it came to %q, and after %q to %q", plain, flood, flooded)
				}
			}
		})
	}
}

// Level 6 has missed the write that spoilt the row.
func TestARaiseLeavesAProbationsListOfWritesAsBlindAsItWas(t *testing.T) {
	l := startTill(t, 6)
	if l.play("gy/x pays 4000, upgrade d1, gy pays 1 k, x pays 66000, x poisons 1 k, raise, gy pays 900 k"); l.trail() != "running inconclusive" {
		t.Errorf("sound rules came to: %s", l.trail())
	}
}
