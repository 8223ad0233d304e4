package rerate

import (
	"bytes"
	"slices"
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
	homes   []uint16 // for each event: the shard of all its keys, or else several or none
	lanes   []lane
}

// A lane holds the copies that one goroutine makes.
type lane struct {
	images []machine.Image
	ran    machine.Ran
	arena
	_ [64]byte // keeps two lanes out of one cache line
}

// An event is a command, or one entry's part in a sweep step. It is left blank if it stored nothing, and is not to be run again.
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

// filling returns the chunk for the next commands.
func (w *World) filling(c *lifecycle.Catalog, beyond bool) *chunk {
	if n := len(w.held); n > 0 {
		last := w.held[n-1]
		if last.beyond == beyond && len(last.events) < w.ChunkCommands && last.bytes() < chunkBytes && (last.heard == c || sameCode(last.catalog, c)) {
			last.heard = c
			return last
		}
	}
	next := &chunk{lanes: make([]lane, 2*w.Workers)}
	if n := len(w.spare); n > 0 {
		next, w.spare = w.spare[n-1], w.spare[:n-1]
	}
	for i := range next.lanes {
		l := &next.lanes[i]
		l.reset()
		l.images = l.images[:0]
	}
	next.catalog, next.heard, next.beyond, next.events, next.homes = c, c, beyond, next.events[:0], next.homes[:0]
	w.held = append(w.held, next)
	return next
}

func (c *chunk) bytes() (n int) {
	for i := range c.lanes {
		n += c.lanes[i].bytes
	}
	return n
}

// extend makes room for more events, and returns the position of the first.
func (c *chunk) extend(more int) int {
	n := len(c.events)
	c.events, c.homes = slices.Grow(c.events, more)[:n+more], slices.Grow(c.homes, more)[:n+more]
	return n
}

// add copies the commands between two positions.
func (c *chunk) add(a machine.Applied, from, to int, asSent bool) {
	const leastShare = 32
	c.index, c.time = a.Place(to - 1)
	if first := &c.lanes[0].ran; to-from == 1 {
		if a.Read(from, first); first.Kind == command.KindSweep {
			c.addSweep(first)
			return
		}
	}
	base, parts := c.extend(to-from)-from, min(len(c.lanes), 1+(to-from)/leastShare)
	a.Spread(parts, func(part int) {
		l := &c.lanes[part]
		for i := from + (to-from)*part/parts; i < from+(to-from)*(part+1)/parts; i++ {
			r, e := &l.ran, &c.events[base+i]
			a.Read(i, r)
			*e, c.homes[base+i] = event{}, none
			e.index, e.time = a.Place(i)
			if !(r.Wrote && (r.Outcome == machine.OK || asSent)) && !slices.ContainsFunc(r.Images, func(image machine.Image) bool { return image.Wrote }) {
				continue
			}
			if c.fill(l, base+i, r.Images, r.Log); r.Wrote {
				e.method = &c.catalog.Active().Description.Methods[r.Method]
				e.by, e.args, e.outcome = l.hold(r.By), l.hold(r.Args), r.Outcome
			}
		}
	})
}

func (c *chunk) addSweep(r *machine.Ran) {
	logs := map[string]entry.Log{}
	for step := range r.Log.Steps() {
		own := logs[string(step.Key)]
		own.Add(&step)
		logs[string(step.Key)] = own
	}
	base := c.extend(len(r.Images))
	for i := range r.Images {
		c.events[base+i] = event{index: c.index, time: c.time, swept: true}
		c.fill(&c.lanes[0], base+i, r.Images[i:i+1], logs[string(r.Images[i].Key)])
	}
}

// fill gives the event at a position copies of its images and its log.
func (c *chunk) fill(l *lane, position int, images []machine.Image, log entry.Log) {
	first := len(l.images)
	for i := range images {
		image := &images[i]
		key := l.hold(image.Key)
		before := l.holdRecord(key, image.Before)
		after := before
		if image.Wrote {
			after = l.holdRecord(key, image.After)
		}
		l.images = append(l.images, machine.Image{Key: key, Before: before, After: after, Wrote: image.Wrote})
	}
	e := &c.events[position]
	e.images, e.log, c.homes[position] = l.images[first:], l.hold(log), several
	if len(images) == 1 {
		c.homes[position], e.shards = shardOf(images[0].Key), c.homes[position:position+1]
	}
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
	const block = 256 << 10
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
