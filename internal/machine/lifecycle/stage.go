package lifecycle

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/refusal"
)

// Staged is a module on its way to becoming a version.
type Staged struct {
	Module         protocol.Hash
	Size, Received uint32 // in bytes
	Complete       bool
	Votes          []Vote // by voter, from 1; see Settings.Counts

	chunks []blob // until it is complete; those yet to come are empty
	code   *code  // from then on

	// The SHA-256 of chunks[:hashed], so that the last chunk need not wait for all
	// of it. This is only a cache, and is cloned before it changes.
	hasher hash.Cloner
	hashed int
}

func chunksIn(size uint32) int {
	return int((uint64(size) + protocol.ChunkSize - 1) / protocol.ChunkSize)
}

// add takes a chunk, and reports whether it was new.
func (s *Staged) add(offset uint32, chunk []byte) bool {
	n := offset / protocol.ChunkSize
	if s.Complete || len(chunk) == 0 || s.chunks[n].bytes != nil {
		return false
	}
	s.chunks = slices.Clone(s.chunks)
	s.chunks[n] = newBlob(bytes.Clone(chunk))
	s.Received += uint32(len(chunk))
	s.hashAhead()
	if s.Received == s.Size && protocol.Hash(s.hasher.Sum(nil)) == s.Module {
		plain := make([]byte, 0, s.Size)
		for _, chunk := range s.chunks {
			plain = append(plain, chunk.bytes...)
		}
		s.code, s.Complete, s.chunks, s.hasher = newCode(plain), true, nil, nil
	}
	return true
}

// hashAhead hashes the chunks up to the first that is missing.
func (s *Staged) hashAhead() {
	hasher := sha256.New().(hash.Cloner)
	if s.hashed > 0 {
		hasher, _ = s.hasher.Clone() // SHA-256 always clones
	}
	for ; s.hashed < len(s.chunks) && s.chunks[s.hashed].bytes != nil; s.hashed++ {
		hasher.Write(s.chunks[s.hashed].bytes)
	}
	s.hasher = hasher
}

// without returns a copy of list that lacks position i, unless i is negative.
func without(list []Staged, i int) []Staged {
	if i < 0 {
		return slices.Clone(list)
	}
	return slices.Delete(slices.Clone(list), i, i+1)
}

// Find returns the staged module with the given hash, or nil.
func (c *Catalog) Find(module protocol.Hash) *Staged {
	for i := range c.Staged {
		if c.Staged[i].Module == module {
			return &c.Staged[i]
		}
	}
	return nil
}

// findStaged returns the position of a staged module, or -1.
func (c *Catalog) findStaged(h protocol.Hash) int {
	return slices.IndexFunc(c.Staged, func(s Staged) bool { return s.Module == h })
}

// WithChunk stores one chunk of a module. If that was the last, and the chunks do not match the module's hash,
// it reports them spoilt and drops them all, so that the upload can start again.
func (c *Catalog) WithChunk(chunk command.Stage) (_ *Catalog, spoilt bool, _ error) {
	if err := c.checkChunk(&chunk); err != nil {
		return nil, false, err
	}
	i := c.findStaged(chunk.Module)
	// An upload that gave another size starts afresh, so that a mistaken one blocks nothing.
	fresh := i < 0 || !c.Staged[i].Complete && c.Staged[i].Size != chunk.Size
	var s Staged
	if fresh {
		s = c.newStaged(chunk.Module, chunk.Size)
	} else {
		s = c.Staged[i]
	}
	if s.Size != chunk.Size {
		return nil, false, refusal.New(protocol.BadChunk, "module %v has %d bytes, not %d", chunk.Module, s.Size, chunk.Size)
	}
	added := s.add(chunk.Offset, chunk.Chunk)
	next := *c
	switch {
	case !added && !fresh:
		return c, false, nil
	case s.Received == s.Size && !s.Complete:
		next.Staged, spoilt = without(c.Staged, i), true
	case fresh:
		next.Staged = c.evict(append(without(c.Staged, i), s))
	default:
		next.Staged = slices.Clone(c.Staged)
		next.Staged[i] = s
	}
	return next.sealed(), spoilt, nil
}

func (c *Catalog) checkChunk(s *command.Stage) error {
	if int64(s.Size) > c.Limits.ModuleBytes {
		return refusal.New(protocol.TooLarge, "the module has %d bytes, and the limit is %d", s.Size, c.Limits.ModuleBytes)
	}
	misplaced := s.Offset >= s.Size || s.Offset%protocol.ChunkSize != 0
	if misplaced || len(s.Chunk) > 0 && len(s.Chunk) != int(min(s.Size-s.Offset, protocol.ChunkSize)) {
		return refusal.New(protocol.BadChunk,
			"%d bytes at offset %d are no chunk of a module of %d bytes; cut it every %d bytes", len(s.Chunk), s.Offset, s.Size, protocol.ChunkSize)
	}
	return nil
}

func (c *Catalog) newStaged(h protocol.Hash, size uint32) Staged {
	s := Staged{Module: h, Size: size, Votes: make([]Vote, c.HighestVoter())}
	if mod, ok := c.retained(h); ok {
		s.code, s.Size, s.Received, s.Complete = mod.code, mod.code.size, mod.code.size, true
	} else {
		s.chunks = make([]blob, chunksIn(size))
	}
	return s
}

// evict drops the oldest staged modules until the rest are within the limits. The
// newest always stays, so whatever was staged before cannot block an upgrade.
// A scheduled one stays too, beyond the limits if need be.
func (c *Catalog) evict(list []Staged) []Staged {
	unscheduled := func(s Staged) bool { return !c.Schedule.Pending() || s.Module != c.Schedule.Module }
	var total int64
	for i := len(list) - 1; i >= 0; i-- {
		total += int64(list[i].Size)
		if n := int64(len(list) - i); n > 1 && (n > c.Limits.StagedModules || total > c.Limits.StagedBytes) {
			return append(slices.DeleteFunc(slices.Clone(list[:i+1]), unscheduled), list[i+1:]...)
		}
	}
	return list
}

// findComplete returns the position of a completely staged module, or a refusal.
func (c *Catalog) findComplete(h protocol.Hash) (int, error) {
	i := c.findStaged(h)
	if i < 0 || !c.Staged[i].Complete {
		return 0, refusal.New(protocol.NotStaged, "module %v is not completely staged; upload it first", h)
	}
	return i, nil
}
