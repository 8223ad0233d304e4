package lifecycle

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/schema"
)

// Version is a module and the range of indexes that it ruled.
type Version struct {
	Number      uint32 // from 1
	Module      protocol.Hash
	Size        uint32
	First, Last uint64 // Last is 0 while it is active
	ActivatedAt int64
	Request     command.ID // of the command that activated or scheduled it
	By          string
	Rehearsal   string // its verdict, as the operator's client gave it; empty if there was none
	Repair      bool
	Why         protocol.Why
	Restores    uint32 // the version whose rules it brought back, or 0
	Probation   protocol.Probation
	// MigratedAt is the index at which the migration that this version started
	// or repaired ended. It is 0 until then, and for a version that did neither.
	MigratedAt  uint64
	Description *schema.Description
}

func (c *Catalog) setVersions(versions []Version, modules []module) {
	c.Versions, c.modules = slices.Clip(versions), modules
	var e codec.Encoder
	c.EncodeVersions(&e)
	c.versionsSum = table.Hash(e, 0)
}

// The state keeps this much of a command's free text.
const (
	refusalBytes   = 1024
	rehearsalBytes = 512
)

// Declarers returns the versions up to some one that declare a table in the layout that it then had, the latest first.
func (c *Catalog) Declarers(table string, upTo uint32) (versions []*Version) {
	var layout uint32
	for i := range slices.Backward(c.Versions[:upTo]) {
		v := &c.Versions[i]
		if position, found := v.Description.Table(table); found && (versions == nil || v.Description.Tables[position].Layout == layout) {
			versions, layout = append(versions, v), v.Description.Tables[position].Layout
		}
	}
	return versions
}
