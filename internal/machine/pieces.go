package machine

import (
	"bufio"
	"io"

	"example.com/rulebook/internal/machine/table"
)

// Prototype: a snapshot as a header, the receipts, and a piece for each stripe of the records.

// Pieces is their number. Piece 0 is the header and piece 1 the receipts.
const Pieces = 2 + table.Pieces

// Memory returns what the records and the receipts have taken from the system.
func (m *Machine) Memory() (records, receipts uint64) { return m.table.Memory(), m.receipts.Memory() }

// Pieces returns a function that writes one piece. Any goroutines may call it, before Close.
func (s *Snapshot) Pieces() func(n int, w io.Writer) error {
	records := s.records.Pieces()
	return func(n int, to io.Writer) error {
		if n >= 2 {
			return records.Write(n-2, to)
		}
		w := bufio.NewWriterSize(to, bufferBytes)
		if n == 1 {
			if err := s.receipts.Write(w); err != nil {
				return err
			}
			return w.Flush()
		}
		writeLevel(w, s.upgrades.level)
		for _, b := range s.upgrades.blobs() {
			writeBlob(w, plainBlob, b.bytes)
		}
		codes, wanted := s.upgrades.codes()
		for _, c := range codes {
			if err := c.writePacked(wanted[c.sum], func(b []byte) { writeBlob(w, packedModule, b) }); err != nil {
				return err
			}
		}
		writeBlock(w, nil)
		writeBlock(w, s.header())
		return w.Flush()
	}
}

// RestorePieces reads the header. Then others must call load for every other piece, on any goroutines. It checks the digest.
func RestorePieces(first io.Reader, o Options, others func(load func(n int, r io.Reader) error) error) (*Machine, error) {
	r := bufio.NewReader(first)
	level, err := readLevel(r)
	if err != nil {
		return nil, err
	}
	b, err := readBlobs(r)
	if err != nil {
		return nil, err
	}
	header, err := readBlock(r)
	if err != nil {
		return nil, err
	}
	s, err := parseHeader(header, b, level)
	if err != nil {
		return nil, err
	}
	m := newMachine(s.constants, s.head, o)
	m.publish(*s.upgrades)
	records := m.table.LoadPieces()
	err = others(func(n int, r io.Reader) error {
		if n == 1 {
			return m.receipts.Load(bufio.NewReaderSize(r, bufferBytes), m.spread)
		}
		return records(r)
	})
	if err == nil {
		err = checkEnd(r, m.Digest(), s.digest)
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	m.followUpgrades()
	return m, nil
}
