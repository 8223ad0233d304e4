package status

import (
	"cmp"
	"fmt"
	"sort"
)

const gib = 1 << 30

// The usual quotas, which suit a machine of 32 GiB.
const (
	UsualRecords      = 16 * gib
	UsualReceipts     = 4 * gib
	UsualLongReceipts = UsualReceipts / LongShare
)

// LongShare is the part of the quota of receipts, one in so many, that long-lived ones usually have again.
const LongShare = 8

// The Go heap may take a fifth as much as the state. It holds calls in flight, which do not grow
// with the state, so it stops at plentyOfHeap until that is only a tenth.
const plentyOfHeap = 6 * gib

// HeapOf returns the part of a machine's memory that MemoryFor leaves to the Go heap.
func HeapOf(memory int64) int64 { return min(memory/6, max(plentyOfHeap, memory/11)) }

// MemoryFor returns the bytes that a replica needs when quotas of these sizes are full.
func MemoryFor(records, receipts, longReceipts int64) float64 {
	state := stateFor(float64(records), float64(receipts)+float64(longReceipts))
	return state + min(state/5, max(plentyOfHeap, state/10))
}

// stateFor allows records a sixth more for the gaps that they leave as they are rewritten, and the receipts their overdraft.
// Up to the usual quota it allows a twelfth more, for what a sweep holds twice, which does not grow with the state.
func stateFor(records, allReceipts float64) float64 {
	return records + records/6 + min(records, UsualRecords)/12 + allReceipts*(1+1.0/Overdraft)
}

// QuotasFor returns the largest quotas that fit a machine. Up to the usual ones they keep those proportions.
// Beyond, records get eight times as much more as receipts, which follow the traffic and not the machine.
func QuotasFor(memory int64) (records, receipts, longReceipts int64) {
	const step = 8 << 20 // of receipts
	quotas := func(steps int) (records, receipts, longReceipts int64) {
		receipts = int64(steps) * step
		records = min(receipts, UsualReceipts)*(UsualRecords/UsualReceipts) + 8*max(receipts-UsualReceipts, 0)
		return records, receipts, receipts / LongShare
	}
	const mostSteps = 1 << 24
	tooMany := sort.Search(mostSteps, func(steps int) bool { return MemoryFor(quotas(steps)) > float64(memory) })
	return quotas(max(tooMany-1, 1))
}

// RecordsBeside returns the quota of records with which larger ones of receipts, where 0 is no change, need no more memory than the
// present quotas. It takes only what the records have beyond the usual quota. It returns 0 if that is nothing, or would raise their alarm.
func RecordsBeside(present []Quota, newReceipts, newLong int64) int64 {
	records, receipts, long := Each(present)
	memory := MemoryFor(records.Limit, receipts.Limit, long.Limit)
	spare := max(records.Limit-UsualRecords, 0) / mib
	given := sort.Search(int(spare), func(given int) bool {
		return MemoryFor(records.Limit-int64(given)*mib, cmp.Or(newReceipts, receipts.Limit), cmp.Or(newLong, long.Limit)) <= memory
	})
	records.Limit -= int64(given) * mib
	if given == 0 || records.Alarm() != "" {
		return 0
	}
	return records.Limit
}

// A Machine is the memory of a voter. The zero value stands for one that is unknown.
type Machine struct {
	Voter  string
	Memory int64
	// Other is the bytes of the state that no quota counts, such as its modules and its jobs.
	Other int64 `json:"-"`
}

// The percentages of a voter's memory from which the state raises an alarm, gains no records, and does not grow at all.
const memoryAlarm, MemoryFull, MemoryLast = 80, 90, 95

// usualOther is as much of Machine.Other as MemoryFor has allowed for, with the Go heap.
func (m Machine) usualOther() int64 { return m.Memory / 50 }

// spare returns what is left of some percentage of the memory, if the quotas hold so much. It may be negative.
func (m Machine) spare(percent int, records, receipts, long int64) float64 {
	return float64(m.Memory)*float64(percent)/100 - MemoryFor(records, receipts, long) - float64(max(m.Other-m.usualOther(), 0))
}

// Fits reports whether the machine can hold all that some quotas allow.
func (m Machine) Fits(quotas []Quota) bool {
	records, receipts, long := Each(quotas)
	return m.spare(100, records.Limit, receipts.Limit, long.Limit) >= 0
}

// Reaching returns what one quota holds when the state needs some percentage of the memory, if the others stay as they are.
func (m Machine) Reaching(percent int, quotas []Quota, name string) int64 {
	records, receipts, long := Each(quotas)
	varied := map[string]*Quota{Records: &records, Receipts: &receipts, LongReceipts: &long}[name]
	return int64(sort.Search(int(m.Memory), func(bytes int) bool {
		varied.Used = int64(bytes)
		return m.spare(percent, records.Used, receipts.Used, long.Used) <= 0
	}))
}

// ForOther returns by how much that may grow. It may take the last of the memory, since an upgrade may be what makes room.
func (m Machine) ForOther(quotas []Quota) int64 {
	records, receipts, long := Each(quotas)
	return max(int64(m.spare(100, records.Used, receipts.Used, long.Used)), m.usualOther()-m.Other)
}

// Shortage says how near the state is to filling a machine. The alarm is empty while there is room, and
// whenever the quotas fit the machine, since they then have their own.
func (m Machine) Shortage(quotas []Quota) (alarm string, full bool) {
	records, receipts, long := Each(quotas)
	records.Limit = max(records.Limit, records.Used) // Lowering a quota discards nothing.
	for _, q := range []*Quota{&receipts, &long} {
		q.Limit = max(q.Limit, q.Used*Overdraft/(Overdraft+1))
	}
	if m.Memory == 0 || len(quotas) == 0 || m.Fits([]Quota{records, receipts, long}) {
		return "", false
	}
	percent := int(-100 * m.spare(0, records.Used, receipts.Used, long.Used) / float64(m.Memory))
	if percent < memoryAlarm {
		return "", false
	}
	consequence := "so writes are refused if they add records or keep long-lived keys"
	if full = percent >= MemoryFull; !full {
		consequence = fmt.Sprintf("and new records are refused from %d%%", MemoryFull)
	}
	if m.Other > m.usualOther() {
		consequence += fmt.Sprintf(". Modules and jobs, which no quota counts, take %d MiB", m.Other>>20)
	}
	return fmt.Sprintf("the state needs %d%% of the %d MiB of memory that voter %s has, %s. From %d%% no call may add bytes. Give it more, or set quotas that fit it with `rulebook quotas`",
		percent, m.Memory>>20, m.Voter, consequence, MemoryLast), full
}

// MemoryUse says how full a replica's machine is, or a control group that it is in. The zero value stands for one that is unknown.
type MemoryUse struct {
	Of    string `json:"of"`
	Used  int64  `json:"used_bytes"` // by all its processes, without the cache
	Limit int64  `json:"limit_bytes"`
}

// Percent says how full it is.
func (u MemoryUse) Percent() int64 { return 100 * u.Used / max(u.Limit, 1) }

// Alarm is empty while there is room.
func (u MemoryUse) Alarm() string {
	if u.Percent() < nearlyFull {
		return ""
	}
	return fmt.Sprintf("it is short of memory: %s uses %d of its %d MiB, and the system will kill or stall the replica when the rest is gone. "+
		"Give it more, move other programs away, or set smaller quotas with `rulebook quotas`", u.Of, u.Used/mib, u.Limit/mib)
}
