// Package importer fills the first state of a cluster from a file: an export, or JSON lines or CSV that another system wrote.
//
// Rows are parsed on all cores, and stored in the order of the file, so one file always has the same rejects.
// The rules then check each entry with all the others in view, and count its shares of their totals.
// Every row is imported, rejected, or discarded on the operator's word. Beside the state, only each row's key and line are held.
package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sheet"
	"example.com/rulebook/internal/size"
)

// Summary says what was imported.
type Summary struct {
	Entries  uint64              `json:"entries"`
	Rejected uint64              `json:"rejected"`
	Totals   map[string]*big.Int `json:"totals"`
	// Overdue counts, by name, the timers that are due already.
	Overdue map[string]uint64 `json:"overdue,omitempty"`
	// Missing counts how often each field, such as record.email, was left out, and so is zero.
	Missing map[string]uint64 `json:"missing,omitempty"`
	// OldRows counts the rows and timers that were discarded, by their names in Discard.
	OldRows map[string]uint64 `json:"old_rows,omitempty"`
}

// A Reject is a row that was not imported.
type Reject struct {
	Line   int    `json:"line"`
	Reason string `json:"reason"`
	// Row is the text of the file, or the entry as an export would have it if it was rejected once all rows were in.
	Row string `json:"row"`
}

// Options are what an import needs beside its file.
type Options struct {
	Loader lifecycle.Loader
	Now    time.Time // by which timers are overdue
	// Layouts are the operator's word for those of the file's rows, by table. Only lines that name none need it.
	Layouts map[string]uint32
	// Discard names what may be left out: old rows such as record@1, and any table or timers.NAME that the rules lack.
	Discard []string
	// Reject and Progress are called on one goroutine at a time. An error from Reject ends the import.
	Reject   func(Reject) error
	Progress func(rows uint64)
}

type importer struct {
	Options
	machine *machine.Machine
	catalog *lifecycle.Catalog // the machine's
	old     heirlooms
	summary Summary
	stored  []*roll
	spoiled map[string]struct{} // the keys of bad rows that were never stored
}

// A row is one of the file, on its way.
type row struct {
	sheet.Row // of which JSON has only the line and the text
	record    table.Record
	doubts    []sheet.Doubt
	flaw      error
	badKey    string // its key, if it has a flaw
}

// A chunk is some rows that follow each other.
type chunk struct {
	rows   []row
	parsed chan struct{}
}

const (
	chunkRows  = 512
	chunkBytes = 256 << 10
)

// Read imports a file into a machine that has applied no command. After an error, the machine is of no use.
func Read(ctx context.Context, m *machine.Machine, file io.Reader, o Options) (*Summary, error) {
	im := &importer{Options: o, machine: m, catalog: m.Catalog(), old: heirlooms{catalog: m.Catalog(), tables: map[string]heirloom{}}}
	im.spoiled = map[string]struct{}{}
	if err := checkGiven(im.catalog, o.Layouts); err != nil {
		return nil, err
	}
	from, err := open(file, im.catalog)
	if err == nil {
		err = im.load(ctx, from)
	}
	if rows, isCSV := from.(*csvRows); err == nil && isCSV {
		err = im.settleDoubts(ctx, rows.Verdicts())
	}
	if err == nil {
		err = im.check(ctx)
	}
	if err != nil {
		return nil, err
	}
	m.EndImport()
	return &im.summary, nil
}

func (im *importer) load(ctx context.Context, from source) error {
	group, ctx := errgroup.WithContext(ctx)
	inOrder := make(chan *chunk, 2*size.Cores())
	unparsed := make(chan *chunk, cap(inOrder)+1)
	group.Go(func() error {
		defer close(unparsed)
		defer close(inOrder)
		for {
			next, err := readChunk(from)
			select {
			case inOrder <- next:
				unparsed <- next
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			if err != nil {
				return unlessEOF(err)
			}
		}
	})
	parsers := make([]*parser, size.Cores())
	_, mayBeExport := from.(*jsonLines)
	for i := range parsers {
		p, asJSON := newParser(&im.old, &im.Options, mayBeExport), from.translator()
		parsers[i] = p
		group.Go(func() error {
			for next := range unparsed {
				p.parseAll(next.rows, asJSON, from.keyOf)
				close(next.parsed)
			}
			return nil
		})
	}
	group.Go(func() error {
		for next := range inOrder {
			<-next.parsed
			if err := im.store(next.rows); err != nil {
				return err
			}
		}
		return nil
	})
	err := group.Wait()
	im.summary.Missing, im.summary.OldRows = map[string]uint64{}, map[string]uint64{}
	for _, p := range parsers {
		p.addTo(&im.summary)
	}
	return err
}

func readChunk(from source) (*chunk, error) {
	c := &chunk{parsed: make(chan struct{})}
	for bytes := 0; len(c.rows) < chunkRows && bytes < chunkBytes; {
		next, err := from.Next()
		if err != nil {
			return c, err
		}
		c.rows, bytes = append(c.rows, row{Row: next}), bytes+len(next.Text)
	}
	return c, nil
}

func unlessEOF(err error) error {
	if err == io.EOF {
		return nil
	}
	return err
}

func (im *importer) store(rows []row) error {
	im.catalog = im.old.latest()
	im.machine.Inherit(im.catalog)
	stored := newRoll(rows)
	for i := range rows {
		r := &rows[i]
		if _, spoiled := im.spoiled[string(r.record.Key)]; r.flaw == nil && spoiled {
			r.flaw = errSpoiledKey
		} else if r.flaw == nil {
			r.flaw = im.machine.Import(r.record)
		} else if r.flaw == errAllDiscarded {
			continue
		} else if r.badKey != "" {
			im.spoiled[strings.Clone(r.badKey)] = struct{}{}
		}
		if im.endsAll(r.flaw) {
			return fmt.Errorf("line %d: %w", r.Line, r.flaw)
		}
		if r.flaw == nil {
			stored.add(r)
			im.summary.Entries++
		} else if err := im.reject(r.Line, r.flaw.Error(), r.Text); err != nil {
			return err
		}
	}
	im.stored = append(im.stored, stored)
	im.Progress(im.summary.Entries + im.summary.Rejected)
	return nil
}

var errSpoiledKey = errors.New("an earlier row has the same key, and was rejected")

// endsAll reports whether the rest of the file would fare no better than a row with this flaw.
func (im *importer) endsAll(flaw error) bool {
	return errors.Is(flaw, machine.ErrOverQuota) || errors.Is(flaw, ErrOldRows) || errors.Is(flaw, ErrTimerOrder) ||
		errors.Is(flaw, ErrLayout) && im.summary.Entries == 0
}

func (im *importer) reject(line int, reason, text string) error {
	im.summary.Rejected++
	return im.Reject(Reject{line, reason, text})
}
