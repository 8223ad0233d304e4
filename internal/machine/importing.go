package machine

import (
	"errors"
	"fmt"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/table"
)

// This file gives a machine that has applied no command its first entries.

// Why an entry was not imported.
var (
	ErrRepeatedKey = errors.New("an earlier row has the same key")
	ErrOverQuota   = errors.New("the entries take more than the quota for records")
)

// Storable says why a catalog's limits forbid an entry, or returns nil.
func Storable(c *lifecycle.Catalog, key []byte, e *entry.Entry) error {
	if len(key) == 0 || int64(len(key)) > c.Limits.KeyBytes {
		return fmt.Errorf("its key has %d bytes, and must have 1 to %d", len(key), c.Limits.KeyBytes)
	}
	if limit := oversize(c, e); limit != nil {
		return limit
	}
	return nil
}

// Import adds an entry that is Storable. After ErrOverQuota, the machine is of no use.
func (m *Machine) Import(r table.Record) error {
	if _, found := m.table.Get(r.Key); found {
		return ErrRepeatedKey
	}
	if m.table.Put(r); m.room() < 0 {
		return ErrOverQuota
	}
	return nil
}

// Inherit gives the machine its own catalog with tables of old rows added, by [lifecycle.Catalog.WithInherited].
func (m *Machine) Inherit(c *lifecycle.Catalog) { m.catalog = c }

// Unimport takes one back.
func (m *Machine) Unimport(key []byte) { m.table.Delete(key) }

// EndImport makes the entries part of genesis.
func (m *Machine) EndImport() { m.recordDigest() }
