package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"time"

	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

const (
	// readAhead is how many segments are fetched at once, since a bucket takes a while to answer.
	readAhead = 8
	// storeWithin bounds a request for a segment, so that a store that hangs is asked again.
	storeWithin = 30 * time.Second
)

// A segment is stored as its header on one line of JSON, then each batch's term, size and
// bytes, then the SHA-256 of all that. Batches are as they were in the log, and so already compressed.
type segment struct {
	header
	batches []consensus.Batch
	sum     string // once it has been encoded or decoded

	signature cluster.Signature // once it has been decoded
	signed    []byte            // what that covers
	unsigned  bool              // a check has found no signature, and it may lack one
}

type header struct {
	Cluster  string `json:"cluster"`
	History  string `json:"history"`
	Number   uint64 `json:"number"`
	Previous string `json:"previous"` // the sum of the segment before

	// After is the batch before its first. Its commands are those after AfterIndex, through Index.
	After      consensus.Position `json:"after"`
	AfterIndex uint64             `json:"after_index"`
	Index      uint64             `json:"index"`
	// Time is one, on the cluster's clock, by which nothing later had been released.
	Time int64 `json:"time"`
	// Seal vouches for the last batches, whose seals are otherwise in the next segment. It may be zero.
	Seal wire.Seal `json:"seal"`
	// Mark is that of the era in which it ends, if that has one.
	Mark consensus.Mark `json:"mark,omitzero"`
}

// segmentName puts a thousand segments in each folder.
func segmentName(number uint64) string {
	return fmt.Sprintf("%s/%09d/%03d", logFolder, number/1000, number%1000)
}

func parseSegmentName(name string) (number uint64, ok bool) {
	var thousands uint64
	fmt.Sscanf(name, logFolder+"/%d/%d", &thousands, &number)
	number += 1000 * thousands
	return number, thousands < 1e9 && segmentName(number) == name
}

func (s *segment) name() string { return segmentName(s.Number) }

// position returns that of a batch from After to the segment's end.
func (s *segment) position(index uint64) consensus.Position {
	if index == s.After.Index {
		return s.After
	}
	return s.batches[index-s.After.Index-1].Position
}

func (s *segment) end() consensus.Position { return s.position(s.After.Index + uint64(len(s.batches))) }

// size returns the bytes of its batches.
func (s *segment) size() (bytes int) {
	for _, b := range s.batches {
		bytes += len(b.Data)
	}
	return bytes
}

// follows returns a *Flaw unless it carries on from the segment before.
func (s *segment) follows(before *segment) error {
	switch {
	case s.Previous != before.sum:
		return s.unchained()
	case s.After != before.end():
		return s.gapAfter(before.Index)
	}
	return nil
}

func (s *segment) unchained() *Flaw {
	return flaw(Foreign, s.name(), "it does not follow from %s, so one of the two is of another archive", segmentName(s.Number-1))
}

func (s *segment) gapAfter(index uint64) *Flaw {
	return flaw(Gap, s.name(), "no archiver saved the commands after index %d through %d, and the cluster then dropped them", index, s.AfterIndex)
}

// next returns an empty segment that follows this one.
func (s *segment) next() *segment {
	return &segment{header: header{
		Cluster: s.Cluster, History: s.History, Number: s.Number + 1, Previous: s.sum, After: s.end(), AfterIndex: s.Index, Index: s.Index, Time: s.Time, Mark: s.Mark,
	}}
}

// enter names a draft's history. A seal from another says nothing of this one's results, which a resolve may have changed.
func (s *segment) enter(history string) {
	if s.History != history {
		s.History, s.Seal = history, wire.Seal{}
	}
}

// encode signs it, unless there are no credentials, as for a dev cluster.
func (s *segment) encode(signer *cluster.Credentials) (data []byte, err error) {
	data, _ = json.Marshal(s.header) // plain data cannot fail
	data = append(data, '\n')
	for _, b := range s.batches {
		data = wire.AppendSized(binary.AppendUvarint(data, b.Term), b.Data)
	}
	if signer != nil {
		data, err = sign(signer, data)
	}
	sum := sha256.Sum256(data)
	s.sum = hex.EncodeToString(sum[:])
	return append(data, sum[:]...), err
}

// decodeSegment returns one that shares memory with data, or nil if that is damaged.
func decodeSegment(data []byte) *segment {
	end := max(len(data)-sha256.Size, 0)
	if sum := sha256.Sum256(data[:end]); !bytes.Equal(sum[:], data[end:]) {
		return nil
	}
	s := &segment{sum: hex.EncodeToString(data[end:])}
	s.signature, s.signed = cutSignature(data[:end])
	line, rest, _ := bytes.Cut(data[:end], []byte("\n"))
	r := wire.Reader{Rest: rest, Failed: json.Unmarshal(line, &s.header) != nil}
	for index := s.After.Index + 1; len(r.Rest) > 0 && !r.Failed; index++ {
		s.batches = append(s.batches, consensus.Batch{Position: consensus.Position{Term: r.Number(), Index: index}, Data: r.Sized()})
	}
	if r.Failed {
		return nil
	}
	return s
}

// segment reads one that should be there. The error is a *Flaw, unless the store itself failed.
func (a *Archive) segment(ctx context.Context, number uint64) (s *segment, err error) {
	err = a.confirmFlaw(ctx, readTries, func() error {
		s, err = a.readSegment(ctx, number)
		return err
	})
	return s, err
}

// confirmFlaw returns a *Flaw only if every try finds one, and the store then gives the manifest rightly.
func (a *Archive) confirmFlaw(ctx context.Context, tries int, read func() error) error {
	err := read()
	for ; tries > 1 && isFlaw(err); tries-- {
		if again := read(); !isFlaw(again) || !isMissing(err) { // Only the store itself can say that, while anyone's page looks damaged.
			err = again
		}
	}
	if isFlaw(err) {
		return cmp.Or(a.stillThere(ctx), err)
	}
	return err
}

func (a *Archive) readSegment(ctx context.Context, number uint64) (*segment, error) {
	ctx, cancel := context.WithTimeout(ctx, storeWithin)
	defer cancel()
	name := segmentName(number)
	data, err := store.Read(ctx, a.store, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, flaw(Missing, name, "the archive goes on after it")
	} else if err != nil {
		return nil, readError{err, name}
	}
	s := decodeSegment(data)
	switch {
	case s == nil:
		return nil, flaw(Damaged, name, "it fails its checksum")
	case s.Cluster != a.cluster:
		return nil, flaw(Foreign, name, "it belongs to cluster %s, and the archive to %s", s.Cluster, a.cluster)
	case s.Number != number:
		return nil, flaw(Foreign, name, "it is a copy of %s", s.name())
	}
	if err := a.checkSegment(ctx, s); err != nil {
		return nil, err
	}
	return s, nil
}

// segments yields those from first to last, each as segment returns it.
func (a *Archive) segments(ctx context.Context, first, last uint64) iter.Seq2[*segment, error] {
	type result struct {
		*segment
		err error
	}
	return func(yield func(*segment, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var coming []chan result
		for next := first; next <= last || len(coming) > 0; coming = coming[1:] {
			for ; next <= last && len(coming) < readAhead; next++ {
				number, fetched := next, make(chan result, 1)
				coming = append(coming, fetched)
				go func() {
					s, err := a.segment(ctx, number)
					fetched <- result{s, cmp.Or(context.Cause(ctx), err)}
				}()
			}
			if r := <-coming[0]; !yield(r.segment, r.err) {
				return
			}
		}
	}
}
