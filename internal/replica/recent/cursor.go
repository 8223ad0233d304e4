package recent

import (
	"bytes"
	"fmt"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/replica/wire"
)

// Gone says that a window no longer holds what follows a reader's index, or never did.
type Gone struct{ Oldest uint64 }

func (g *Gone) Error() string { return fmt.Sprintf("the feed here begins after index %d", g.Oldest) }

// Cursor is one reader's place. Beside its filter, it holds a copy of one block and nothing else.
type Cursor struct {
	Window *Window
	Filter feed.Filter
	After  uint64 // every write up to this index has been read

	block  []byte
	record record
	write  feed.Write
}

// Read passes on the next writes that the filter chooses, up to a released index and from one block at most,
// until take reports false. A write is valid until take returns, and the bytes in it until the next Read. The catalog must
// be as new as that index. The error is a *Gone.
func (c *Cursor) Read(released uint64, catalog *lifecycle.Catalog, take func(*feed.Write) (more bool)) (err error) {
	var after, through uint64
	if c.block, after, through, err = c.Window.copyBlock(c.block[:0], c.After); err != nil {
		return err
	}
	through = min(through, released)
	r, from := &c.record, wire.Reader{Rest: c.block}
	r.context = context{index: after}
	if through <= c.After || !c.mayMatch() {
		from.Rest = nil
	}
	for len(from.Rest) > 0 {
		if r.next(&from); r.index > through {
			break
		}
		if r.index > c.After {
			if r.fill(&c.write, catalog); c.Filter.Match(&c.write) && !take(&c.write) {
				through = r.index
				break
			}
		}
	}
	c.After = max(c.After, through)
	return nil
}

// mayMatch spares a search for one key the decoding of blocks in which it does not appear.
func (c *Cursor) mayMatch() bool {
	return len(c.Filter.Keys) != 1 || bytes.Contains(c.block, []byte(c.Filter.Keys[0]))
}
