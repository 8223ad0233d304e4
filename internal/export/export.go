// Package export writes every record of a snapshot as a line of JSON, and adds up the rules' totals.
//
// The snapshot streams through, so the memory needed does not grow with the records. Those that a
// migration has not reached are converted on the way, by the module and with the time that the cluster
// will use, so each line shows what a command would see. The snapshot's digest is recomputed from the very
// bytes that were exported.
package export

import (
	"context"
	"fmt"
	"io"
	"math/big"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

// mostExamples bounds the keys that a Summary names.
const mostExamples = 10

// Summary says what an export holds.
type Summary struct {
	Index   uint64          `json:"index"`
	Time    time.Time       `json:"time"` // at which that command was logged
	Version uint32          `json:"version"`
	Layout  uint32          `json:"layout"`
	Digest  protocol.Digest `json:"digest"`

	Records   uint64 `json:"records"`
	Converted uint64 `json:"converted"` // of those, on the way
	// Totals are the sums that the rules declare, by name. They cannot overflow.
	Totals map[string]*big.Int `json:"totals"`
	// Uncounted records are missing from the totals, since the rules failed to convert or to count them.
	Uncounted     uint64   `json:"uncounted"`
	UncountedKeys []string `json:"uncounted_keys,omitempty"` // the first few
}

// Write reads a state, as machine.Snapshot writes it, and writes its records to w in no particular order.
// After an error, what w has received is of no use.
func Write(ctx context.Context, w io.Writer, state io.Reader, compression Compression) (*Summary, error) {
	listing, err := machine.OpenListing(state)
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	rules, err := loadRules(listing.Catalog)
	if err != nil {
		return nil, err
	}
	defer rules.close()
	active := listing.Catalog.Active()
	summary := &Summary{
		Index: listing.Index, Time: time.Unix(0, listing.Time).UTC(), Version: active.Number, Layout: active.Description.Layout,
		Digest: listing.Digest, Totals: map[string]*big.Int{},
	}
	for _, name := range active.Description.Totals {
		summary.Totals[name] = new(big.Int)
	}

	group, ctx := errgroup.WithContext(ctx)
	work := make(chan []table.Record, size.Cores())
	var mu sync.Mutex // for w and summary
	for range size.Cores() {
		group.Go(func() error {
			writer, err := newWriter(rules, compression)
			if err != nil {
				return err
			}
			defer writer.close()
			for records := range work {
				text, err := writer.lines(records)
				if err == nil {
					mu.Lock()
					writer.addTo(summary)
					_, err = w.Write(text)
					mu.Unlock()
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(work)
		return listing.Read(func(records []table.Record) error {
			select {
			case work <- records:
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		})
	})
	return summary, group.Wait()
}

// rules are the compiled modules that an export runs.
type rules struct {
	*machine.Catalog
	active    *sandbox.Program
	converter *sandbox.Program // nil without a migration, and often the active one
}

func loadRules(c *machine.Catalog) (*rules, error) {
	load := func(version uint32) (*sandbox.Program, error) {
		program, err := sandbox.Load(c.Module(version), sandbox.Options{Screened: true, Workers: size.Cores()})
		if err != nil {
			return nil, fmt.Errorf("this host cannot run version %d: %w", version, err)
		}
		return program, nil
	}
	active, err := load(c.Active().Number)
	if err != nil {
		return nil, err
	}
	r := &rules{Catalog: c, active: active}
	switch {
	case c.Migration == nil:
	case c.Migration.Version == c.Active().Number:
		r.converter = active
	default:
		if r.converter, err = load(c.Migration.Version); err != nil {
			active.Close()
			return nil, err
		}
	}
	return r, nil
}

func (r *rules) close() {
	if r.active.Close(); r.converter != nil && r.converter != r.active {
		r.converter.Close()
	}
}
