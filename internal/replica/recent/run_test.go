package recent

import (
	"encoding/binary"
	"slices"
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine/table"
)

// A reader that cannot reach a released index asks again at once. If the machine halts, no Publish comes to end that.
func TestARunThatBeginsABlockHidesNoPublishedIndex(t *testing.T) {
	records, w := table.New(1, 0), New(1<<20)
	defer records.Close()
	defer w.Close()
	const released = 10 // the commands after the first are reads
	first, next := invent(records, 1, 0, blockBytes-1000), invent(records, released+2, 0, 2000)
	w.add(&first.Receipt, &first.Written, nil)
	w.Publish(released)
	run := (&context{vague: true}).append(nil, &next.Receipt, &next.Written, nil)
	w.addPrepared(binary.LittleEndian.AppendUint64(run, next.Index))

	c := Cursor{Window: w}
	expect := func(through uint64, want *written) {
		var got []string
		for range 2 { // blocks
			err := c.Read(through, catalog, func(w *feed.Write) bool {
				got = append(got, describe(w))
				return true
			})
			if err != nil {
				t.Fatal(err)
			}
		}
		if c.After != through || !slices.Equal(got, []string{want.String()}) {
			t.Fatalf("the reader got %d writes up to index %d, want one up to %d", len(got), c.After, through)
		}
	}
	expect(released, first)
	w.Publish(next.Index)
	expect(next.Index, next)
}
