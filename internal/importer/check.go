package importer

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/size"
)

// CheckMethod is the read that rules may have to check each imported entry. It takes the key, and declines a bad entry.
const CheckMethod = "check_import"

// mostRounds bounds how often the entries are checked. Rejecting one may spoil another, which refers to it.
const mostRounds = 8

// check takes back the entries that the rules reject, until they reject none. That last round gives the totals.
func (im *importer) check(ctx context.Context) error {
	method := im.catalog.Active().Description.Find(CheckMethod)
	if method != nil && (!method.ReadOnly || len(method.Args.Fields) != 1 || method.Args.Fields[0].Type.Kind != schema.String) {
		return fmt.Errorf("the rules' method %s must be a read whose only argument is a string, the key", CheckMethod)
	}
	for range mostRounds {
		if err := im.checkAll(ctx, method != nil); err != nil {
			return err
		}
		before := im.summary.Rejected
		if err := im.takeBack(ctx); err != nil {
			return err
		}
		if im.summary.Rejected == before {
			return nil
		}
	}
	return fmt.Errorf("after %d rounds, each rejected entry still makes the rules reject others: mend the first rejects", mostRounds)
}

func (im *importer) checkAll(ctx context.Context, asks bool) error {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	totals := im.catalog.Active().Description.Totals
	checkers := make([]*checker, min(size.Cores(), len(im.stored)))
	for i := range checkers {
		c := &checker{
			Catalog: im.catalog, asks: asks, now: im.Now.UnixNano(), reader: im.machine.NewReader(), settler: machine.NewSettler(im.catalog, im.Loader),
			counter: machine.NewCounter(im.catalog, im.Loader, im.catalog.Active().Number, totals),
			totals:  make([]big.Int, len(totals)), overdue: make([]uint64, len(im.catalog.Timers)),
		}
		checkers[i] = c
		group.Go(func() (err error) {
			defer c.settler.Close()
			defer c.counter.Close()
			for next := taken.Add(1); next <= int64(len(im.stored)) && err == nil; next = taken.Add(1) {
				err = errors.Join(c.checkRoll(im.stored[next-1]), context.Cause(ctx))
			}
			return err
		})
	}
	err := group.Wait()
	im.summary.Totals, im.summary.Overdue = map[string]*big.Int{}, map[string]uint64{}
	for i, name := range totals {
		sum := new(big.Int)
		for _, c := range checkers {
			sum.Add(sum, &c.totals[i])
		}
		im.summary.Totals[name] = sum
	}
	for _, c := range checkers {
		for id, n := range c.overdue {
			if n > 0 {
				im.summary.Overdue[im.catalog.Timers[id].Name] += n
			}
		}
	}
	return err
}

// A checker runs the rules on entries, on one goroutine.
type checker struct {
	*lifecycle.Catalog
	asks    bool // the rules have CheckMethod
	now     int64
	reader  *machine.Reader
	settler *machine.Settler
	counter *machine.Counter
	totals  []big.Int
	overdue []uint64 // by timer

	entry entry.Entry
	read  []byte // the values that it and its check have read
	args  []byte
	share big.Int
}

func (c *checker) get(key []byte) (table.Record, bool) {
	stored, start := c.reader.Get(key), len(c.read)
	c.read = append(c.read, stored.Value...)
	return table.Record{Key: key, Layout: stored.Layout, Value: c.read[start:]}, stored.Key != nil
}

func (c *checker) checkRoll(r *roll) error {
	for e := range r.entries() {
		c.read = c.read[:0]
		stored, found := c.get(e.key)
		if !found { // An earlier round rejected it.
			continue
		}
		if err := c.entry.Decode(stored.Layout, stored.Value); err != nil {
			return err
		}
		flaw, err := c.checkEntry(e.key)
		if err != nil {
			return err
		}
		if flaw != nil {
			r.blame(e.place, flaw)
		}
	}
	return nil
}

// checkEntry counts the latest entry, unless it has a flaw. The rules see the time 0, so that no timer runs.
func (c *checker) checkEntry(key []byte) (flaw, err error) {
	if c.asks {
		c.args = protowire.AppendBytes(protowire.AppendTag(c.args[:0], 1, protowire.BytesType), key)
		switch called, err := c.settler.Call(CheckMethod, nil, c.args, 0, c.get); {
		case err != nil:
			return nil, err
		case called.Receipt.Outcome == machine.Declined:
			return fmt.Errorf("the rules reject it: %s", called.Receipt.Reason), nil
		case called.Receipt.Outcome != machine.OK:
			return fmt.Errorf("the rules failed to check it: %s", called.Receipt.Reason), nil
		}
	}
	if result, err := c.counter.Count(&c.entry); err != nil || result.Outcome != sandbox.OK {
		return fmt.Errorf("the rules failed to count it: %s", result.Reason), err
	}
	for i, share := range c.counter.Shares {
		c.totals[i].Add(&c.totals[i], c.share.SetInt64(share))
	}
	for _, t := range c.entry.Timers {
		if t.Due <= c.now {
			c.overdue[t.ID]++
		}
	}
	return nil, nil
}
