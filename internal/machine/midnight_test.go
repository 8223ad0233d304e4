package machine

import (
	goflag "flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
)

var midnightKeys = goflag.Int("midnight", 500_000, "the accounts of BenchmarkMidnight")

// beforeMidnight returns a machine whose accounts are all due at 10 s, as a scheduled version begins. It also returns a wake for each, in the table's order.
func beforeMidnight(t testing.TB, accounts int, o Options) (m *Machine, wakes [][]byte) {
	m = start(t, plotGenesis(t), o)
	open := commandsFor(t, m, words{"open", "000000000000", "tick=10"})[0]
	var batch [][]byte
	for i := range accounts {
		copy(firstKey(argsOf(open)), fmt.Sprintf("%012d", i))
		if batch = append(batch, open.Append(nil)); len(batch) == 4000 || i == accounts-1 {
			applyAt(t, m, 0, batch, nil)
			batch = nil
		}
	}
	apply(t, m, commandsFor(t, m, words{"upgrade", "b11x", "at=10"})...)
	view := m.table.View(nil)
	defer view.Close()
	view.Scan(table.Stripes, func(r table.Record) bool {
		wakes = append(wakes, command.Encode(command.Wake{Key: r.Key}))
		return true
	})
	return m, wakes
}

func applyAt(t testing.TB, m *Machine, now int64, commands [][]byte, l Listener) {
	for batch := range slices.Chunk(commands, 4000) {
		if err := m.ApplyAll([]Batch{{Time: now, Commands: batch, Listener: l}}); err != nil {
			t.Fatal(err)
		}
		m.Settle(m.Index())
	}
}

// Each account is woken and read, in any order, so half of the timers run in a call.
func TestMidnightGivesNoCommandATurn(t *testing.T) {
	const accounts = 500
	m, commands := beforeMidnight(t, accounts, Options{Workers: 4, Grain: 1, Patience: -1})
	defer m.Close()
	for i := range accounts {
		commands = append(commands, encodeAll(commandsFor(t, m, words{"look", fmt.Sprintf("%012d", i)}))...)
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(commands), func(i, j int) { commands[i], commands[j] = commands[j], commands[i] })
	applyAt(t, m, 10*second, encodeAll([]command.Command{{Body: command.Ping{}}}), nil) // which the schedule takes as a block of its own
	turns := m.Turns()
	var heard logListener
	applyAt(t, m, 10*second, commands, &heard)
	var got, want []string
	for _, l := range heard {
		got = append(got, logLines(m.Catalog(), l.version, l.log)...)
	}
	for i := range accounts {
		want = append(want, fmt.Sprintf("%012d timer:tick v2 t=10 {what=tick at=10 balance=-2}", i))
	}
	if slices.Sort(got); !slices.Equal(got, want) || m.Turns() != turns {
		t.Errorf("%d commands had a turn, and the steps were %q", m.Turns()-turns, got)
	}
}

// BenchmarkMidnight measures the background alone: a wake for every account, a job, a migration that keeps the old rows, and their drop.
//
//	go test ./internal/machine -run '^$' -bench Midnight -benchtime 1x -midnight 5000000
func BenchmarkMidnight(b *testing.B) {
	for b.Loop() {
		m, wakes := beforeMidnight(b, *midnightKeys, Options{Workers: runtime.NumCPU()})
		began, turns := time.Now(), m.Turns()
		applyAt(b, m, 10*second, wakes, nil)
		b.ReportMetric(float64(len(wakes))/time.Since(began).Seconds(), "wakes/s")
		b.ReportMetric(float64(m.Turns()-turns), "turns")
		for _, pass := range []words{{"job", "bonus", "id=1", "amount=2"}, {"upgrade", "a21", "keep-old"}, {"drop", "record@1"}} {
			apply(b, m, commandsFor(b, m, pass)...)
			for began = time.Now(); m.Catalog().Sweeping(); {
				apply(b, m, command.Command{Body: command.Sweep{}})
			}
			b.ReportMetric(float64(*midnightKeys)/time.Since(began).Seconds(), pass[0]+"-rows/s")
		}
		m.Close()
	}
	b.ReportMetric(0, "ns/op")
}
