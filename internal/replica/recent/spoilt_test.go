package recent

import (
	"errors"
	"io"
	"testing"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine/table"
)

func TestASpoiltBlockIsNeverRead(t *testing.T) {
	records := table.New(1, 0)
	defer records.Close()
	const head = 20
	for _, test := range []struct {
		name           string
		sealed, rewind bool
	}{{"open", false, false}, {"sealed", true, false}, {"open, and then rewound", false, true}, {"sealed, and then rewound", true, true}} {
		w := New(64 << 20)
		defer w.Close()
		for index := range uint64(head) {
			next := invent(records, index+1, 0, 100)
			w.add(&next.Receipt, &next.Written, nil)
		}
		w.Publish(head)
		memory := w.open
		if test.sealed {
			w.seal()
			memory = w.pool.Peek(w.sealed[0].chain.Start())
		}
		if memory[60] ^= 1; test.rewind {
			w.Rewind(head/2, 0)
		}
		c := Cursor{Window: w}
		err := c.Read(head, catalog, func(*feed.Write) bool { return true })
		if !errors.As(err, new(*Gone)) {
			t.Errorf("%s: a reader got through index %d, with %v", test.name, c.After, err)
		}
		if !test.rewind && w.Alarm() == "" {
			t.Errorf("%s: there is no alarm", test.name)
		}
		if s := (Snapshot{Place: at(head / 2)}); w.Holds(s, at(head)) && w.Bequeath(io.Discard, s) == nil && w.Oldest() < s.Index {
			t.Errorf("%s: it was left to the next process", test.name)
		}
	}
}
