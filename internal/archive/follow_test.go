package archive

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
)

func TestAFollowerGetsEachWriteOnceItIsAttested(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	state, err := open(t, l.dir).Load(t.Context(), node.End)
	must(t, err)
	defer state.Close()
	var held Held[uint64]
	var got, want []uint64
	enough := errors.New("enough")
	err = state.Follow(t.Context(), func(_ []byte, r *machine.Receipt) {
		if images, _ := state.Machine().Images(nil); len(images) == 1 && images[0].Wrote {
			held.Add(r.Index, r.Index)
		}
	}, nil, func(atEnd bool) error {
		held.Release(state.Attested(), func(index uint64) error { got = append(got, index); return nil })
		if len(got) == 3 {
			return enough
		} else if atEnd && len(got) == len(want) {
			want = append(want, l.add(t, 1)[0].Index)
		}
		return nil
	})
	if err != enough || !slices.Equal(got, want) {
		t.Fatalf("got the writes %v and %v, want %v", got, err, want)
	}

	l.addAndAwait(t)
	l.addAndAwait(t)
	stop()
	must(t, os.Remove(filepath.Join(l.dir, segmentName(state.Segment()))))
	if err := state.Follow(t.Context(), nil, nil, func(bool) error { return nil }); !isMissing(err) {
		t.Errorf("without the next segment, got %v", err)
	}
}

func TestNothingIsReleasedBeyondTheIndex(t *testing.T) {
	var held Held[string]
	held.Add(5, "a")
	held.Add(9, "b")
	var got []string
	held.Release(8, func(s string) error { got = append(got, s); return nil })
	if !slices.Equal(got, []string{"a"}) || held.Len() != 1 {
		t.Errorf("released %v, and holds %d", got, held.Len())
	}
}
