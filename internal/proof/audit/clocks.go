package main

import (
	"encoding/binary"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/audit/history"
)

// offsetClock is added to package time. It maps the switch "clock", which holds the seconds to add to the wall clock.
const offsetClock = `
var offset = func() *int64 {
	folder, _ := syscall.Getenv("RULEBOOK_FAULTS")
	file, _ := syscall.Open(folder+"/clock", syscall.O_RDONLY, 0)
	page, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*int64)(unsafe.Pointer(&page[0]))
}()
`

// buildSkewed makes a rulebook whose wall clock can be set while it runs. Linux gives no process a wall clock of its own, so it overlays Go's.
var buildSkewed = sync.OnceValue(func() string {
	folder, original := must(os.MkdirTemp(*dir, "skewed-")), filepath.Join(run(".", "go", "env", "GOROOT"), "src", "time", "time.go")
	text := strings.NewReplacer(`_ "unsafe"`, `"syscall"; "unsafe"`, ":= runtimeNow()\n", ":= runtimeNow(); sec += *offset\n").Replace(string(must(os.ReadFile(original))))
	check(os.WriteFile(folder+"/time.go", []byte(text+offsetClock), 0o644))
	check(os.WriteFile(folder+"/overlay.json", must(json.Marshal(map[string]any{"Replace": map[string]string{original: folder + "/time.go"}})), 0o644))
	compile(source(), folder+"/rulebook", "-overlay", folder+"/overlay.json")
	return folder + "/rulebook"
})

func (a *audit) setClock(replica int, offset time.Duration) {
	file := must(os.OpenFile(a.replicas[replica].Switch("clock"), os.O_WRONLY|os.O_CREATE, 0o644))
	check(binary.Write(file, binary.NativeEndian, int64(offset.Seconds())))
	check(file.Close())
}

// skew sets the clocks of three voters and two observers ahead, then behind, and then to jump about, each time under random faults.
// Logged time must stay true, the three must raise alarms, and a key must get its first answer at every member.
func (a *audit) skew() {
	restartAs := func(prefix ...string) {
		a.slay(members...)
		for _, i := range members {
			a.setClock(i, 0)
			a.replicas[i].Prefix = prefix
		}
		a.start(members...)
		a.mustRecover("a restart with other clocks")
	}
	restartAs("sh", "-c", `shift; exec "$0" "$@"`, buildSkewed())
	defer restartAs()
	const day = 24 * time.Hour
	for _, offsets := range [][]time.Duration{{400 * day}, {-20 * time.Minute}, {-10 * time.Minute, -time.Minute, 2 * time.Minute, 7 * time.Minute, 2 * day}} {
		three, from := a.lineup()[:3], a.now()
		wrong := slices.Concat(three, a.shuffled(observers)[:2])
		a.did("wrong clock", wrong...)
		stopClocks := a.repeat(func(random *rand.Rand) {
			for _, i := range wrong {
				a.setClock(i, offsets[random.IntN(len(offsets))])
			}
			time.Sleep(3 * time.Second)
		})
		stopKeys := a.keepKnocking()
		a.mustAnswer("their clocks are wrong", wrong...)
		a.plan(a.next(0, "none"), 10*time.Second)
		a.rage(voters, nil, 8)
		a.mustRecover("faults among wrong clocks")
		stopClocks()
		for _, i := range three {
			if !eventually(patience/3, func() bool { return strings.Contains(strings.Join(a.status(i).Alarms, "\n"), "clock is") }) {
				a.fail("skew", "a wrong clock raises no alarm: %+v", a.status(i))
			}
		}
		stopKeys()
		for _, i := range wrong {
			a.setClock(i, 0)
		}
		a.history.Skews = append(a.history.Skews, history.Note{Span: history.Span{From: from, To: a.now()}, Replicas: names(three)})
		time.Sleep(5 * time.Second) // a clock that has been corrected still counts as wrong for a moment
	}
}

// keepKnocking sends keys with the usual lifetime to one member after another. Each must be answered alike, and kept for five minutes.
func (a *audit) keepKnocking() (stop func()) {
	var keys []uint64
	firsts := map[uint64]history.Attempt{}
	return a.repeat(func(random *rand.Rand) {
		time.Sleep(20 * time.Millisecond)
		if len(keys) == 0 || random.IntN(5) == 0 {
			keys = append(keys, a.tokens.Add(1))
		}
		i, key := members[random.IntN(len(members))], keys[random.IntN(len(keys))]
		switch got, first := a.knock(i, key, 0), firsts[key]; {
		case got.Answer == nil:
			if !got.Retryable {
				a.fail("retryable", "a key at %s: %+v", roster[i], got)
			}
		case time.Duration(got.KeptUntil-got.Answer.Time).Round(time.Minute) != 5*time.Minute:
			a.fail("kept", "at %s a key ran at %d, and is kept until %d", roster[i], got.Answer.Time, got.KeptUntil)
		case first.Answer == nil:
			firsts[key] = got
		case *got.Answer != *first.Answer && got.Answer.Time < first.KeptUntil:
			a.fail("kept", "%+v became %+v at %s", *first.Answer, *got.Answer, roster[i])
		}
	})
}
