package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/wire"
)

// Checksums show damage, but anyone who can write to the store can compute them. So an archiver signs each segment and snapshot.
//
// Release 1.4.0 signs nothing, and to a reader a forgery looks like its work. But it cannot archive format level 6, and the
// cluster, not the archive, says when that level began. A reader with credentials therefore keeps these rules:
//
//  1. Every segment and snapshot that reaches that moment is signed. The hash chain then covers the segments before.
//  2. No state is replayed to that moment from an unsigned snapshot.
//  3. A state that rests on anything unsigned is given only for a bound that lies before that moment.
//
// A signature that does not hold counts as none. See journal/signed-archives.md.

// SignedFrom returns the moment from which a cluster's archives must be signed, or nil if that is yet to come.
type SignedFrom func(context.Context) (*protocol.Moment, error)

// CheckSignatures has every later read check them. It asks the cluster only if the credentials do not say, and something is unsigned.
func (a *Archive) CheckSignatures(c *cluster.Credentials, ask SignedFrom) {
	var mu sync.Mutex
	var askedAt time.Time
	known := c.File.SignedFrom
	a.lineage = c.Lineage()
	a.signedFrom = func(ctx context.Context) (_ *protocol.Moment, err error) {
		mu.Lock()
		defer mu.Unlock()
		if known != nil || time.Since(askedAt) < listEvery {
			return known, nil
		}
		if known, err = ask(ctx); err == nil {
			askedAt = time.Now()
		}
		return known, err
	}
}

// refuseUnsigned returns a *Flaw if an unsigned object reaches an index from which all must be signed.
func (a *Archive) refuseUnsigned(ctx context.Context, name string, index uint64) error {
	from, err := a.signedFrom(ctx)
	switch {
	case err != nil || from == nil || index < from.Index:
		return err
	case !a.lineage.Has(a.cluster):
		return flaw(Unsigned, name, "the credentials are not those of cluster %s, nor of one that was restored from it", a.cluster)
	}
	return flaw(Unsigned, name, "no archiver that the credentials know has signed it, so it may be forged")
}

// A segment's signature is the first field of its header, where release 1.4.0 ignores it.
// It covers the segment as that would be without it.
const signatureStart, signatureEnd = `{"signature":`, "},"

// sign returns a segment's bytes, before their checksum, with a signature.
func sign(c *cluster.Credentials, unsigned []byte) ([]byte, error) {
	signature, err := c.SignArchived(segmentStatement(unsigned[1:])...)
	text, _ := json.Marshal(signature) // plain data cannot fail
	return slices.Concat([]byte(signatureStart), text, []byte(","), unsigned[1:]), err
}

func segmentStatement(afterSignature []byte) []string {
	return []string{"segment", fmt.Sprintf("%x", sha256.Sum256(afterSignature))}
}

// cutSignature takes a segment's bytes before their checksum. It returns zero if they have no signature.
func cutSignature(data []byte) (s cluster.Signature, rest []byte) {
	data, starts := bytes.CutPrefix(data, []byte(signatureStart))
	text, rest, ends := bytes.Cut(data, []byte(signatureEnd))
	if !starts || !ends || json.Unmarshal(append(slices.Clip(text), '}'), &s) != nil {
		return cluster.Signature{}, nil
	}
	return s, rest
}

func (a *Archive) checkSegment(ctx context.Context, s *segment) error {
	if a.lineage == nil || a.lineage.Signed(a.cluster, s.signature, segmentStatement(s.signed)...) {
		return nil
	}
	s.unsigned = true
	return a.refuseUnsigned(ctx, s.name(), s.Index)
}

// A snapshot stays an ordinary backup, so its signature lies apart.
// That is named after its hash, since two archivers may save one state in different bytes.
var isSignatureName = regexp.MustCompile(`^` + signatureFolder + `/\d{12}_\d+_[0-9a-f]{64}$`)

func signatureName(segment, index uint64, sum string) string {
	return fmt.Sprintf("%s/%012d_%d_%s", signatureFolder, segment, index, sum)
}

