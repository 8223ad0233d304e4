// Package status holds what a replica says of itself and of its peers.
// GET /v1/status answers with a [Status] as JSON, and so the names are fixed.
package status

import (
	"fmt"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
)

// Role is a replica's part in ordering commands.
type Role string

// The roles.
const (
	Leader   Role = "leader"
	Follower Role = "follower"
	Observer Role = "observer"
)

// State says whether a replica answers.
type State string

// The states.
const (
	Serving State = "serving"
	Joining State = "joining"
	Halted  State = "halted"
)

// Status is one replica's account of itself and of its peers. Its index,
// version and digest are ones that a majority has attested.
type Status struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"` // for clients
	Role    Role   `json:"role"`
	State   State  `json:"state"`
	Reason  string `json:"reason,omitempty"` // why it is not serving, and what to do
	Blank   bool   `json:"blank"`            // its disk was found empty or damaged, and has not yet been filled
	Doubt   *Doubt `json:"doubt,omitempty"`
	PID     int    `json:"pid"`
	Binary  string `json:"binary"` // the start of its program's SHA-256
	Leader  string `json:"leader,omitempty"`
	Term    uint64 `json:"term"`

	// Release is its binary's version number, and Levels the format levels that it supports.
	Release string `json:"release"`
	Levels  Levels `json:"levels"`
	// Level is the cluster's format level, by its state if this replica serves, and otherwise the highest that it has heard of.
	Level int `json:"level"`

	// Brief says that all but the name, the place, the role, the state and the reason is withheld from these credentials.
	Brief bool `json:"brief,omitempty"`

	// ObserversSeen counts the observers that this voter has ever heard of, wherever they are now.
	ObserversSeen int `json:"observers_seen,omitempty"`
	// SeenObservers names them, while it does not serve.
	SeenObservers []string `json:"seen_observers,omitempty"`

	// Run is a name that each start draws anew. The PID is no such name, in a container.
	Run string `json:"run"`

	// Margin is missing unless this is a voter that serves.
	Margin *Margin `json:"margin,omitempty"`
	// StalledBy names the voters whose disks hang, while no majority is left without them. An observer has it from its parent.
	StalledBy []string `json:"stalled_by,omitempty"`
	// Excused are voters that the others do without. They count again once they have returned and been readmitted.
	Excused []string `json:"excused,omitempty"`
	// Patience is how long a voter may be silent before the leader excuses it.
	Patience voters.Patience `json:"patience,omitzero"`

	// History names the sequence of commands that Index counts in. It changes only with an override or a restore.
	History string `json:"history"`
	// Volume names a voter's disk for `rulebook bootstrap`, while its log is empty. An emptied disk has a new name.
	Volume string `json:"volume,omitempty"`
	// Overridden says that an override or a restore began its history, so that an index alone may not name one command.
	Overridden bool `json:"overridden,omitempty"`
	// Parted says that it has halted because the cluster's history contradicts its own.
	Parted bool `json:"parted,omitempty"`
	// Withdrawn says that it casts no vote until it is started again: its log has failed, its binary is too old, or it has parted.
	Withdrawn bool `json:"withdrawn,omitempty"`
	// MissedOverride says that it has heard of an override, and holds nothing of the history that followed.
	MissedOverride bool `json:"missed_override,omitempty"`
	// LeftWitness names the machine from which its disk has moved, until it has caught up. A witness there may still count.
	LeftWitness string `json:"left_witness,omitempty"`
	// LaterVoters, unless it is zero, is a list with a change of voters that its log lacks. Its disk is then behind, old or empty.
	LaterVoters voters.List `json:"later_voters,omitzero"`
	// SnapshotOnlyAt names the learners that have the snapshot which it needs, if no voter in reach has. It copies one only after a vouch.
	SnapshotOnlyAt []string `json:"snapshot_only_at,omitempty"`

	Index     uint64     `json:"index"`
	Version   uint32     `json:"version"`
	Time      time.Time  `json:"time"`   // the cluster's
	Digest    Digest     `json:"digest"` // empty until it has released something in History
	Migration *Migration `json:"migration"`
	// Layouts counts the keys by layout, also those that have only a row of another table.
	Layouts   map[uint32]uint64 `json:"layouts"`
	Bytes     uint64            `json:"bytes"`
	Busy      float64           `json:"busy"` // the share of its time that it spends executing
	Receipts  uint64            `json:"receipts"`
	Quotas    []Quota           `json:"quotas"`
	Memory    int64             `json:"memory_bytes"` // of its machine, or 0 if that is unknown
	MemoryUse MemoryUse         `json:"memory_use,omitzero"`
	Disk      Disk              `json:"disk,omitzero"`
	Snapshot  *Snapshot         `json:"snapshot"`
	// OutgrowingMemory says that the state nears the smallest voter's memory, under quotas that do not fit it.
	OutgrowingMemory bool `json:"outgrowing_memory,omitempty"`

	// Probation is the active version's, while it runs or if it has failed.
	Probation *protocol.Probation `json:"probation"`
	Schedule  *Schedule           `json:"schedule"`
	// Unproven says that the active version has yet to pass its probation, so that earlier rules could return even after the next upgrade.
	Unproven bool `json:"unproven,omitempty"`
	// Trusted are the callers that may decide a probation alone.
	Trusted []string `json:"trusted,omitempty"`
	// Methods counts the answers of the latest four versions that this replica has given since it started.
	Methods []MethodCalls `json:"methods,omitempty"`

	Entries

	Feed Feed `json:"feed"`
	// Archives are those that an archiver has reported on, and no operator has retired.
	Archives []Archive `json:"archives,omitempty"`
	// HeardArchives are those that it knows of only from other voters.
	HeardArchives []Archive `json:"heard_archives,omitempty"`

	// FedBy is an observer's line, from the voter at the root to its parent.
	FedBy []string `json:"fed_by,omitempty"`
	Feeds []Child  `json:"feeds,omitempty"`
	// Seekers are the observers that have lately asked to be fed, while it could not for want of a voter that serves.
	Seekers []Child `json:"seekers,omitempty"`

	// Voters is every member that the cluster has had, as far as this replica knows, and Learners are those that do not vote.
	Voters   voters.List `json:"voters"`
	Learners []Peer      `json:"learners,omitempty"`
	// Peers are the voters. An observer knows only where they are.
	Peers  []Peer   `json:"peers"`
	Alarms []string `json:"alarms"`
	Forks  uint64   `json:"forks"` // of its own, since it started
	// Authorities are those that it trusts. The first signed its own certificate.
	Authorities []string `json:"authorities,omitempty"`
	// Revoked are the names that it turns away, and would after a restart.
	Revoked []string `json:"revoked,omitempty"`
	// RemovedWithKeys are the voters that were removed since the credentials were last rotated. After three, no other can be.
	RemovedWithKeys []string `json:"removed_with_keys,omitempty"`
	// Unremovable are the voters whose removal must wait for a rotation even sooner, since with those they were once a majority.
	Unremovable []string `json:"unremovable,omitempty"`
	// Orders are the signed promotions and removals in its state.
	Orders []Order `json:"orders,omitempty"`
	// Relays are the calls that observers may pass on. It is empty in an old cluster that has no list, where they may pass on any.
	Relays []string `json:"relays,omitempty"`
	// Connections counts those of its clients and observers, by the name in their credentials. It has every name that has connected since it started.
	Connections map[string]int `json:"connections,omitempty"`
}

