package plan

import (
	"cmp"

	"example.com/rulebook/api/status"
)

// MustFit lowers an account's ceiling to what one voter's disk has room for, before it is judged. The state has a ceiling only while some disk is nearly full.
func (p *Plan) MustFit(disk status.Disk) {
	q := &p.Records.Quota
	if disk.Total == 0 || q.Limit == 0 {
		return
	}
	room := max(q.Before+disk.ForNewRecords(), 1)
	q.Ceiling = min(cmp.Or(q.Ceiling, room), room)
	p.Records.RoomToKeep = p.Records.RoomToKeep && q.Ample <= q.Ceiling
}
