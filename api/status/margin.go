package status

import (
	"slices"
	"strings"
)

// Margin says how much more the cluster can take, as one serving voter sees it.
type Margin struct {
	// Spare is how many more voters can fail while the rest go on serving.
	Spare int `json:"spare_voters"`
	// PowerCut is true if the cluster would recover by itself after all the voters that are up had lost power.
	PowerCut bool `json:"survives_power_cut"`
	// Restart says, by voter, what restarting its process now would do.
	Restart map[string]Effect `json:"restart"`
	// Reboot says the same of restarting its machine, or of moving it to another.
	Reboot map[string]Effect `json:"reboot"`

	// Counted has, by name, the voters and learners that can count towards a majority now: they are in reach, they serve,
	// and their disks do not hang. Releases before 1.4.0 leave out this field and those after it.
	Counted map[string]Counted `json:"counted,omitempty"`
	// Hung names those that serve, but count for nothing, since their disks hang.
	Hung []string `json:"hung_disks,omitempty"`
	// HungMajority says that no majority is left without those, so that no call is answered.
	HungMajority bool `json:"hung_majority,omitempty"`
	// DisksFull says that every call is refused as disk_full.
	DisksFull bool `json:"disks_full,omitempty"`
	// Batch is the last that this voter has released.
	Batch uint64 `json:"batch,omitempty"`
}

// DiskHangs reports whether this replica serves only by what the others save.
func (s *Status) DiskHangs() bool { return s.Margin != nil && slices.Contains(s.Margin.Hung, s.Name) }

// Answers reports whether this replica serves, and the disks that its answers need do not hang.
func (s *Status) Answers() bool { return s.State == Serving && len(s.StalledBy) == 0 }

// Stall says why no call is answered, given StalledBy.
func (s *Status) Stall() string {
	return "no call is answered, since the disks of " + strings.Join(s.StalledBy, ", ") + " hang. Mend them, or bring back the missing voters"
}

// Counted is what is known of a member that counts.
type Counted struct {
	// Saved is the last batch that it has attested.
	Saved uint64 `json:"saved_batch"`
	// Misses names the others that count, and that it does not reach.
	Misses []string `json:"misses,omitempty"`
}

// Confirmed reports whether all who count have saved a batch. One that died in silence before that batch, or whose disk
// hung while it was idle, is counted for a moment longer. So whoever acts on a margin orders a ping, and waits for this.
func (m *Margin) Confirmed(batch uint64) bool {
	for _, member := range m.Counted {
		if member.Saved < batch {
			return false
		}
	}
	return true
}

// Effect is what the restart of one voter does to the cluster.
type Effect string

// The effects.
const (
	Serves Effect = "serves" // the others go on serving
	Pauses Effect = "pauses" // it serves again once that voter is back
	Stops  Effect = "stops"  // it also waits for voters that are away, or for an operator
)
