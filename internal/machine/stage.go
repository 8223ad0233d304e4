package machine

import (
	"bytes"
	"crypto/sha256"
	"hash"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
)

// staged is a module that is being uploaded or voted on.
type staged struct {
	Staged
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

// stage stores one chunk of a module.
func (m *Machine) stage(c *Command) {
	if int64(c.Size) > m.upgrades.limits.ModuleBytes {
		m.refuse(protocol.TooLarge, "the module has %d bytes, and the limit is %d", c.Size, m.upgrades.limits.ModuleBytes)
		return
	}
	if c.Offset >= c.Size || c.Offset%protocol.ChunkSize != 0 || len(c.Chunk) > 0 && len(c.Chunk) != int(min(c.Size-c.Offset, protocol.ChunkSize)) {
		m.refuse(protocol.BadChunk, "%d bytes at offset %d are no chunk of a module of %d bytes; cut it every %d bytes", len(c.Chunk), c.Offset, c.Size, protocol.ChunkSize)
		return
	}
	u := *m.upgrades
	i := u.findStaged(c.Module)
	// An upload that gave another size starts afresh, so that a mistaken one blocks nothing.
	fresh := i < 0 || !u.staged[i].Complete && u.staged[i].Size != c.Size
	var s staged
	if fresh {
		s = m.newStaged(c)
	} else {
		s = u.staged[i]
	}
	if s.Size != c.Size {
		m.refuse(protocol.BadChunk, "module %v has %d bytes, not %d", c.Module, s.Size, c.Size)
		return
	}
	if added := s.add(c.Offset, c.Chunk); !added && !fresh {
		return
	}
	switch {
	case s.Received == s.Size && !s.Complete:
		// The chunks do not match the hash. Dropping them lets the upload start again.
		m.receipt.Outcome, m.receipt.Reason = Failed, protocol.BadChunk
		u.staged = without(u.staged, i)
	case fresh:
		u.staged = m.evict(append(without(u.staged, i), s))
	default:
		u.staged = slices.Clone(u.staged)
		u.staged[i] = s
	}
	m.publish(u)
}

func (m *Machine) newStaged(c *Command) staged {
	s := staged{Staged: Staged{Module: c.Module, Size: c.Size, Votes: make([]Vote, m.upgrades.highestVoter(m.founders))}}
	if mod, ok := m.upgrades.retained(c.Module); ok {
		size := mod.code.size
		s.code, s.Size, s.Received, s.Complete = mod.code, size, size, true
	} else {
		s.chunks = make([]blob, chunksIn(c.Size))
	}
	return s
}

// add takes a chunk, and reports whether it was new.
func (s *staged) add(offset uint32, chunk []byte) bool {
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
func (s *staged) hashAhead() {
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
func without(list []staged, i int) []staged {
	if i < 0 {
		return slices.Clone(list)
	}
	return slices.Delete(slices.Clone(list), i, i+1)
}

// evict drops the oldest staged modules until the rest are within the limits. The
// newest always stays, so whatever was staged before cannot block an upgrade.
// A scheduled one stays too, beyond the limits if need be.
func (m *Machine) evict(list []staged) []staged {
	var total int64
	for i := len(list) - 1; i >= 0; i-- {
		total += int64(list[i].Size)
		if n := int64(len(list) - i); n > 1 && (n > m.upgrades.limits.StagedModules || total > m.upgrades.limits.StagedBytes) {
			s := m.upgrades.schedule
			spared := slices.DeleteFunc(slices.Clone(list[:i+1]), func(old staged) bool { return !s.Pending() || old.Module != s.Module })
			return append(spared, list[i+1:]...)
		}
	}
	return list
}

// findComplete returns the position of a completely staged module. If there is none, it refuses the command.
func (m *Machine) findComplete(h protocol.Hash) (int, bool) {
	i := m.upgrades.findStaged(h)
	if i < 0 || !m.upgrades.staged[i].Complete {
		m.refuse(protocol.NotStaged, "module %v is not completely staged; upload it first", h)
		return 0, false
	}
	return i, true
}

// The state keeps this much of a command's free text.
const (
	refusalBytes   = 1024
	byBytes        = 256
	rehearsalBytes = 512
)

func clip(text string, n int) string {
	if len(text) <= n {
		return text
	}
	return strings.Clone(strings.ToValidUTF8(text[:n], ""))
}

// vote records a voter's vote on a staged module, in place of any earlier one.
func (m *Machine) vote(c *Command) {
	if highest := m.upgrades.highestVoter(m.founders); c.Voter == 0 || int(c.Voter) > highest {
		m.refuse(protocol.UnknownVoter, "the voters are 1 to %d, and %d is none of them", highest, c.Voter)
		return
	}
	i, ok := m.findComplete(c.Module)
	vote := Vote{Ready: c.Refusal == "" && !c.Incapable, Refusal: clip(c.Refusal, refusalBytes), Incapable: c.Incapable}
	if !ok || m.upgrades.staged[i].Votes[c.Voter-1] == vote {
		return
	}
	u := *m.upgrades
	u.staged = slices.Clone(u.staged)
	u.staged[i].Votes = slices.Clone(u.staged[i].Votes)
	u.staged[i].Votes[c.Voter-1] = vote
	m.publish(u)
}
