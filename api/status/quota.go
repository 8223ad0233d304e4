package status

import "fmt"

// The names of the quotas.
const (
	Records      = "records"
	Receipts     = "receipts"      // those of keys with the default lifetime, or a shorter one
	LongReceipts = "long_receipts" // those of keys that were asked to live longer
)

// Quota says how much of one kind the state holds, and may hold.
type Quota struct {
	Name  string `json:"name"`
	Used  int64  `json:"used_bytes"`
	Limit int64  `json:"limit_bytes"`
}

// Each picks the three quotas from a list. One that is missing is zero.
func Each(quotas []Quota) (records, receipts, longReceipts Quota) {
	byName := map[string]Quota{}
	for _, q := range quotas {
		byName[q.Name] = q
	}
	return byName[Records], byName[Receipts], byName[LongReceipts]
}

// Overdraft is the part of their quota, one in so many, by which receipts, or records that are converted, may exceed it.
const Overdraft = 8

// LargestLoan returns by how much short-lived receipts may exceed their quota, while one caller
// holds most of it. It takes the room that the records have left in theirs, so the state still fits where the quotas do.
func LargestLoan(quota, roomOfRecords int64) int64 { return max(min(quota/2, roomOfRecords), 0) }

// nearlyFull is the percentage from which a quota raises an alarm.
const nearlyFull = 85

// Percent says how full the quota is. It passes 100 if the limit was set below what is held.
func (q Quota) Percent() int64 { return 100 * q.Used / max(q.Limit, 1) }

// Full reports whether the calls that need the quota are refused.
func (q Quota) Full() bool { return q.Used >= q.Limit }

// Alarm is empty unless the quota is nearly full.
func (q Quota) Alarm() string {
	refused := map[string]string{
		Records: "calls that add to the records", Receipts: "writes with a key or an id", LongReceipts: "calls with long-lived keys",
	}[q.Name]
	switch {
	case q.Full():
		return fmt.Sprintf("the quota of %s is full, so %s are refused. Raise it with `rulebook quotas`", q.Name, refused)
	case q.Percent() >= nearlyFull:
		return fmt.Sprintf("the quota of %s is %d%% full, and %s are refused once they do not fit. Raise it with `rulebook quotas`", q.Name, q.Percent(), refused)
	}
	return ""
}
