package rehearsal

import (
	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
)

// keptRowBytes bounds what an entry needs to hold one more row, beside the row itself.
const keptRowBytes = 16

// room says how the records would fit, once they had grown by so many bytes.
func (j *job) room(growth int64) plan.Quota {
	quotas := j.scene.Usage.Quotas(&j.catalog.Limits)
	q := plan.Quota{Limit: quotas[0].Limit, Ceiling: j.catalog.Ceiling.NewRecords, Before: quotas[0].Used, After: quotas[0].Used + growth}
	quotas[0].Used = q.After
	for _, voter := range []status.Machine{{Voter: j.host.Name, Memory: j.host.Memory}, j.request.Smallest} {
		if _, full := voter.Shortage(quotas); full {
			q.Overfills = voter.Voter
		}
	}
	return q
}

// couldKeep reports whether the cluster would also take the activation if it kept the old rows, at no cost to later ones. It needs the scene.
func (j *job) couldKeep() bool {
	activate := j.command.(command.Activate)
	activate.KeepOld = true
	if j.check(activate) != nil {
		return false
	}
	keeping, err := j.catalog.Suppose(activate, nil, j.next.Description(), j.scene.Time())
	return err == nil && keeping.HasTablesToSpare()
}

// roomToKeep reports whether the old rows fit so easily that they can be kept unasked: no key can lack room for them, and all together could still double.
func (j *job) roomToKeep(sum *tally) bool {
	found := &j.plan.Records
	now := j.room(0).Before
	kept := now + keptRowBytes*int64(found.Total)*int64(len(found.Tables))
	doubled := j.room(2*(max(found.Quota.After, now)+kept) - now)
	found.Quota.Ample = doubled.After
	fits := doubled.After <= doubled.Limit && (doubled.Ceiling == 0 || doubled.After <= doubled.Ceiling) && doubled.Overfills == ""
	return fits && sum.crowded == 0
}
