package export

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/big"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// Compression is the suffix of a file's name. Any but these two means none.
type Compression string

// In both formats, compressed parts that follow each other are one file, so each core compresses its own lines.
const (
	Gzip Compression = ".gz"
	Zstd Compression = ".zst"
)

// CompressionOf returns the one that a file's name asks for.
func CompressionOf(path string) Compression { return Compression(strings.ToLower(filepath.Ext(path))) }

// Open returns the text of a file that has this compression.
func (c Compression) Open(file io.Reader) (io.ReadCloser, error) {
	switch c {
	case Gzip:
		return gzip.NewReader(file)
	case Zstd:
		decoder, err := zstd.NewReader(file, zstd.WithDecoderMaxWindow(1<<31)) // as zstd --long=31 writes
		if err != nil {
			return nil, err
		}
		return decoder.IOReadCloser(), nil
	}
	return io.NopCloser(file), nil
}

type compressor interface {
	io.WriteCloser
	Reset(io.Writer)
}

// A writer turns stored entries into lines, on one goroutine.
type writer struct {
	catalog    *lifecycle.Catalog
	printer    *machine.Printer
	settler    *machine.Settler
	instant    int64
	timerOrder string
	counter    *machine.Counter
	compressor compressor // or nil

	// These are of the latest records.
	text   []byte
	packed bytes.Buffer
	tally  Summary
	rows   []uint64 // by table
	totals []big.Int

	share big.Int
}

func newWriter(c *lifecycle.Catalog, loader lifecycle.Loader, instant int64, compression Compression) (*writer, error) {
	active := c.Active()
	var err error
	w := &writer{
		catalog: c, printer: machine.NewPrinter(c), settler: machine.NewSettler(c, loader), instant: instant,
		counter: machine.NewCounter(c, loader, active.Number, active.Description.Totals), timerOrder: timerOrder(c),
	}
	switch compression {
	case Gzip:
		w.compressor, err = gzip.NewWriterLevel(nil, 2)
	case Zstd:
		w.compressor, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	}
	return w, err
}

// timerOrder returns the member that gives the order in which tied timers run, or "" if the active rules declare them in it.
// Without it, a cluster that imported the file under those same rules would change that order.
func timerOrder(c *lifecycle.Catalog) string {
	ids := c.Binding(c.Active().Number).Timers
	if slices.IsSorted(ids) {
		return ""
	}
	var names []string
	for _, id := range slices.Sorted(slices.Values(ids)) {
		names = append(names, string(schema.AppendString(nil, c.Timers[id].Name)))
	}
	return `,"timer_order":[` + strings.Join(names, ",") + "]"
}

func (w *writer) close() {
	w.counter.Close()
	w.settler.Close()
}

// lines returns the next part of the file, which is valid until the next call.
func (w *writer) lines(ctx context.Context, records []table.Record) ([]byte, error) {
	w.text, w.tally, w.totals = w.text[:0], Summary{}, make([]big.Int, len(w.counter.Shares))
	w.rows = make([]uint64, len(w.catalog.Tables))
	for _, r := range records {
		if err := w.line(ctx, r); err != nil {
			return nil, fmt.Errorf("record %q: %w", r.Key, err)
		}
	}
	if w.compressor == nil {
		return w.text, nil
	}
	w.packed.Reset()
	w.compressor.Reset(&w.packed)
	if _, err := w.compressor.Write(w.text); err != nil {
		return nil, err
	}
	err := w.compressor.Close()
	return w.packed.Bytes(), err
}

func (w *writer) line(ctx context.Context, r table.Record) error {
	settled, err := w.settle(ctx, r)
	if err != nil || settled.Entry.Empty() {
		return err
	}
	w.tally.Records++
	for _, row := range settled.Entry.Rows {
		w.rows[row.Table]++
	}
	w.text = feed.AppendKey(append(w.text, '{'), r.Key)
	if settled.Stuck != nil {
		return w.stuck(&settled)
	}
	if w.catalog.AwaitsPass(r.Layout) && w.catalog.Migration.Kind == lifecycle.Converting {
		w.tally.Converted++
	}
	if w.text, err = w.printer.AppendEntry(w.text, settled.Entry, settled.Record.Layout); err != nil {
		return err
	}
	if settled.Fuel > 0 { // The cluster has yet to store those steps, and a repair could change them.
		w.text = append(w.text, `,"provisional":true`...)
	}
	w.text = append(w.text, w.timerOrder...)
	w.text = append(w.printer.AppendLayouts(w.text, settled.Entry), "}\n"...)
	return w.count(r, settled.Entry)
}

// settle runs all that is due, even if the cluster would take many commands for it.
func (w *writer) settle(ctx context.Context, r table.Record) (machine.Settled, error) {
	for {
		settled, err := w.settler.Settle(r, w.instant)
		for step := range settled.Log.Steps() {
			if step.Kind != entry.ConversionStep {
				w.tally.Steps++
			}
		}
		if err != nil || !settled.CatchingUp {
			return settled, err
		}
		if ctx.Err() != nil {
			return settled, context.Cause(ctx)
		}
		r.Layout, r.Value = settled.Record.Layout, bytes.Clone(settled.Record.Value)
	}
}

// stuck ends the line of an entry whose steps await a repair. What it holds meanwhile goes under
// another name, so that no reader takes that for what a call would see.
func (w *writer) stuck(s *machine.Settled) (err error) {
	w.leaveOut(s.Record)
	w.text = fmt.Appendf(w.text, `,"record":null,"stuck":{"reason":%q,"layout":%d`, s.Stuck.Reason, w.catalog.TableIn(s.Record.Layout, entry.Records).Layout)
	w.text, err = w.printer.AppendEntry(w.text, s.Entry, s.Record.Layout)
	w.text = append(w.text, "}}\n"...)
	return err
}

func (w *writer) count(r table.Record, e *entry.Entry) error {
	result, err := w.counter.Count(e)
	if err != nil || result.Outcome != sandbox.OK {
		w.leaveOut(r)
		return err
	}
	for i, share := range w.counter.Shares {
		w.totals[i].Add(&w.totals[i], w.share.SetInt64(share))
	}
	return nil
}

func (w *writer) leaveOut(r table.Record) {
	if w.tally.Uncounted++; w.tally.Uncounted <= mostExamples {
		w.tally.UncountedKeys = append(w.tally.UncountedKeys, string(r.Key))
	}
}

// addTo adds the latest records to a summary.
func (w *writer) addTo(s *Summary) {
	s.Records, s.Converted, s.Uncounted = s.Records+w.tally.Records, s.Converted+w.tally.Converted, s.Uncounted+w.tally.Uncounted
	s.UncountedKeys = append(s.UncountedKeys, w.tally.UncountedKeys...)
	s.UncountedKeys = s.UncountedKeys[:min(len(s.UncountedKeys), mostExamples)]
	s.Steps += w.tally.Steps
	for id, rows := range w.rows {
		if rows > 0 && len(w.rows) > 1 {
			s.Rows[w.catalog.Tables[id].String()] += rows
		}
	}
	for i, name := range w.catalog.Active().Description.Totals {
		s.Totals[name].Add(s.Totals[name], &w.totals[i])
	}
}
