package machine

import (
	"bufio"
	"fmt"
	"io"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/kept"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// A Listing reads the records of a snapshot as they stream past, and keeps neither them nor the receipts in memory.
type Listing struct {
	Index   uint64
	Time    int64
	Catalog *lifecycle.Catalog
	Digest  protocol.Digest

	rest    *bufio.Reader
	machine *Machine // without records
}

// OpenListing reads a snapshot up to its first record.
func OpenListing(r io.Reader) (*Listing, error) {
	rest := bufio.NewReaderSize(r, bufferBytes)
	m, digest, err := readUpToRecords(rest, Options{TraceSteps: 1}, (*kept.Set).Skim)
	if err != nil {
		return nil, fmt.Errorf("reading a snapshot: %w", err)
	}
	return &Listing{m.index, m.time, m.Catalog(), digest, rest, m}, nil
}

// Read gives take the records as they are stored, a few thousand at a time, for it to keep.
// Only if it returns nil were they all there, and those that the digest stands for.
func (l *Listing) Read(take func([]table.Record) error) error {
	sum, err := table.Stream(l.rest, l.machine.seed, take)
	if err != nil {
		return err
	}
	return checkEnd(l.rest, l.machine.digestWith(sum), l.Digest)
}

// Close frees what little it holds.
func (l *Listing) Close() { l.machine.Close() }
