// Package export writes every entry of a snapshot as a line of JSON, and adds up the rules' totals.
//
// The snapshot streams through, so the memory needed does not grow with the records. A copy of each entry is settled on
// the way: its outstanding conversion, job and timers run, by the modules and with the times that the cluster
// will use. So each line shows what a call would see. The snapshot's digest is recomputed from the very
// bytes that were exported.
package export

import (
	"context"
	"io"
	"math/big"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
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
	// Scheduled is the time of an upgrade that is still to come, which no line shows.
	Scheduled time.Time `json:"scheduled,omitzero"`

	Records   uint64 `json:"records"`         // one for each key, and so for each line
	Converted uint64 `json:"converted"`       // of those, on the way
	Steps     uint64 `json:"steps,omitempty"` // timers and jobs that were run on the way
	// Rows counts the keys that have a row in each table, unless the records are the only one.
	Rows map[string]uint64 `json:"rows,omitempty"`
	// Totals are the sums that the rules declare, by name. They cannot overflow.
	Totals map[string]*big.Int `json:"totals"`
	// Uncounted records are missing from the totals, since the rules failed to convert or to count them.
	Uncounted     uint64   `json:"uncounted"`
	UncountedKeys []string `json:"uncounted_keys,omitempty"` // the first few
}

// Write reads a state, as machine.Snapshot writes it, and writes its records to w in no particular order.
// Timers run up to the state's logged time, or up to an instant if that is later. No command may lie between the two.
// After an error, what w has received is of no use.
func Write(ctx context.Context, w io.Writer, state io.Reader, instant int64, compression Compression) (*Summary, error) {
	listing, err := machine.OpenListing(state)
	if err != nil {
		return nil, err
	}
	defer listing.Close()
	loader, unload := NewLoader(listing.Catalog.Level)
	defer unload()
	var scheduled time.Time
	if s := listing.Catalog.Schedule; s.Pending() && s.Replaces == listing.Catalog.Active().Number {
		scheduled = time.Unix(0, s.At).UTC()
		instant = min(instant, s.At-1) // Later timers belong to a version that this state does not have.
	}
	instant = max(instant, listing.Time)
	active := listing.Catalog.Active()
	summary := &Summary{
		Index: listing.Index, Time: time.Unix(0, listing.Time).UTC(), Version: active.Number, Layout: active.Description.Layout,
		Digest: listing.Digest, Scheduled: scheduled, Rows: map[string]uint64{}, Totals: map[string]*big.Int{},
	}
	for _, name := range active.Description.Totals {
		summary.Totals[name] = new(big.Int)
	}

	group, ctx := errgroup.WithContext(ctx)
	work := make(chan []table.Record, size.Cores())
	var mu sync.Mutex // for w and summary
	for range size.Cores() {
		group.Go(func() error {
			writer, err := newWriter(listing.Catalog, loader, instant, compression)
			if err != nil {
				return err
			}
			defer writer.close()
			for records := range work {
				text, err := writer.lines(ctx, records)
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
