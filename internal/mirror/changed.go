package mirror

import (
	"cmp"
	"slices"
)

// A mark says that the entries have every change up to an index. The time is that of the next change, or of the index itself.
type mark struct{ index, time int64 }

// unloaded is the mark of entries that are being loaded afresh.
var unloaded = mark{index: -1}

// changed holds the keys whose entries are yet to be written. A key that changes again meanwhile is written once,
// so a database that is slow gets fewer writes.
type changed struct {
	called  keyList // by calls and timers. These go first
	waiting map[string]struct{}
	swept   keyList // by the sweep or a recount, which come to each key once, and would make the map huge
}

// A keyList is a queue of keys, without a pointer for each.
type keyList []keyBlock

type keyBlock struct {
	after mark   // comes before the change of each
	keys  []byte // each after its length
	count int
}

const keyBlockBytes = 16 << 10

func (l *keyList) add(key []byte, after mark) {
	if n := len(*l); n == 0 || len((*l)[n-1].keys) >= keyBlockBytes || after.index < (*l)[n-1].after.index {
		*l = append(*l, keyBlock{after: after})
	}
	b := &(*l)[len(*l)-1]
	b.keys, b.count = append(append(b.keys, byte(len(key))), key...), b.count+1
}

// take removes keys from the front, for as long as visit wants more.
func (l *keyList) take(visit func(key []byte) (more bool)) {
	for more := true; more && len(*l) > 0; {
		b := &(*l)[0]
		end := 1 + int(b.keys[0])
		more = visit(b.keys[1:end])
		if b.keys, b.count = b.keys[end:], b.count-1; b.count == 0 {
			*b, *l = keyBlock{}, (*l)[1:]
		}
	}
}

func (c *changed) add(key []byte, after mark, swept bool) {
	if swept {
		c.swept.add(key, after)
	} else if _, there := c.waiting[string(key)]; !there {
		if c.waiting == nil {
			c.waiting = map[string]struct{}{}
		}
		c.waiting[string(key)] = struct{}{}
		c.called.add(key, after)
	}
}

// take gives visit keys until it has had enough: first from those that were called, and then from the swept. A key may come twice.
func (c *changed) take(visit func(key []byte, swept bool) (more bool)) {
	c.called.take(func(key []byte) bool {
		delete(c.waiting, string(key))
		return visit(key, false)
	})
	c.swept.take(func(key []byte) bool { return visit(key, true) })
}

// through returns how far the entries get once all that was taken is written, given the machine's own mark.
func (c *changed) through(now mark) mark {
	for _, l := range [...]keyList{c.called, c.swept} {
		if len(l) > 0 {
			if first := slices.MinFunc(l, func(a, b keyBlock) int { return cmp.Compare(a.after.index, b.after.index) }).after; first.index < now.index {
				now = first
			}
		}
	}
	return now
}

func (c *changed) len() (keys int) {
	for _, b := range c.swept {
		keys += b.count
	}
	return keys + len(c.waiting)
}

// exceeds reports whether the replay should wait for the entries. Only keys that come and go, or pass after pass, get that far.
func (c *changed) exceeds(entries uint64) bool { return uint64(c.len()) > 3*entries+1<<20 }
