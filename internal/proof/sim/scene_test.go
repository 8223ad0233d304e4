package sim

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/rehearsal/past"
)

// audience takes the scene that one replica shows it.
type audience struct {
	w     *world
	cue   command.ID
	scene *past.Scene
}

func (a *audience) Cue() command.ID        { return a.cue }
func (a *audience) Abandon(error)          { a.w.note("abandoned a rehearsal") }
func (a *audience) Show(scene *past.Scene) { a.scene = scene }

// pinScenes has every replica that will wait for a new cue, and orders that. The returned function compares what they showed.
func (w *world) pinScenes() (compare func()) {
	var cue command.ID
	binary.LittleEndian.PutUint64(cue[:], w.rng.Uint64())
	binary.LittleEndian.PutUint64(cue[8:], w.rng.Uint64())
	var audiences []*audience
	w.each(func(h *host) {
		if a := (&audience{w: w, cue: cue}); h.boot != nil && h.boot.replica.Admit(a) == nil {
			audiences = append(audiences, a)
		}
	})
	if b := w.anyHost().boot; b != nil {
		ping := (&command.Command{ID: cue, Body: command.Ping{}}).Append(nil)
		b.on(0, func() { b.replica.Submit(ping, func(machine.Receipt, error) {}) })
	}
	return func() {
		var scenes []*past.Scene
		var since uint64
		for _, a := range audiences {
			if a.scene != nil {
				scenes, since = append(scenes, a.scene), max(since, a.scene.Since)
			}
		}
		var first string
		for i, scene := range scenes {
			if text := spell(scene, since); i == 0 {
				first = text
			} else if w.note("compared scenes"); text != first {
				w.fail("scenes", "one replica showed %s, and another %s", first, text)
			}
		}
	}
}

// spell writes out a scene's calls, the accounts before them, and all records after.
func spell(scene *past.Scene, since uint64) string {
	defer scene.Close()
	stretch := scene.After(since)
	text := fmt.Appendln(nil, scene.Index(), stretch.Calls)
	for account := range accounts {
		r, found := stretch.Get([]byte(strconv.Itoa(account)))
		text = fmt.Appendln(text, r, found)
	}
	scene.Records.Scan(table.Stripes, func(r table.Record) bool {
		text = fmt.Appendln(text, r)
		return true
	})
	return string(text)
}

// Whatever is rewound, forked or restarted meanwhile, replicas that show a scene for one cue show the same.
func TestScenesAgreeThroughStorms(t *testing.T) {
	t.Parallel()
	seeds, stats := uint64(40), Stats{}
	if testing.Short() {
		seeds = 8
	}
	for seed := range seeds {
		w := newWorld(rules(t), rand.New(rand.NewPCG(seed, 0)), 5, nil)
		w.stats = stats
		sizes := w.pickSizes()
		sizes.Past = pick(w, 1<<10, 64<<10)
		var comparisons []func()
		err := w.play(sizes, func() {
			w.brewStorm()
			w.startClients()
			for range stormLasts / (100 * time.Millisecond) {
				comparisons = append(comparisons, w.pinScenes())
				w.runFor(100 * time.Millisecond)
			}
			for _, compare := range comparisons {
				compare()
			}
		})
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if t.Log(stats); stats["compared scenes"] == 0 || stats["abandoned a rehearsal"] == 0 {
		t.Errorf("the storms tested too little: %v", stats)
	}
}

// A large batch is compressed, and then the bytes of a cue need not appear in it.
func TestACueIsFoundInACompressedBatch(t *testing.T) {
	t.Parallel()
	w := newWorld(rules(t), rand.New(rand.NewPCG(1, 0)), 3, nil)
	err := w.play(w.pickSizes(), func() {
		a, b := &audience{w: w, cue: command.ID([]byte("a cue, of sorts."))}, w.machines[1].boot
		w.runUntil(time.Minute, func() bool { return b.replica.Admit(a) == nil })
		echo := command.Command{Body: command.Call{Method: "unknown", Args: bytes.Repeat(a.cue[:12], 1000)}}
		b.on(0, func() {
			for _, c := range []command.Command{echo, {ID: a.cue, Body: command.Ping{}}} {
				b.replica.Submit(c.Append(nil), func(machine.Receipt, error) {})
			}
		})
		if !w.runUntil(time.Minute, func() bool { return a.scene != nil }) {
			w.fail("scenes", "the replica missed its cue")
		}
		a.scene.Close()
	})
	if err != nil {
		t.Fatal(err)
	}
}
