package status

import "fmt"

// A Machine is the memory of a voter. The zero value stands for one that is unknown.
type Machine struct {
	Voter  string
	Memory int64
}

// The percentages of a voter's memory from which the state raises an alarm, and from which writes are refused.
// The rest is for writes that are already on their way, and lets an operator set quotas that fit what is held.
const memoryAlarm, memoryFull = 80, 90

// Shortage says how near the state is to filling a machine. The alarm is empty while there is room, and
// whenever the quotas fit the machine: they refuse more precisely, since they know which calls add bytes.
func (m Machine) Shortage(quotas []Quota) (alarm string, full bool) {
	byName := map[string]Quota{}
	for _, q := range quotas {
		byName[q.Name] = q
	}
	records, receipts, long := byName[Records], byName[Receipts], byName[LongReceipts]
	if m.Memory == 0 || MemoryFor(records.Limit, receipts.Limit, long.Limit) <= float64(m.Memory) {
		return "", false
	}
	percent := int(100 * MemoryFor(records.Used, receipts.Used, long.Used) / float64(m.Memory))
	if percent < memoryAlarm {
		return "", false
	}
	consequence := "so writes are refused, and reads go on"
	if full = percent >= memoryFull; !full {
		consequence = fmt.Sprintf("and writes are refused from %d%%", memoryFull)
	}
	return fmt.Sprintf("the state needs %d%% of the %d MiB of memory that voter %s has, %s. Give it more, or set quotas that fit it with `rulebook quotas`",
		percent, m.Memory>>20, m.Voter, consequence), full
}
