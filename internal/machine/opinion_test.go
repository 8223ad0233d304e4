package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/rulebook/internal/release"
)

// A second opinion writes, emits and settles like any call, and none of that may last.
func TestSecondOpinionsAmidStepsLeaveNoTrace(t *testing.T) {
	t.Parallel()
	secondOpinionsLeaveNoTrace(t, 5)
	secondOpinionsLeaveNoTrace(t, release.Highest)
}

func secondOpinionsLeaveNoTrace(t *testing.T, level int) {
	genesis := plotGenesis(t)
	genesis.Level = level
	newWild := func() *wild {
		return &wild{showing: &showing{Rand: rand.New(rand.NewPCG(1, 43)), t: t, m: start(t, genesis, Options{}), lines: map[string][]string{}}}
	}
	asking, control := newWild(), newWild()
	defer asking.m.Close()
	defer control.m.Close()
	play := func(texts ...string) {
		var lines, without []words
		for _, text := range texts {
			lines, without = append(lines, strings.Fields(text)), append(without, strings.Fields(strings.TrimSuffix(text, "rises")))
		}
		asking.now += 2 * second
		control.now = asking.now
		got, want := asking.run(lines...), control.run(without...)
		if got != want || !slices.Equal(asking.latest, control.latest) || asking.m.table.Sum() != control.m.table.Sum() {
			t.Fatalf("%q came to %q and %q, and without opinions to %q and %q", texts, got, asking.latest, want, control.latest)
		}
		asking.after = append(asking.after, observe(asking.m))
	}
	for i := range 60 {
		play(fmt.Sprintf("open %s once=%d", plotKey(i), 130+i), "pay "+plotKey(i))
	}
	play("upgrade b11t window=1000 rises") // which has another position for its timer
	play("job bonus id=1 amount=3")
	pay := func() string {
		return fmt.Sprintf("pay %s other=%s amount=7 note=%s", asking.key(), asking.key(), oneOf(asking.Rand, "", "decline", "decline"))
	}
	for range 60 {
		play(pay(), pay(), "wake "+asking.key(), pay(), fmt.Sprint("arm ", asking.key(), " once=", asking.now/second+9), pay())
	}
	position, _ := asking.m.Catalog().Active().Description.Method("pay")
	if level == 5 && asking.m.methods.Trials[position].Inquiry.After == 0 {
		t.Errorf("no inquiry has ended: %+v", asking.m.methods.Trials[position])
	}
	if level > 5 {
		if now := asking.m.counts.Probation.Methods[position].Now.Total(); now.Declined < max(now.Calls/2, 64) {
			t.Errorf("too few were declined to have had opinions: %+v", now)
		}
	}
	asking.follow(genesis)
}
