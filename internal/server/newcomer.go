package server

import (
	"cmp"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/server/console"
)

// checkRoomOf refuses to promote a learner whose disk or memory would stop new records, unless a voter's does so already.
func checkRoomOf(learner string, replicas []console.Member) *api.Refusal {
	var own *status.Status
	var promised int64 // It may have yet to hear of an archive.
	for _, r := range replicas {
		switch {
		case r.Status == nil:
		case r.Name == learner:
			own = r.Status
		case r.Voter && stopsNewRecords(r.Status, r.Status.Disk) != "":
			return nil
		case r.Voter:
			promised = max(promised, r.Status.Disk.Promised)
		}
	}
	if own == nil {
		return nil
	}
	if why := stopsNewRecords(own, own.Disk.Promising(max(promised, own.Disk.Promised))); why != "" {
		return refuse(api.CodeCannot, "%s stays a learner, since as a voter it would have every new record refused. Make room there, and try again: %s", learner, why)
	}
	return nil
}

// stopsNewRecords says why a voter with this status and disk would have them refused, or is empty.
func stopsNewRecords(s *status.Status, disk status.Disk) string {
	if disk.Total > 0 && disk.ForNewRecords() <= 0 {
		return cmp.Or(disk.Alarm(), "its disk is short of room")
	}
	if alarm, full := (status.Machine{Voter: s.Name, Memory: s.Memory}).Shortage(s.Quotas); full {
		return alarm
	}
	return ""
}
