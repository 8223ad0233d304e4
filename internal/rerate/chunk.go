package rerate

import (
	"bytes"
	"sync"
	"sync/atomic"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// A chunk ends at so many bytes, however few commands it has.
const chunkBytes = 64 << 20

// A chunk is a copy of some consecutive commands that met the same code, with the entries that they really used.
type chunk struct {
	catalog *lifecycle.Catalog
	heard   *lifecycle.Catalog // the latest that is known to have the same code
	index   uint64             // of its last command
	time    int64
	beyond  bool // it comes after the courses are compared
	events  []event
	images  []machine.Image
	arena
}

// An event is a command that stored something or is to be run again, or one entry's part in a sweep step.
type event struct {
	index  uint64
	time   int64
	images []machine.Image
	log    entry.Log
	swept  bool

	// These are set for a write that ran.
	method   *schema.Method
	by, args []byte
	outcome  machine.Outcome

	// These belong to the schedule.
	strays  []machine.Image // keys that only the other course uses, as the real one had them
	shards  []uint16
	arrived atomic.Int32
}

func (e *event) ok() bool { return e.outcome == machine.OK }

// filling returns the chunk for the next command.
func (w *World) filling(c *lifecycle.Catalog) *chunk {
	if n := len(w.held); n > 0 {
		last := w.held[n-1]
		if last.beyond == w.beyond && len(last.events) < w.ChunkCommands && last.bytes < chunkBytes && (last.heard == c || sameCode(last.catalog, c)) {
			last.heard = c
			return last
		}
	}
	next := new(chunk)
	if n := len(w.spare); n > 0 {
		next, w.spare = w.spare[n-1], w.spare[:n-1]
	}
	next.reset()
	next.catalog, next.heard, next.beyond, next.events, next.images = c, c, w.beyond, next.events[:0], next.images[:0]
	w.held = append(w.held, next)
	return next
}

// add copies the command that the world is hearing.
func (c *chunk) add(w *World, encoded []byte, r *machine.Receipt) {
	c.index, c.time = w.real.Index(), w.real.Time()
	if command.KindOf(encoded) == command.KindSweep {
		c.addSweep(w.images, w.real.Log())
		return
	}
	written, wrote := w.real.Written()
	wanted := wrote && (r.Outcome == machine.OK || w.AsSent)
	for i := range w.images {
		wanted = wanted || w.images[i].Wrote
	}
	if !wanted {
		return
	}
	e := c.addEvent(w.images, w.real.Log())
	if wrote {
		e.method = &c.catalog.Active().Description.Methods[written.Method]
		e.by, e.args, e.outcome = c.hold(written.By), c.hold(written.Args), r.Outcome
	}
}

func (c *chunk) addSweep(images []machine.Image, log entry.Log) {
	logs := map[string]entry.Log{}
	for step := range log.Steps() {
		own := logs[string(step.Key)]
		own.Add(&step)
		logs[string(step.Key)] = own
	}
	for i := range images {
		c.addEvent(images[i:i+1], logs[string(images[i].Key)]).swept = true
	}
}

func (c *chunk) addEvent(images []machine.Image, log entry.Log) *event {
	first := len(c.images)
	for i := range images {
		image := &images[i]
		key := c.hold(image.Key)
		before := c.holdRecord(key, image.Before)
		after := before
		if image.Wrote {
			after = c.holdRecord(key, image.After)
		}
		c.images = append(c.images, machine.Image{Key: key, Before: before, After: after, Wrote: image.Wrote})
	}
	c.events = append(c.events, event{index: c.index, time: c.time, images: c.images[first:], log: c.hold(log)})
	return &c.events[len(c.events)-1]
}

// later finds what the real course had at an earlier index. It is built only if someone asks.
type later struct {
	once   sync.Once
	writes map[string][]write
}

type write struct {
	index  uint64
	before table.Record
}

// realAt returns a real entry as it was after the command at an index, which is no earlier than the first chunk.
// It is valid until the worker reads another.
func (k *worker) realAt(key []byte, index uint64) table.Record {
	l := &k.later
	l.once.Do(func() {
		l.writes = map[string][]write{}
		for _, c := range k.held {
			for i := range c.events {
				for _, image := range c.events[i].images {
					if image.Wrote {
						l.writes[string(image.Key)] = append(l.writes[string(image.Key)], write{c.events[i].index, image.Before})
					}
				}
			}
		}
	})
	for _, w := range l.writes[string(key)] {
		if w.index > index {
			return w.before
		}
	}
	if k.read != k.real {
		k.read, k.reader = k.real, k.real.NewReader()
	}
	return k.reader.Get(key)
}

// An arena holds copies until it is reset, and then uses the same memory again.
type arena struct {
	blocks [][]byte
	used   int // blocks
	bytes  int
}

func (a *arena) reset() { a.used, a.bytes = 0, 0 }

func (a *arena) hold(b []byte) []byte {
	const block = 1 << 20
	if a.bytes += len(b); len(b) == 0 || len(b) > block {
		return bytes.Clone(b)
	}
	if a.used == 0 || len(a.blocks[a.used-1])+len(b) > block {
		if a.used == len(a.blocks) {
			a.blocks = append(a.blocks, make([]byte, block))
		}
		a.blocks[a.used] = a.blocks[a.used][:0]
		a.used++
	}
	last := &a.blocks[a.used-1]
	n := len(*last)
	*last = (*last)[:n+len(b)]
	copy((*last)[n:], b)
	return (*last)[n : n+len(b) : n+len(b)]
}

// holdRecord copies a record, whose key is held already.
func (a *arena) holdRecord(key []byte, r table.Record) table.Record {
	if r.Key == nil {
		return table.Record{}
	}
	return table.Record{Key: key, Value: a.hold(r.Value), Layout: r.Layout}
}

func same(a, b table.Record) bool {
	return (a.Key == nil) == (b.Key == nil) && a.Layout == b.Layout && bytes.Equal(a.Value, b.Value)
}
