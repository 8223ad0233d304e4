package workload

import (
	"cmp"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

const example = `{"name": "x", "seed": 1, "accounts": 100000, "clients": 10, "duration_s": 20,
	"rate": [{"at_s": 0, "per_s": 5000}, {"at_s": 10, "per_s": 0}, {"at_s": 12.5, "per_s": 1000, "mix": {"topup": 1}}],
	"mix": {"usage": 70, "charge": 19, "topup": 2, "buy": 1, "transfer": 1, "balance": 7},
	"keys": {"zipf": 0.99, "zipf_share": 0.5, "hot_accounts": 1, "hot_share": 0.1, "reshuffle_every_s": 5},
	"resend_share": 0.01,
	"events": [{"at_s": 2, "upgrade": "bad"}, {"at_s": 1, "upgrade": "v3"}, {"at_s": 3, "fault": "kill", "target": "all"}]}`

func parse(t testing.TB) *File {
	f, err := Parse([]byte(example))
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestTheExampleWorkloadsAreValid(t *testing.T) {
	paths, _ := filepath.Glob("../../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no workloads")
	}
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{`"clients"`, `"client"`, `unknown field "client"`},
		{`"events"`, `"events": [], "Events"`, `"Events" is given twice`},
		{`"all"}]}`, `"all"}]}, "seed": 2}`, "after top-level value"},
		{`"accounts": 100000`, `"accounts": 0`, "accounts must"},
		{`"v3"`, `"v5"`, "layouts in order"},
		{`"v3"`, `"v9"`, "not one of"},
		{`"accounts"`, `"rules": "v3-wrong", "accounts"`, "not one of v1"},
		{`"accounts"`, `"rules": "v6", "accounts"`, "layouts in order"},
		{`"upgrade": "bad"`, `"job": "goodwill", "args": {}`, "v3 has no jobs"},
		{`"bad"}`, `"v6"}, {"at_s": 2, "upgrade": "v5"}`, "timers it lacks"},
		{`"bad"}`, `"v6"}, {"at_s": 2, "job": "goodwill", "args": {"region": 1}}`, `unknown field "region"`},
		{`"upgrade": "bad"`, `"renew": "data-day"`, "no monthly offer"},
		{`"upgrade": "bad"`, `"renew": "data-month"`, `need "rules"`},
		{`{"topup": 1}`, `{"lookup": 1}`, `need "rules"`},
		{`"target"`, `"keep_old": true, "target"`, "go with upgrade"},
		{`"all"`, `"everyone"`, "target"},
		{`"kill", "target": "all"`, `"wipe", "target": "gateway"`, "a gateway takes only"},
		{`{"topup": 1}`, `{}`, "rate step 3"},
		{`"hot_share": 0.1`, `"hot_share": 0.6`, "add up"},
	} {
		_, err := Parse([]byte(strings.Replace(example, c.old, c.new, 1)))
		if err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.new, err, c.want)
		}
	}
}

func TestOnlyFaultsWithinAReplicaNeedTheFaultBuild(t *testing.T) {
	for fault, want := range map[Fault]bool{"": false, Noise: false, Starve: false, Isolate: false, Kill: true, SlowDisk: true} {
		if f := (File{Events: []Event{{Fault: fault}}}); f.NeedsFaultBuild() != want {
			t.Errorf("%q: want %v", fault, want)
		}
	}
}

func TestAStopNeedsTheFaultBuildUnlessTheLoadIsOver(t *testing.T) {
	for at, want := range map[Seconds]bool{59: true, 60: false} {
		if f := (File{Duration: 60, Events: []Event{{Fault: Stop, At: at}}}); f.NeedsFaultBuild() != want {
			t.Errorf("at %v s: want %v", at, want)
		}
	}
}

func TestBadIsTheVariantOfTheActiveVersion(t *testing.T) {
	u := parse(t).Upgrades()
	if len(u) != 2 || u[0].Label != "v3" || !u[0].Rewrites || u[1].Label != "v3-bad" || u[1].Rewrites {
		t.Fatalf("%+v", u)
	}
}

func near(t *testing.T, what string, got int, want float64) {
	t.Helper()
	if math.Abs(float64(got)-want) > 5*math.Sqrt(want)+1 {
		t.Errorf("%s: got %d, want about %.0f", what, got, want)
	}
}

func TestCommandsFollowTheFile(t *testing.T) {
	f := parse(t)
	var kinds [2][Enrol]int
	var last time.Duration
	resends := 0
	busy := [2]map[uint32]int{{}, {}}
	for c := range f.Commands() {
		switch {
		case c.Due < last || c.Due >= 20*time.Second:
			t.Fatalf("a command is due at %v, after one at %v", c.Due, last)
		case c.Due < 10*time.Second:
			kinds[0][c.Kind]++
			busy[c.Due/(5*time.Second)][c.Account]++
		case c.Due < 12500*time.Millisecond:
			t.Fatalf("a command is due at %v, when the rate is 0", c.Due)
		default:
			kinds[1][c.Kind]++
		}
		if last = c.Due; c.Resend {
			resends++
		}
	}
	for i, weight := range f.Mix.weights() {
		near(t, "commands of a kind", kinds[0][mixed[i]], 500*weight)
	}
	if kinds[1] != [Enrol]int{Topup: 7500} {
		t.Errorf("the step with its own mix sent %v", kinds[1])
	}
	near(t, "resends", resends, 0.01*(46500+7500))
	near(t, "commands on the first hot account", busy[0][0], 2500)
	near(t, "commands on the second hot account", busy[1][f.Population().PooledEvery], 2500)
}

func TestTheLoadIsTheSameHoweverItIsSplit(t *testing.T) {
	f := parse(t)
	whole := slices.Collect(f.Commands())
	parts := slices.AppendSeq(slices.Collect(f.Commands(0, 3, 4, 9)), f.Commands(1, 2, 5, 6, 7, 8))
	order := func(a, b Command) int { return cmp.Or(cmp.Compare(a.Due, b.Due), cmp.Compare(a.Client, b.Client)) }
	slices.SortFunc(whole, order)
	slices.SortFunc(parts, order)
	if !slices.Equal(whole, parts) {
		t.Fatal("the parts differ from the whole")
	}
}

func TestZipfMatchesItsLaw(t *testing.T) {
	const ranks, draws = 50, 200_000
	for _, s := range []float64{0, 0.5, 0.99, 1, 1.2, 3} {
		z, random := newZipf(ranks, s), rand.New(rand.NewPCG(1, 2))
		var counts [ranks]int
		for range draws {
			counts[z.draw(random)]++
		}
		total := 0.0
		for k := range ranks {
			total += math.Pow(float64(k+1), -s)
		}
		for k, count := range counts {
			near(t, "draws of a rank", count, draws*math.Pow(float64(k+1), -s)/total)
		}
	}
}

func BenchmarkCommands(b *testing.B) {
	f := parse(b)
	f.Rate, f.Duration = f.Rate[:1], 1e9
	for range f.Commands() {
		if !b.Loop() {
			break
		}
	}
}
