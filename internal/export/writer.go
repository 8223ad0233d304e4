package export

import (
	"bytes"
	"fmt"
	"io"
	"math/big"
	"path/filepath"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/api/protocol"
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
func CompressionOf(path string) Compression { return Compression(filepath.Ext(path)) }

type compressor interface {
	io.WriteCloser
	Reset(io.Writer)
}

// A writer turns records into lines, on one goroutine.
type writer struct {
	rules              *rules
	counter, converter *sandbox.Instance
	record             *schema.Record
	compressor         compressor // or nil

	// These are of the latest records.
	text   []byte
	packed bytes.Buffer
	tally  Summary
	totals []big.Int

	shares []int64
	share  big.Int
}

func newWriter(r *rules, compression Compression) (w *writer, err error) {
	d := r.active.Description()
	w = &writer{rules: r, record: schema.NewRecord(d.Record), shares: make([]int64, len(d.Totals))}
	switch compression {
	case Gzip:
		w.compressor, err = gzip.NewWriterLevel(nil, 2)
	case Zstd:
		w.compressor, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	}
	if err == nil {
		w.counter, err = r.active.InstanceAt(r.Level)
	}
	if err == nil && r.converter != nil {
		if w.converter, err = r.converter.InstanceAt(r.Level); err != nil {
			w.close()
		}
	}
	return w, err
}

func (w *writer) close() {
	if w.counter.Close(); w.converter != nil {
		w.converter.Close()
	}
}

// lines returns the next part of the file, which is valid until the next call.
func (w *writer) lines(records []table.Record) ([]byte, error) {
	w.text, w.tally, w.totals = w.text[:0], Summary{Records: uint64(len(records))}, make([]big.Int, len(w.shares))
	for _, r := range records {
		if err := w.line(r); err != nil {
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

func (w *writer) line(r table.Record) (err error) {
	w.text = feed.AppendKey(append(w.text, '{'), r.Key)
	if g := w.rules.Migration; g != nil && r.Layout == g.From {
		if w.rules.RepairNeeded {
			return w.stuck(r, protocol.RepairNeeded)
		}
		result, err := w.converter.Convert(r.Key, r.Value, g.StartedAt)
		switch {
		case err != nil:
			return err
		case result.Outcome != sandbox.OK:
			return w.stuck(r, result.Reason)
		case int64(len(result.Reply)) > w.rules.Limits.RecordBytes:
			return w.stuck(r, protocol.RecordTooLarge)
		}
		r.Value = result.Reply
		w.tally.Converted++
	}
	if w.text, err = w.record.AppendJSON(append(w.text, `,"record":`...), r.Value); err != nil {
		return err
	}
	w.text = append(w.text, "}\n"...)
	return w.count(r)
}

// stuck ends the line of a record that has no form in the active layout. Its old form goes under
// another name, so that no reader takes one for the other.
func (w *writer) stuck(r table.Record, reason string) (err error) {
	w.leaveOut(r)
	w.text = fmt.Appendf(w.text, `,"record":null,"stuck":{"reason":%q,"layout":%d,"record":`, reason, r.Layout)
	w.text, err = schema.NewRecord(w.rules.converter.Description().Previous).AppendJSON(w.text, r.Value)
	w.text = append(w.text, "}}\n"...)
	return err
}

func (w *writer) count(r table.Record) error {
	result, err := w.counter.Shares(w.shares, r.Value)
	if err != nil || result.Outcome != sandbox.OK {
		w.leaveOut(r)
		return err
	}
	for i, share := range w.shares {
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
	for i, name := range w.rules.active.Description().Totals {
		s.Totals[name].Add(s.Totals[name], &w.totals[i])
	}
}
