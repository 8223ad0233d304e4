package archive

import (
	"bytes"
	"crypto/sha256"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// FuzzSegment gives any bytes a sound checksum, as someone who can write to the store could.
// What decodes can be encoded again, and its batches can be read without a panic.
func FuzzSegment(f *testing.F) {
	batch := wire.AppendParcel(wire.AppendBatchHeader(nil, 1, wire.Seal{}), 1, 1, wire.AppendSized(nil, []byte("command")))
	after := consensus.Position{Term: 1, Index: 7}
	seed := encoded(&segment{header: header{Cluster: "c", Number: 1, After: after}, batches: []consensus.Batch{{Position: after, Data: batch}}})
	f.Add(seed[:len(seed)-sha256.Size])
	f.Fuzz(func(t *testing.T, body []byte) {
		sum := sha256.Sum256(body)
		s := decodeSegment(slices.Concat(body, sum[:]))
		if s == nil {
			return
		}
		if again := decodeSegment(encoded(s)); !reflect.DeepEqual(again, s) {
			t.Fatalf("%+v came back as %+v", s, again)
		}
		if next := s.next(); next.After.Index-s.After.Index != uint64(len(s.batches)) {
			t.Fatalf("%+v is followed by %+v", s, next)
		}
		for _, b := range s.batches {
			new(wire.Batch).Parse(b.Data)
		}
	})
}

// FuzzNames reads its input as the name of a segment or a snapshot, as a manifest, and as the start of a snapshot.
// No two names stand for one object.
func FuzzNames(f *testing.F) {
	f.Add([]byte(segmentName(1234)))
	f.Add([]byte("snapshots/000000000001_80_20270104T153000.250000000Z_v1_0123abcd_0123456789abcdef0123456789abcdef_copied.backup"))
	f.Add([]byte(`{"format": "rulebook archive 1", "cluster": "c"}`))
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, input []byte) {
		name := string(input)
		if number, ok := parseSegmentName(name); ok && segmentName(number) != name {
			t.Errorf("%q passes for segment %d", name, number)
		}
		if s, ok := parseSnapshotName(name); ok && (s.Name() != name || !filepath.IsLocal(name)) {
			t.Errorf("%q passes for %+v", name, s)
		}
		must(t, os.WriteFile(filepath.Join(dir, manifestName), input, 0o600))
		Open(t.Context(), folder(t, dir))
		if _, err := node.OpenReplay(bytes.NewReader(input)); err == nil {
			t.Errorf("%q passes for a snapshot", input)
		}
	})
}
