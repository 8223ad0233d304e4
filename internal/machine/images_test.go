package machine

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/release"
)

// Random histories of calls, timers, jobs, migrations, repairs and rollbacks are run again on a machine that keeps images.
func TestImagesAccountForEveryChange(t *testing.T) {
	if testing.Short() {
		t.Skip("the short tests are for the race detector, and each history has one goroutine")
	}
	t.Parallel()
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			g := Genesis{Seed: seed, Voters: 1, Level: release.Highest, Module: stepsModule(t, "a11xpk")}
			s := &twinSearch{
				showing: &showing{Rand: rand.New(rand.NewPCG(seed, 6)), t: t, m: start(t, g, Options{}), lines: map[string][]string{}},
				without: regexp.MustCompile("nothing"), bonus: 3,
			}
			defer func() { s.m.Close() }()
			for range 60 {
				s.play()
			}
			m := start(t, g, Options{Workers: 3, Grain: 1})
			defer m.Close()
			m.KeepImages()
			entries := map[string]table.Record{}
			for i := range s.batches {
				s.batches[i].Emit = func(_ int, r *Receipt) { checkImages(t, m, r, entries) }
			}
			if err := m.ApplyAll(s.batches); err != nil || m.Chain() != s.m.Chain() {
				t.Fatalf("keeping images changed the results: %v", err)
			}
			wantRecords(t, m, entries)
		})
	}
}

func checkImages(t *testing.T, m *Machine, r *Receipt, entries map[string]table.Record) {
	images, catalog := m.Images(nil)
	settler := NewSettler(catalog, new(loader))
	defer settler.Close()
	var got, want []string
	text := func(s *entry.Step) string {
		return fmt.Sprint(s.Kind, s.Key, s.Version, s.Position, s.Reason, s.Events)
	}
	for step := range m.Log().Steps() {
		if step.Kind != entry.ConversionStep {
			want = append(want, text(&step))
		}
	}
	_, called := m.Written()
	for _, image := range images {
		key := string(image.Key)
		if !sameRecord(image.Before, entries[key]) || !sameRecord(image.After, m.Current(image.Key)) {
			t.Fatalf("index %d has the image %v of what was %v", m.Index(), image, entries[key])
		}
		entries[key] = m.Current(image.Key)
		seen := image.Before
		err := settler.Steps(&image, m.Time(), func(s *Stage) error {
			if seen = s.Record; s.Ran {
				got = append(got, text(&s.Step))
			}
			seen.Value = bytes.Clone(seen.Value)
			return nil
		})
		if wrote := called && r.Outcome == OK; err != nil || !wrote && !sameRecord(seen, image.After) {
			t.Fatalf("at index %d, the steps of %v end with %v and %v", m.Index(), image, seen, err)
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("at index %d, got the steps %v, want %v", m.Index(), got, want)
	}
}

func wantRecords(t *testing.T, m *Machine, entries map[string]table.Record) {
	snapshot := m.Snapshot()
	defer snapshot.Close()
	var buf []byte
	for part, err := range snapshot.Parts() {
		if err == nil {
			err = part.Read(&buf, func(r table.Record) error {
				if !sameRecord(r, entries[string(r.Key)]) {
					return fmt.Errorf("no image gave %v", r)
				}
				delete(entries, string(r.Key))
				return nil
			})
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for key, r := range entries {
		if r.Key != nil {
			t.Errorf("no image deleted %q", key)
		}
	}
}
