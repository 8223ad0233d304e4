package storage

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/consensus"
)

// These seal their inputs, or nothing would get past the checksums.

func sealed(key, body []byte) []byte {
	value := append(make([]byte, sumSize), body...)
	seal(key, value)
	return value
}

func asChunk(payload []byte) []byte {
	return new(chain).seal(append(make([]byte, lengthSize), payload...))
}

// FuzzLogRecords ends a log with any batch and any head. It must open, and read, or say why not.
func FuzzLogRecords(f *testing.F) {
	sound := head{Saved: consensus.Saved{Last: 2, Terms: []consensus.Position{{Term: 1, Index: 1}}}, saves: 9}
	batch, _ := proto.Marshal(entry(1, 2, 10))
	f.Add(batch, sound.value()[sumSize:], uint64(2))
	f.Fuzz(func(t *testing.T, batch, body []byte, last uint64) {
		at := head{Saved: consensus.Saved{Last: last}, saves: 9}
		if h, err := parseHead(at.key(), sealed(at.key(), body)); err == nil {
			if again, err := parseHead(h.key(), h.value()); err != nil || !reflect.DeepEqual(again, h) {
				t.Fatalf("%+v came back as %+v, %v", h, again, err)
			}
		}
		fs := vfs.NewMem()
		d := openTiny(t, fs)
		appendTo(t, d, model{}, 1, 10)
		for _, record := range [][2][]byte{{at.batchKey(last), batch}, {at.key(), body}} {
			check(t, d.log.db.Set(record[0], sealed(record[0], record[1]), pebble.Sync))
		}
		check(t, d.Close())
		d = openTiny(t, fs)
		defer d.Close()
		if saved := d.Saved(); saved.Base.Index < saved.Last && saved.Last < math.MaxUint64 {
			entries, _ := d.Entries(saved.Base.Index+1, saved.Last+1, math.MaxUint64)
			for i, e := range entries {
				if e.GetIndex() != saved.Base.Index+1+uint64(i) {
					t.Fatalf("batch %d came as number %d after %d", e.GetIndex(), i+1, saved.Base.Index)
				}
			}
		}
	})
}

// FuzzIdentity checks that a disk is taken as it is only if its label names us.
func FuzzIdentity(f *testing.F) {
	ours := label{testID, release.Highest}
	line, _ := json.Marshal(ours)
	f.Add(line)
	f.Fuzz(func(t *testing.T, line []byte) {
		root := folder{fs: vfs.NewMem(), path: "/"}
		check(t, root.write(identityName, sealLine(line)))
		if claim(root, testID, slog.New(slog.DiscardHandler)) == nil {
			if found, err := readLabel(root); err != nil || found.Identity != testID || release.Check(found.Level) != nil {
				t.Fatalf("it claimed the disk of %+v, %v", found, err)
			}
		}
	})
}

type script struct {
	io.Reader
	io.Writer
}

// FuzzTransfer plays the other end, of a fetch and of serving. Neither may cost a sound snapshot.
func FuzzTransfer(f *testing.F) {
	source := openTiny(f, vfs.NewMem())
	defer source.Close()
	sound, data := writeState(f, source, 3, 300)
	var sent bytes.Buffer
	check(f, source.ServeSnapshot(script{bytes.NewReader(asChunk([]byte("{}"))), &sent}))
	offered, _ := json.Marshal(offer{&sound})
	f.Add(offered, sent.Bytes()[len(asChunk(offered)):])
	f.Add([]byte(`{"offset": 40, "sum": 1}`), []byte{})
	f.Fuzz(func(t *testing.T, message, rest []byte) {
		peer := func() script { return script{bytes.NewReader(slices.Concat(asChunk(message), rest)), io.Discard} }
		source.ServeSnapshot(peer())
		mustBeLatest(t, source, sound, data)

		d := openTiny(t, vfs.NewMem())
		defer d.Close()
		own, ownData := writeState(t, d, 2, 10)
		if _, err := d.FetchSnapshot(t.Context(), peer()); errors.Is(err, ErrDamaged) {
			t.Fatalf("the fetcher blamed its own disk: %v", err)
		} else if err != nil {
			mustBeLatest(t, d, own, ownData)
		} else {
			mustBeLatest(t, d, sound, data)
		}
	})
}

// FuzzTail reads its input as the end of a write-ahead file, after some sound records if asked, and as a mark and a doubt.
// The part that is kept for Pebble holds those records, and ends cleanly.
func FuzzTail(f *testing.F) {
	fs := vfs.NewMem()
	d := openTiny(f, fs)
	appendTo(f, d, model{}, 1, 10)
	check(f, d.Close())
	sound, err := newestWAL(d.log.dir)
	check(f, err)
	sound.data = sound.data[:sound.replayable()]
	f.Add(sound.data, true)
	f.Add(mark{9, 1}.encode(), false)
	f.Add([]byte(`{"Damaged": true, "After": 7}`), false)
	f.Fuzz(func(t *testing.T, input []byte, afterSound bool) {
		w, least := walFile{number: sound.number, data: input}, 0
		if afterSound {
			w.data, least = slices.Concat(sound.data, input), len(sound.data)
		}
		w.ending()
		if w.data = w.data[:w.replayable()]; len(w.data) < least || w.ending() != endsCleanly {
			t.Fatalf("%d bytes are kept, and end in way %d", len(w.data), w.ending())
		}
		if m, ok := parseMark(input); ok && !slices.Equal(m.encode(), input) {
			t.Fatalf("%x passes for %+v", input, m)
		}
		root := d.log.dir
		check(t, root.write(doubtName, sealLine(input)))
		if doubt, err := readDoubt(root); doubt == nil && err == nil {
			t.Fatalf("%q passes for no doubt", input)
		}
	})
}