// Order is a voters.Order, with the name of the operator in place of the signature.
type Order struct {
	Step voters.Step `json:"step"`
	Name string      `json:"name"`
	Era  uint64      `json:"era,omitempty"`
	By   string      `json:"by"`
}

// Doubt says that a voter's disk may have lost commands that it had saved. It ends
// once the voter has caught up from the others.
type Doubt struct {
	// Damaged is true if synced writes are certainly lost. Otherwise the damage
	// cannot be told from a write that a power cut tore, which loses nothing.
	Damaged bool `json:"damaged"`
	// From is the first index in doubt. How many followed it, the disk cannot tell.
	From uint64 `json:"from"`
	// Snapshot is the last batch of the log that the disk's snapshot holds. Some batches hold no
	// command, so this tells which is further of two disks with the same From.
	Snapshot uint64 `json:"snapshot"`
	Cause    string `json:"cause"`
	// Accepted is true once an operator has accepted the loss. The disk then counts only in an override.
	Accepted bool `json:"accepted,omitempty"`
}

func (d *Doubt) String() string {
	verdict := "in doubt"
	if d.Damaged {
		verdict = "damaged"
	}
	return fmt.Sprintf("its disk is %s, and may lack answered commands from index %d on: %s", verdict, d.From, d.Cause)
}

// Digest is the state's digest at one index.
type Digest struct {
	Index uint64 `json:"index"`
	Value string `json:"value"` // in hexadecimal; empty until the replica has a state
}

