package readers

import (
	"context"
	"encoding/json"
	"slices"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/replica/recent"
)

// Latest returns the lines of the last few writes that touched a key, up to a released index and oldest first.
// They lack the steps of other keys, of which a job's lines have hundreds.
// It searches backwards a block at a time, and the lines are all that there are after the index that it returns.
func (rs *Readers) Latest(ctx context.Context, key string, through uint64, most int) (lines []json.RawMessage, after uint64) {
	c := recent.Cursor{Window: rs.replica.Recent(), Filter: feed.Filter{Keys: []string{key}}}
	room := partBytes
	for after = through; len(lines) < most && room > 0 && after > c.Window.Oldest() && ctx.Err() == nil; {
		var found []feed.Write
		start, endTurn := c.Window.BlockBefore(after), rs.takeTurn()
		c.After = start
		err := c.Read(after, rs.replica.Catalog(), func(w *feed.Write) bool {
			own := w.Clone()
			own.Steps = slices.DeleteFunc(own.Steps, func(s feed.Step) bool { return string(s.Key) != key })
			found = append(found, own)
			return true
		})
		if endTurn(); err != nil {
			break // the window has moved on meanwhile
		}
		for after = start; len(found) > 0; found = found[:len(found)-1] {
			w := &found[len(found)-1]
			line, err := w.AppendLine(nil, false)
			if err != nil || len(lines) == most || room <= 0 {
				return lines, w.Index
			}
			lines, room = append([]json.RawMessage{line}, lines...), room-len(line)
		}
	}
	return lines, after
}