// newHash returns one that has taken the snapshot's name, and is to take its bytes.
func (s Snapshot) newHash() hash.Hash {
	h := sha256.New()
	fmt.Fprintln(h, s.Name())
	return h
}

func (a *Archive) signSnapshot(ctx context.Context, c *cluster.Credentials, s Snapshot, sum string) error {
	if c == nil {
		return nil
	}
	signature, err := c.SignArchived("snapshot", sum)
	if err != nil {
		return err
	}
	text, _ := json.Marshal(signature) // plain data cannot fail
	if err := a.store.Create(ctx, signatureName(s.Segment, s.Index, sum), text); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// isSigned reports whether an archiver has signed a snapshot with some hash. It returns a *Flaw if the signature is illegible.
func (a *Archive) isSigned(ctx context.Context, s Snapshot, sum string) (bool, error) {
	name := signatureName(s.Segment, s.Index, sum)
	var found cluster.Signature
	err := a.confirmFlaw(ctx, readTries, func() error {
		switch text, err := store.Read(ctx, a.store, name); {
		case errors.Is(err, fs.ErrNotExist):
			return flaw(Missing, s.Name(), "it has no signature")
		case err != nil:
			return readError{err, name}
		case json.Unmarshal(text, &found) != nil || len(found.Value) == 0:
			return flaw(Damaged, s.Name(), "its signature, %s, is illegible. --allow-unsigned needs none", name)
		}
		return nil
	})
	if isMissing(err) {
		return false, nil
	}
	return err == nil && a.lineage.Signed(a.cluster, found, "snapshot", sum), err
}

// seemsSigned is isSigned for any hash, which spares reading the snapshot. It is false if no signatures are checked.
func (a *Archive) seemsSigned(ctx context.Context, s Snapshot) (bool, error) {
	if a.lineage == nil {
		return false, nil
	}
	prefix := signatureName(s.Segment, s.Index, "")
	for name, err := range a.list(ctx, signatureFolder, prefix) {
		sum, isOwn := strings.CutPrefix(name, prefix)
		if err != nil || !isOwn {
			return false, err
		}
		if signed, err := a.isSigned(ctx, s, sum); signed || err != nil {
			return signed, err
		}
	}
	return false, nil
}

// isFirstSigned reports whether a snapshot is signed, and the one before is not.
// By rule 2, the states after the raise may then be reached only from it.
func (a *Archive) isFirstSigned(ctx context.Context, before, s Snapshot) (bool, error) {
	if signed, err := a.seemsSigned(ctx, before); signed || err != nil && !isFlaw(err) {
		return false, err
	}
	signed, err := a.seemsSigned(ctx, s)
	if isFlaw(err) { // which may pass
		return true, nil
	}
	return signed, err
}

// readWhole is readSnapshot, to the file's end. It reports whether that lacks a signature which it may lack.
func (a *Archive) readWhole(ctx context.Context, name string, s Snapshot, rate int64, read func(io.Reader) (Point, error)) (unsigned bool, _ error) {
	if a.lineage == nil {
		return false, a.readSnapshot(ctx, name, s, rate, read)
	}
	if !a.lineage.Has(a.cluster) { // which spares reading every snapshot in vain
		if err := a.refuseUnsigned(ctx, name, s.Index); err != nil {
			return true, err
		}
	}
	var hash hash.Hash
	err := a.readSnapshot(ctx, name, s, rate, func(file io.Reader) (Point, error) {
		hash = s.newHash()
		held, err := read(io.TeeReader(file, hash))
		if err == nil {
			_, err = io.Copy(hash, file)
		}
		return held, err
	})
	if err != nil {
		return false, err
	}
	if signed, err := a.isSigned(ctx, s, hex.EncodeToString(hash.Sum(nil))); signed || err != nil {
		return false, err
	}
	// An archiver prunes a snapshot before its signature, and may have done both while this was reading.
	if err := a.readSnapshot(ctx, name, s, 0, func(io.Reader) (Point, error) { return s.point(), nil }); err != nil {
		return false, err
	}
	return true, a.refuseUnsigned(ctx, name, s.Index)
}

// Lineage returns the authorities that the last sound segment names as the archive's own. Nothing shows that to be true.
func (a *Archive) Lineage(ctx context.Context) (cluster.Lineage, error) {
	e, err := a.extent(ctx)
	if err != nil {
		return nil, err
	}
	for number := e.last; number > 0 && number+readAhead > e.last; number-- {
		if s, err := a.segment(ctx, number); err == nil {
			return s.signature.Lineage, nil
		} else if !isFlaw(err) {
			return nil, err
		}
	}
	return nil, nil
}

// loadSigned stands in for an unsigned snapshot, with the newest signed one that is not beyond an index.
func (a *Archive) loadSigned(ctx context.Context, unsigned string, index uint64, rate int64) (*State, error) {
	snapshots, _, err := a.snapshots(ctx)
	if err != nil {
		return nil, err
	}
	var passed error
	for _, s := range slices.Backward(snapshots) {
		if s.Index > index {
			continue
		}
		var state *State
		signed, err := a.seemsSigned(ctx, s)
		if signed {
			state, err = a.load(ctx, s, rate)
		}
		switch {
		case isFlaw(err):
			passed = cmp.Or(passed, err)
		case err != nil || signed && state.unsignedSnapshot == "":
			return state, err
		case signed:
			state.Close()
		}
	}
	return nil, cmp.Or(passed, a.refuseUnsigned(ctx, unsigned, math.MaxUint64))
}

// Unsigned reports whether the state rests on anything that has no signature. It is false if none are checked.
func (s *State) Unsigned() bool { return s.unsignedSnapshot != "" || s.unsignedSegment != "" }

// mustBeSigned reports whether a state at some index must rest only on what is signed, given the bound that was asked for.
func (a *Archive) mustBeSigned(ctx context.Context, index uint64, until node.Until) (bool, error) {
	from, err := a.signedFrom(ctx)
	if err != nil || from == nil {
		return false, err
	}
	isEarlier := until.Index < from.Index || until.Time < from.Time || until.Version < from.Version
	return !isEarlier && index >= from.Index, nil
}

// admit keeps rules 1 and 2 before a segment is run. It counts the commands, since the header may be forged.
func (s *State) admit(ctx context.Context, next *segment, until node.Until) error {
	if !next.unsigned && s.unsignedSnapshot == "" {
		return nil
	}
	index := s.Index()
	var parsed wire.Batch
	for _, b := range next.batches {
		if b.Index > s.Position().Index && parsed.Parse(b.Data) == nil {
			index += uint64(len(parsed.Commands))
		}
	}
	switch must, err := s.archive.mustBeSigned(ctx, index, until); {
	case !must:
		return err
	case next.unsigned:
		return s.archive.refuseUnsigned(ctx, next.name(), index)
	}
	return s.rebase(ctx, next.Number)
}

// rebase replaces the state with one that a signed snapshot gives, before the same segment.
func (s *State) rebase(ctx context.Context, before uint64) error {
	signed, err := s.archive.loadSigned(ctx, s.unsignedSnapshot, s.Index(), 0)
	if err != nil {
		return err
	}
	for next, err := range s.archive.segments(ctx, signed.next, before-1) {
		if err == nil {
			_, err = signed.run(ctx, next, node.End, nil)
		}
		if err != nil {
			signed.Close()
			return err
		}
	}
	s.Close()
	*s = *signed
	return nil
}

// checkResult keeps rule 3. A forger could otherwise pass off any state as the last, by ending the log before signatures were due.
func (s *State) checkResult(ctx context.Context, until node.Until) error {
	if !s.Unsigned() {
		return nil
	}
	if must, err := s.archive.mustBeSigned(ctx, math.MaxUint64, until); !must {
		return err
	}
	object := cmp.Or(s.unsignedSnapshot, s.unsignedSegment)
	return flaw(Unsigned, object, "the archive ends before the cluster was raised to format level 6, so it may be forged")
}