// Migration is the progress of a change of layout, of a job, or of the drop of a kept table.
type Migration struct {
	Version   uint32 `json:"version"`
	From      uint32 `json:"from_layout"`
	To        uint32 `json:"to_layout"`
	Total     uint64 `json:"total"`
	Converted uint64 `json:"converted"`
	Stuck     uint64 `json:"stuck"`
	Paused    bool   `json:"paused"`
	// RepairNeeded says that a repair was rolled back, so no record is converted until another repair comes.
	RepairNeeded bool `json:"repair_needed,omitempty"`
	// KeepsOld says that a key with no room for its old rows is stuck, and does not go on without them.
	KeepsOld bool `json:"keeps_old,omitempty"`
	// Doing is empty if it only converts the records. Otherwise it is a phrase such as "running the job goodwill", and From may equal To.
	Doing string `json:"doing,omitempty"`
}

// RepairAdvice tells an operator what Migration.RepairNeeded means, and what to do.
const RepairAdvice = "No conversion or job is trusted, so calls that need an unconverted record are refused, as are those on a key that a job has yet to reach. " +
	"Run `rulebook upgrade RULES --repair` with rules whose conversion or job is right, and then `rulebook migration resume`"

// Schedule is an upgrade that waits for its time.
type Schedule struct {
	At       time.Time `json:"at"`
	Module   string    `json:"module"`
	Name     string    `json:"name"`
	Label    string    `json:"label"`
	Layout   uint32    `json:"layout"`
	Replaces uint32    `json:"replaces"`
	By       string    `json:"by"`
	Lapsed   string    `json:"lapsed,omitempty"` // the code of its refusal, if it was refused when due, or "revoked"
}

// Snapshot describes the latest snapshot on a replica's disk.
type Snapshot struct {
	Index       uint64 `json:"index"`
	Version     uint32 `json:"version"`
	Unconverted uint64 `json:"unconverted"`
}

// Feed says how much of the feed a replica holds, and who is reading it there.
type Feed struct {
	Oldest  uint64   `json:"oldest"` // the lowest index that a reader can start after
	Readers []Reader `json:"readers,omitempty"`
}

// Reader is one stream of the feed. What has been sent to it may still be on its way.
type Reader struct {
	Name       string  `json:"name"` // in its credentials
	Through    uint64  `json:"through"`
	LagSeconds float64 `json:"lag_seconds"`
}

// Archive is how far an archive has got.
type Archive struct {
	Name  string `json:"name"`  // its folder or bucket
	Index uint64 `json:"index"` // of the last command that it holds
	// LagSeconds is how long ago it was last known to hold every command that had been answered.
	LagSeconds float64 `json:"lag_seconds"`
	Trouble    string  `json:"trouble,omitempty"`
	By         string  `json:"by,omitempty"`    // the name in the archiver's credentials
	Level      int     `json:"level,omitempty"` // the highest format level that its archivers support, or 0 if one does not say
	// Batch is the last that it holds. Trimmed counts the later ones that this replica's log no longer holds, or never did.
	Batch   uint64 `json:"batch,omitempty"`
	Trimmed uint64 `json:"trimmed,omitempty"`
}

// Agreement is the outcome of comparing two replicas' digests.
type Agreement string

// The outcomes. Digests that were never compared do not agree.
const (
	NotCompared Agreement = "not compared"
	Agreed      Agreement = "agreed"
	Differs     Agreement = "differs"
)

// Peer is what a replica last heard from another.
type Peer struct {
	Voter     int    `json:"voter"` // its place in the cluster file, from 1
	Name      string `json:"name"`
	Site      string `json:"site"`
	Address   string `json:"address"` // for clients
	Reachable bool   `json:"reachable"`
	State     State  `json:"state,omitempty"`
	Index     uint64 `json:"index"`
	// Digests is the outcome at DigestIndex, the last digest that both hold.
	Digests     Agreement `json:"digests"`
	DigestIndex uint64    `json:"digest_index"`
	RoundTripMS float64   `json:"round_trip_ms"`
}

// Child is an observer that a replica feeds.
type Child struct {
	Name    string `json:"name"`
	Site    string `json:"site"`
	Address string `json:"address"` // for clients
}

// Votes reports whether the replica is a voter, and neither an observer nor a learner.
func (s *Status) Votes() bool {
	own, _ := s.Voters.Find(s.Name)
	return s.Role != Observer && own.Stage != voters.Learner
}

// UnnotedMachine stands in Status.LeftWitness for a disk that may or may not have moved.
const UnnotedMachine = "any other machine that an earlier release ran it on"

// Converts reports whether a pass that is doing something, as Migration.Doing says, is a migration and not just a job or a drop.
func Converts(doing string) bool { return doing == "" || strings.HasPrefix(doing, "migrating ") }
