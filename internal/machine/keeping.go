package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
)

// This file says how large an entry may be, and how the old rows that migrations keep fit in.

// keptShare is how many times Limits.RecordBytes a key's kept rows may take, beside the rest. So those of any two migrations fit.
const keptShare = 2

// oversize says why an entry is too large to store, or returns nil. Only a conversion adds kept rows, so no call fails for them.
func oversize(c *lifecycle.Catalog, e *entry.Entry) *limitError {
	size, most := e.Bound(), c.Limits.RecordBytes
	if int64(size) > most && release.KeptRowsCountApart.At(c.Level) {
		if kept := keptBytes(c.Registry, e); kept > keptShare*most {
			return beyond(protocol.RecordTooLarge, "the key's old rows would take %d bytes, and the limit is %d", kept, keptShare*most)
		}
		size = withoutKept(c.Registry, e).Bound()
	}
	if int64(size) > most {
		return beyond(protocol.RecordTooLarge, "the key would hold %d bytes, and the limit is %d", size, most)
	}
	return nil
}

func keptBytes(r *lifecycle.Registry, e *entry.Entry) (bytes int64) {
	for _, row := range e.Rows {
		if r.Tables[row.Table].Kept {
			bytes += int64(len(row.Value))
		}
	}
	return bytes
}

func withoutKept(r *lifecycle.Registry, e *entry.Entry) *entry.Entry {
	live := &entry.Entry{Timers: e.Timers}
	for _, row := range e.Rows {
		if !r.Tables[row.Table].Kept {
			live.Rows = append(live.Rows, row)
		}
	}
	return live
}

// HasRoomToKeep reports whether the next migration could keep an entry's rows, however much they grow before then.
func HasRoomToKeep(c *lifecycle.Catalog, e *entry.Entry) bool {
	return release.KeptRowsCountApart.At(c.Level) && keptBytes(c.Registry, e) <= (keptShare-1)*c.Limits.RecordBytes
}

// keepRows copies the rows that the migration converts, if it keeps them.
func keepRows(g *lifecycle.Migration, e *entry.Entry) {
	for i, kept := range g.Kept {
		if old, found := e.Row(g.Tables[i]); found {
			e.PutRow(kept, old)
		}
	}
}

// shedKept lets a converted entry that is too large go on without the rows that the migration keeps, after a repair that does not insist on them.
func shedKept(c *lifecycle.Catalog, e *entry.Entry) {
	if g := c.Migration; !g.KeepOld && len(g.Kept) > 0 && oversize(c, e) != nil {
		for _, kept := range g.Kept {
			e.DeleteRow(kept)
		}
	}
}
