package recent

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"pgregory.net/rapid"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// The simulator reads the windows of real replicas through every fault. These tests fill more blocks than it does.

var catalog = func() *lifecycle.Catalog {
	d := &schema.Description{Methods: []schema.Method{{Name: "charge"}, {Name: "transfer"}}}
	return &lifecycle.Catalog{Versions: []lifecycle.Version{{Description: d}, {Description: d}}}
}()

// written is a write as the machine has it.
type written struct {
	machine.Receipt
	machine.Written
}

// invent makes up the write at an index. Another draw gives another write.
func invent(records *table.Table, index uint64, draw, bytesOfReply int) *written {
	n := int(index) + draw
	account := fmt.Sprint("4477009", 10000+n%7)
	w := &written{
		machine.Receipt{Index: index, Version: uint32(1 + index/100%2), Time: int64(index / 3), Outcome: machine.Outcome(n % 3)},
		machine.Written{Method: n % 2, By: fmt.Append(nil, "caller", n/4%3), Args: fmt.Append(nil, "..", account, draw)},
	}
	if w.Outcome != machine.OK {
		w.Reason = fmt.Sprint("reason", n%2)
	}
	if w.Outcome != machine.Failed {
		w.Reply = bytes.Repeat([]byte{byte(n)}, bytesOfReply)
	}
	r := records.NewRecorder()
	r.Begin(records.Pending())
	for _, key := range []string{account, "pool"}[:n%5%3] {
		r.Get([]byte(key))
	}
	w.Accesses = r.End()
	return w
}

func (w *written) String() string {
	var keys [][]byte
	for i := range w.Accesses {
		keys = append(keys, w.Accesses[i].Key())
	}
	method := catalog.Active().Description.Methods[w.Method].Name
	return fmt.Sprintf("%d %d %d %s %s %q %s %s %s %s", w.Index, w.Version, w.Time, w.By, method, keys, outcomes[w.Outcome], w.Reason, w.Args, w.Reply)
}

func describe(w *feed.Write) string {
	return fmt.Sprintf("%d %d %d %s %s %q %s %s %s %s", w.Index, w.Version, w.Time.UnixNano(), w.Caller, w.Method, w.Keys, w.Outcome, w.Reason, w.Args.Wire, w.Reply.Wire)
}

func TestAReaderGetsEveryReleasedWriteOrIsToldOfTheHole(t *testing.T) {
	records := table.New(1, 0)
	defer records.Close()
	rapid.Check(t, func(t *rapid.T) {
		size := rapid.SampledFrom([]int{0, 300 << 10, 64 << 20}).Draw(t, "size")
		w := New(size)
		defer w.Close()
		truth := map[uint64]*written{}
		var head, released, skippedTo uint64
		var draw int
		upTo := func(lo, hi uint64) uint64 { return rapid.Uint64Range(lo, hi).Draw(t, "index") }
		t.Repeat(map[string]func(*rapid.T){
			"execute": func(t *rapid.T) {
				reply := rapid.SampledFrom([]int{0, 10, 9000, 100_000}).Draw(t, "reply")
				for range upTo(1, 12) {
					head, draw = head+1, draw+2
					next := invent(records, head, draw, reply)
					if draw%5 == 0 {
						next = nil // a read
					} else {
						w.add(&next.Receipt, &next.Written, nil)
					}
					if head > released {
						truth[head] = next
					}
				}
				w.Publish(head)
			},
			"release": func(*rapid.T) { released = max(released, upTo(0, head)) },
			"rewind": func(*rapid.T) {
				head = upTo(min(released, head), head)
				w.Rewind(head, released)
			},
			"load": func(*rapid.T) {
				head = upTo(0, released+3)
				if w.Load(at(head), at(released)); head > released {
					released, skippedTo = head, head
				}
			},
			"read": func(t *rapid.T) {
				c := Cursor{Window: w, After: upTo(0, released)}
				c.Filter.Keys = rapid.SampledFrom([][]string{nil, {"pool"}, {"447700910003"}}).Draw(t, "keys")
				var got, want []string
				for index := c.After + 1; index <= released; index++ {
					if v := truth[index]; v != nil && (c.Filter.Keys == nil || slices.ContainsFunc(v.Accesses, func(a table.Access) bool { return string(a.Key()) == c.Filter.Keys[0] })) {
						want = append(want, v.String())
					}
				}
				start := c.After
				for c.After < released {
					err := c.Read(released, catalog, func(w *feed.Write) bool {
						got = append(got, describe(w))
						return len(got)%3 > 0
					})
					if gone, ok := errors.AsType[*Gone](err); ok {
						if gone.Oldest <= start || size == 64<<20 && start >= skippedTo {
							t.Fatalf("a reader after %d was told: %v", start, err)
						}
						return
					}
				}
				if start < skippedTo || !slices.Equal(got, want) {
					t.Fatalf("after %d, with a hole up to %d, it read %.80q, and not %.80q", start, skippedTo, got, want)
				}
			},
			"": func(t *rapid.T) {
				if w.bytes > size && len(w.sealed) > 1 {
					t.Fatalf("it holds %d bytes", w.bytes)
				}
			},
		})
	})
}

func TestAReaderThatIsOvertakenNeverSeesReusedMemory(t *testing.T) {
	records, w := table.New(1, 0), New(200<<10)
	defer records.Close()
	defer w.Close()
	const last = 20_000
	var released atomic.Uint64
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		own := table.New(1, 0)
		defer own.Close()
		for c := (Cursor{Window: w}); c.After < last; {
			next := c.After + 1
			err := c.Read(released.Load(), catalog, func(got *feed.Write) bool {
				if want := invent(own, next, 0, 300).String(); describe(got) != want {
					t.Errorf("it read %.80q, and not %.80q", describe(got), want)
				}
				next++
				return true
			})
			if gone, ok := errors.AsType[*Gone](err); ok {
				c.After = gone.Oldest
			}
		}
	})
	for index := uint64(1); index <= last; index++ {
		next := invent(records, index, 0, 300)
		w.add(&next.Receipt, &next.Written, nil)
		w.Publish(index)
		released.Store(index)
	}
}

// BenchmarkHear is what the window adds to each write, on the machine lane.
func BenchmarkHear(b *testing.B) {
	records, w := table.New(1, 0), New(256<<20)
	defer records.Close()
	defer w.Close()
	next := invent(records, 6, 0, 30)
	b.ReportAllocs()
	for b.Loop() {
		next.Index++
		if w.add(&next.Receipt, &next.Written, nil); next.Index%100 == 0 {
			w.Publish(next.Index)
		}
	}
}
