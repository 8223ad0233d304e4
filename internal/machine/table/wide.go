package table

import (
	"io"
	"sync"

	"example.com/rulebook/internal/machine/pages"
)

// WideRound (prototype), if set, is the bytes in a round of a load, and has views walked by many goroutines. The bytes are the same.
var WideRound int

// A walk is some consecutive partitions, written out.
type walk struct {
	done  sync.WaitGroup
	bytes []byte
	sum   Sum
	end   uint64
	err   error
}

func (v *View) writeWide(w io.Writer) error {
	const walks, partitions = 16, 16
	var queue []*walk
	defer func() {
		for _, k := range queue {
			k.done.Wait()
		}
	}()
	var total Sum
	var spare []byte
	for next := uint64(0); next <= lastHash || len(queue) > 0; {
		for next <= lastHash && len(queue) < walks {
			k, some := &walk{bytes: spare}, make([]*partition, 0, partitions)
			for next <= lastHash && len(some) < partitions {
				p := pages.As[partition](v.pool, v.directory.Find(uint32(v.start)<<stripeShift+uint32(next)))
				some, next = append(some, p), next+p.Span().Size()
			}
			k.end, queue, spare = next, append(queue, k), nil
			k.done.Go(func() {
				for _, p := range some {
					start, sum := len(k.bytes), Sum{}
					if k.bytes, sum = appendSection(k.bytes, v.pool, v.seed, p); sum != p.sum {
						k.err = damageIn(k.bytes[start:])
					}
					k.sum = k.sum.Plus(sum)
				}
			})
		}
		k := queue[0]
		if k.done.Wait(); k.err != nil {
			return k.err
		}
		if _, err := w.Write(k.bytes); err != nil {
			return err
		}
		queue, spare, total = queue[1:], k.bytes[:0], total.Plus(k.sum)
		v.passed.Store(uint32(k.end >> stripeShift))
	}
	if total != v.sum {
		return &Damage{}
	}
	return nil
}
