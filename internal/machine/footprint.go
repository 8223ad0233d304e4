package machine

import (
	"cmp"

	"example.com/rulebook/api/protocol"
)

// This file says what the state takes, on a disk and in memory. No result depends on it.

// entryOverhead is about what a version or a job takes, beside its texts.
const entryOverhead = 128

// Uncompressed returns the bytes that the records and the receipts take in a snapshot, if nothing can be compressed.
func (u Usage) Uncompressed() int64 {
	const recordHeader, receiptIndex = 8, 16 // Size lacks the one, and a snapshot the other
	return int64(u.Size()+recordHeader*u.Records) - int64(receiptIndex*u.Receipts)
}

// Bytes returns what the versions, the staged modules and the jobs take. No quota counts them.
// A module takes less once a snapshot has packed it, so replicas may differ.
func (c *Catalog) Bytes() (bytes int64) {
	codes, _ := c.upgrades.codes()
	for _, code := range codes {
		bytes += cmp.Or(code.packedBytes.Load(), int64(code.size))
	}
	for _, b := range c.upgrades.blobs() {
		bytes += int64(len(b.bytes))
	}
	for i := range c.Versions {
		bytes += int64(entryOverhead + len(c.Versions[i].By) + len(c.Versions[i].Rehearsal))
	}
	for i := range c.Jobs {
		bytes += int64(entryOverhead + len(c.Jobs[i].ID) + len(c.Jobs[i].By) + len(c.Jobs[i].Args))
	}
	return bytes
}

// Keeps reports whether a module is staged, or some version has used it.
func (c *Catalog) Keeps(module protocol.Hash) bool {
	_, retained := c.upgrades.retained(module)
	return retained || c.Find(module) != nil
}

// Doubled adds to Overtaken what commands have replaced, beyond the share of the state that is usual under load.
func (s *Snapshot) Doubled() uint64 {
	usual := s.bytes / 12
	return s.Overtaken() + max(s.records.Overwritten(), usual) - usual
}
