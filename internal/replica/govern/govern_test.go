package govern

import (
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// TestScenarios runs the files in testdata. Each starts from seven healthy voters, led by a1, which
// execute 60,000 commands a second in 30% of their time. The sites are 10, 20 and 30 ms apart.
//
//	set a2 b1 Busy=0.9 Wait=20ms     change some voters' vitals, or those of "all"
//	lose a1 a2, cut a b              voters fall silent; two sites no longer hear each other
//	leader b1, leader none
//	sweep 30000000                   so many records are being rewritten
//	steps wait, steps keep-up        timers or a job would run faster, or not
//	compiling begins, compiling ends
//	saving 300ms                     a quorum may need so long to save a batch
//	fit 300                          so many commands have room for their undo logs
//	wait 50                          ticks pass
//	a1 plans Limit=12 Pacers=a1,a2   after one more tick, a voter's plan must hold these
func TestScenarios(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("found no scenarios")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			s := newScenario()
			for i, line := range strings.Split(string(must(os.ReadFile(file))), "\n") {
				if words := strings.Fields(line); len(words) > 0 && line[0] != '#' {
					for _, fault := range s.do(words) {
						t.Errorf("%s:%d: %s", file, i+1, fault)
					}
				}
			}
		})
	}
}

func TestAReportWithoutNewsRepeatsTheLargestClient(t *testing.T) {
	var a Advice
	a.Saw(12)
	a.Saw(3)
	if first, second := a.Largest(), a.Largest(); first != 12 || second != 12 {
		t.Errorf("it reported %d, and then %d", first, second)
	}
	if a.Saw(3); a.Largest() != 3 {
		t.Error("it did not follow the clients down")
	}
}

var names = []string{"none", "a1", "a2", "a3", "b1", "b2", "c1", "c2"}

type scenario struct {
	Cluster
	plans map[int]Plan
}

func newScenario() *scenario {
	s := &scenario{Cluster: Cluster{Size: 7, Leader: 1, Committed: true, Gap: 2 * time.Millisecond}, plans: map[int]Plan{}}
	between := map[string]time.Duration{"ab": 10, "ba": 10, "ac": 20, "ca": 20, "bc": 30, "cb": 30}
	for number := 1; number <= s.Size; number++ {
		v := Voter{Number: number, Site: names[number][:1], RoundTrips: make([]time.Duration, len(names))}
		v.Vitals = Vitals{Serving: true, Reach: 7, Speed: 60_000, Busy: 0.3, Wait: time.Millisecond, Waiting: 200, Largest: 6}
		for to := 1; to <= s.Size; to++ {
			v.RoundTrips[to] = max(between[v.Site+names[to][:1]]*time.Millisecond, 100*time.Microsecond)
		}
		s.Voters = append(s.Voters, v)
	}
	return s
}

func (s *scenario) do(words []string) (faults []string) {
	named := func(v Voter) bool { return slices.Contains(words, names[v.Number]) || words[1] == "all" }
	switch words[0] {
	case "set":
		for i, v := range s.Voters {
			for _, word := range words {
				if field, value, ok := strings.Cut(word, "="); ok && named(v) {
					set(reflect.ValueOf(&s.Voters[i].Vitals).Elem().FieldByName(field), value)
				}
			}
		}
	case "lose":
		s.Voters = slices.DeleteFunc(s.Voters, named)
	case "cut":
		for i, v := range s.Voters {
			for to, name := range names {
				if sites := v.Site + name[:1]; sites == words[1]+words[2] || sites == words[2]+words[1] {
					v.RoundTrips[to] = 0
					s.Voters[i].Reach--
				}
			}
		}
	case "leader":
		s.Leader = slices.Index(names, words[1])
	case "steps":
		s.StepsWait = words[1] == "wait"
	case "compiling":
		s.Compiling = words[1] == "begins"
	case "saving":
		s.Saving = must(time.ParseDuration(words[1]))
	case "fit":
		s.Fit = must(strconv.Atoi(words[1]))
	case "sweep":
		s.Records = uint64(must(strconv.Atoi(words[1])))
	case "wait":
		for range must(strconv.Atoi(words[1])) {
			s.tick()
		}
	default:
		s.tick()
		for _, word := range words[2:] {
			field, want, _ := strings.Cut(word, "=")
			if got := show(s.plans[slices.Index(names, words[0])], field); got != want {
				faults = append(faults, fmt.Sprintf("%s is %s, want %s", field, got, want))
			}
		}
	}
	return faults
}

func (s *scenario) tick() {
	for _, self := range s.Voters {
		c := s.Cluster
		c.Voters = []Voter{self}
		for _, v := range s.Voters {
			if v.Number != self.Number && self.RoundTrips[v.Number] != 0 {
				c.Voters = append(c.Voters, v)
			}
		}
		s.plans[self.Number] = Decide(s.plans[self.Number], c)
	}
}

func set(field reflect.Value, text string) {
	switch p := field.Addr().Interface().(type) {
	case *time.Duration:
		*p = must(time.ParseDuration(text))
	case *string:
		*p = text
	default:
		must(fmt.Sscan(text, p))
	}
}

func show(p Plan, field string) string {
	if field == "Successor" {
		return names[p.Successor]
	}
	switch value := reflect.ValueOf(p).FieldByName(field).Interface().(type) {
	case []int:
		var list []string
		for _, voter := range slices.Sorted(slices.Values(value)) {
			list = append(list, names[voter])
		}
		return strings.Join(list, ",")
	case float64:
		return fmt.Sprintf("%.0f", value)
	default:
		return strings.ReplaceAll(fmt.Sprint(value), " ", "_")
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// The others may still hear such a voter, and give way to it.
func TestAVoterThatHearsNoMajorityCampaignsLast(t *testing.T) {
	s := newScenario()
	for _, line := range []string{"leader none", "cut b a", "cut b c", "b1 plans Rank=7"} {
		for _, fault := range s.do(strings.Fields(line)) {
			t.Error(fault)
		}
	}
}
