package machine

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// TestMeetings plays the scripts in testdata/meetings, each of which says what happens when two features meet.
// Their rules are testdata/steps, and their times are seconds. A line's answer follows its arrow, and the steps and events that
// it published are indented below it. See commandsFor and meeting.do for the commands.
//
// Every command is also rewound and applied again, and after each the script goes on with a machine restored from a snapshot.
func TestMeetings(t *testing.T) {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and each script has one goroutine")
	}
	t.Parallel()
	paths, _ := filepath.Glob("testdata/meetings/*.txt")
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".txt"), func(t *testing.T) {
			t.Parallel()
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got := (&meeting{t: t}).play(string(want))
			if *rewrite {
				err = os.WriteFile(path, []byte(got), 0o644)
			} else if got != string(want) {
				t.Errorf("%s came to\n%s", path, got)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

type meeting struct {
	t   *testing.T
	m   *Machine
	now int64
}

func (s *meeting) play(script string) string {
	defer func() { s.m.Close() }()
	var out strings.Builder
	for line := range strings.Lines(script) {
		command, _, _ := strings.Cut(strings.TrimSpace(line), " => ")
		switch line[0] {
		case ' ':
		case '#', '\n':
			out.WriteString(line)
		default:
			fmt.Fprintln(&out, strings.TrimSuffix(command+" => "+s.do(strings.Fields(command)), " => "))
		}
	}
	return out.String()
}

func (s *meeting) do(w words) string {
	switch w[0] {
	case "start":
		if s.m != nil {
			s.m.Close()
		}
		s.now, s.m = 0, start(s.t, Genesis{
			Voters: int(cmp.Or(w.number("voters"), 1)), Level: int(cmp.Or(w.number("level"), release.Highest)),
			Module: stepsModule(s.t, w[1]), Limits: settings.Limits{RecordBytes: w.number("record_bytes")},
		}, Options{})
	case "at":
		seconds, _ := strconv.ParseInt(w[1], 10, 64)
		s.now = seconds * second
	case "show":
		return strings.Join(s.show(w[1], w[2:]), "; ")
	default:
		return s.run(commandsFor(s.t, s.m, w))
	}
	return ""
}

func (s *meeting) run(commands []command.Command) string {
	before := observe(s.m)
	first, after := s.apply(commands), observe(s.m)
	if s.m.Rewind(before.Index); observe(s.m) != before {
		s.t.Fatalf("a rewind came to\n%+v\nand not\n%+v", observe(s.m), before)
	}
	again := s.apply(commands)
	saved := save(s.t, s.m.Snapshot())
	s.m.Close()
	if s.m = restore(s.t, saved, Options{Loader: new(loader)}); again != first || observe(s.m) != after {
		s.t.Fatalf("after a rewind and a restore, %q became %q, and\n%+v\nbecame\n%+v", first, again, after, observe(s.m))
	}
	return first
}

func (s *meeting) apply(commands []command.Command) (text string) {
	err := s.m.Apply(s.now, encodeAll(commands), func(i int, r *Receipt) {
		lines := logLines(s.m.Catalog(), r.Version, s.m.Log())
		if len(lines) > 100 { // just how many depends on the fuel that the compiler's code burns
			lines = []string{"(many steps)"}
		}
		text = strings.Join(append([]string{answerText(s.m, methodOf(commands[i]), r)}, lines...), "\n  ")
	})
	if err != nil {
		s.t.Fatal(err)
	}
	return text
}

func (s *meeting) show(what string, keys []string) (lines []string) {
	c, usage := s.m.Catalog(), s.m.Usage()
	switch what {
	case "bytes":
		return []string{fmt.Sprint(usage.Bytes)}
	case "held":
		return []string{fmt.Sprint(s.timers().RepairNeeded)}
	case "probation":
		return []string{pairs("verdict", c.Active().Probation.Verdict, "calls", usage.Probation.Calls, "failures", usage.Probation.Failures)}
	case "pass":
		g := c.Migration
		if g == nil {
			return []string{"none"}
		}
		kind := []string{"migration", "job", "drop"}[g.Kind]
		return []string{kind + " " + pairs("left", usage.Unconverted, "stuck", g.Stuck, "failed", g.Failed, "paused", codec.Flag(g.Paused), "layouts", usage.Layouts())}
	case "verdicts":
		for _, v := range c.Versions {
			lines = append(lines, pairs("version", v.Number, "verdict", v.Probation.Verdict))
		}
	case "modules":
		return []string{fmt.Sprint(s.timers().Modules)}
	case "jobs":
		for _, j := range c.Jobs {
			lines = append(lines, pairs("id", j.ID, "total", j.Total, "failed", j.Failed, "ended", codec.Flag(j.EndedAt != 0), "stopped", codec.Flag(j.Stopped)))
		}
	}
	for _, key := range keys {
		lines = append(lines, key+": "+s.showKey(what, key))
	}
	return lines
}

func (s *meeting) timers() *status.Timers {
	s.m.Scan(Scan{Now: s.now, Most: 100, Again: true})
	contents := s.m.Contents()
	return s.m.Catalog().DescribeTimers(&contents, s.now)
}

func (s *meeting) showKey(what, key string) string {
	value, layout, found := s.m.Peek([]byte(key))
	stored, c := table.Record{Key: []byte(key), Value: value, Layout: layout}, s.m.Catalog()
	var e entry.Entry
	if !found {
		return "none"
	} else if what == "waking" {
		return fmt.Sprint(s.m.MayWake(stored))
	} else if err := c.Decode(&e, stored); err != nil {
		s.t.Fatal(err)
	}
	var parts []string
	for _, row := range e.Rows {
		parts = append(parts, c.Tables[row.Table].String())
	}
	for _, t := range e.Timers {
		parts = append(parts, c.Timers[t.ID].Name)
	}
	return strings.Join(parts, " ")
}
