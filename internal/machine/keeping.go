package machine

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/release"
)

// This file says how large an entry may be, and how the old rows that migrations keep fit in.

// keptShare is how many times Limits.RecordBytes a key's kept rows may take, beside the rest. So those of any two migrations fit.
const keptShare = 2

// oversize says why an entry is too large to store, or returns nil. Only a conversion adds kept rows, so no call fails for them.
func (u *upgrades) oversize(e *entry.Entry) *limitError {
	size, most := e.Bound(), u.limits.RecordBytes
	if int64(size) > most && release.KeptRowsCountApart.At(u.level) {
		if kept := u.registry.keptBytes(e); kept > keptShare*most {
			return beyond(protocol.RecordTooLarge, "the key's old rows would take %d bytes, and the limit is %d", kept, keptShare*most)
		}
		size = u.registry.withoutKept(e).Bound()
	}
	if int64(size) > most {
		return beyond(protocol.RecordTooLarge, "the key would hold %d bytes, and the limit is %d", size, most)
	}
	return nil
}

func (r *Registry) keptBytes(e *entry.Entry) (bytes int64) {
	for _, row := range e.Rows {
		if r.Tables[row.Table].Kept {
			bytes += int64(len(row.Value))
		}
	}
	return bytes
}

func (r *Registry) withoutKept(e *entry.Entry) *entry.Entry {
	live := &entry.Entry{Timers: e.Timers}
	for _, row := range e.Rows {
		if !r.Tables[row.Table].Kept {
			live.Rows = append(live.Rows, row)
		}
	}
	return live
}

// HasRoomToKeep reports whether the next migration could keep an entry's rows, however much they grow before then.
func (c *Catalog) HasRoomToKeep(e *entry.Entry) bool {
	return release.KeptRowsCountApart.At(c.Level) && c.keptBytes(e) <= (keptShare-1)*c.Limits.RecordBytes
}

// keepRows copies the rows that the migration converts, if it keeps them.
func (g *migration) keepRows(e *entry.Entry) {
	for i, kept := range g.kept {
		if old, found := e.Row(g.Tables[i]); found {
			e.PutRow(kept, old)
		}
	}
}

// shedKept lets a converted entry that is too large go on without the rows that the migration keeps, after a repair that does not insist on them.
func (u *upgrades) shedKept(e *entry.Entry) {
	if g := u.migration; !g.KeepOld && len(g.kept) > 0 && u.oversize(e) != nil {
		for _, kept := range g.kept {
			e.DeleteRow(kept)
		}
	}
}
