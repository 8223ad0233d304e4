package replica

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/state"
)

// A disk must hold two snapshots and some log. As it runs short, the replica raises an alarm and keeps less log. Then the leader
// puts a ceiling on the state. If the log is about to fill the disks all the same, calls are refused. See journal/full-disks.md.

// ceilingHolds is how long the ceiling on new records stays while a voter with a short disk is away, which covers a restart of its process.
// It may be dead, so no longer. If it returns to find that the state has outgrown its disk, it only halts.
const ceilingHolds = 30 * time.Second

// NoteSpace takes a measurement of the disk, and the batch of the snapshot that it counts.
func (r *Replica) NoteSpace(space status.Disk, snapshot uint64) {
	r.keeper.NoteSpace(space, snapshot)
	r.warn(&r.shortOfDisk, "short of disk", r.diskAlarm())
}

// archivesWant leaves out an archive that is not known to hold anything, if the disk has no room for it to begin.
func (r *Replica) archivesWant() state.Archives {
	all, unbegun := r.currentArchives(), func(a archive) bool { return a.Time == 0 }
	if slices.ContainsFunc(all, unbegun) && r.keeper.WhyNoArchive() != "" {
		all = slices.DeleteFunc(slices.Clone(all), unbegun)
	}
	begun := slices.ContainsFunc(all, func(a archive) bool { return a.Time != 0 })
	r.weighPromise(begun)
	return state.Archives{From: all.wanted(r.ordered.Base()), Begun: begun, Binding: r.promise == made}
}

// tightDisk is what a voter reports of its disk: nothing, while that has plenty of room.
func (r *Replica) tightDisk() status.Disk {
	if space := r.keeper.Space(); space.Tight() && r.keeper.Live() {
		return space
	}
	return status.Disk{}
}

// voterDisk is one that is tight, or else zero.
type voterDisk struct {
	status.Disk
	voter int
}

// limitingDisk sorts the tight disks by their room, and chooses the one that the cluster must go by. It passes over as many as the cluster
// can do without, if no refusal could save them. So another program that fills a minority's disks holds up no caller.
func limitingDisk(tight []voterDisk, dispensable int) voterDisk {
	slices.SortStableFunc(tight, func(a, b voterDisk) int { return cmp.Compare(a.State+a.ForGrowth(), b.State+b.ForGrowth()) })
	for i, d := range tight {
		if i >= dispensable || !d.Outgrown() {
			return d
		}
	}
	return voterDisk{}
}

// limitOfDisks refuses new records to save any voter, but charges only to save the majority. It also reports whether the majority's disks are full.
func (r *voting) limitOfDisks(quotas []status.Quota) (l limit, full bool) {
	var tight []voterDisk
	present, exhausted := 0, 0
	consider := func(voter int, d status.Disk) {
		if present++; d.Total > 0 {
			tight = append(tight, voterDisk{d, voter})
		}
		if d.Exhausted() {
			exhausted++
		}
	}
	if r.roster.VotesHere() {
		consider(r.Self, r.tightDisk())
	}
	for voter, p := range r.roster.InReach() {
		consider(voter, p.Report.Disk)
	}
	dispensable := max(present-r.roster.Majority(), 0)
	size := int64(r.applier.Shown().Usage.Size())
	if d := limitingDisk(tight, dispensable); d.Total > 0 {
		l.NewRecords, l.voter, l.within = ceilingFor(d.Disk, size, quotas).NewRecords, r.roster.Name(d.voter), d.Stretch()/16
	}
	if l.forCatalog = govern.Plenty; len(tight) > dispensable {
		d := tight[dispensable].Disk
		l.Quotas = ceilingFor(d, size, quotas).Quotas
		l.forCatalog = max(d.ForGrowth()+d.Stretch()/4, d.Room()/8-r.keeper.CatalogBytes()) // An upgrade may be what makes room.
	}
	return l, exhausted > dispensable && present >= r.roster.Majority()
}

// awaitsShortDisk reports whether a voter that may be short of disk has lately gone away, or is loading. Less knowledge must not lift its ceiling.
func (r *voting) awaitsShortDisk() bool {
	for voter := range r.roster.Counted().All() {
		p := r.roster.Peer(voter)
		known := voter == r.Self || p.NeedsNoCeiling || r.roster.Reachable(voter) && p.DiskSeenAt == p.ReportedAt
		if !known && r.loop.Elapsed()-p.DiskSeenAt < ceilingHolds {
			return true
		}
	}
	return false
}

// ceilingFor shares out the room on a disk, for a state of some size. Each quota may take half of what is left, and
// so the shares shrink as any is used. On a disk that is outgrown, refusing charges gains nothing, unless the receipts' expiry would save it.
func ceilingFor(d status.Disk, size int64, quotas []status.Quota) settings.Ceiling {
	records, receipts, long := status.Each(quotas)
	unseen := size - d.State // that voter may be behind
	c := settings.Ceiling{NewRecords: max(records.Used+d.ForNewRecords()-unseen, 1)}
	if d.Outgrown() && d.Without(receipts.Used+long.Used).Outgrown() {
		return c
	}
	left := max(d.ForGrowth()-unseen, 0)
	c.Records = max(records.Used+left/2, c.NewRecords)
	c.Receipts = max(receiptsWithin(receipts.Used, left), d.Stretch()/4) // or a quiet spell would leave no room for any
	c.LongReceipts = max(receiptsWithin(long.Used, left), 1)
	return c
}

// receiptsWithin returns a ceiling on receipts, given the room that is left. Callers may overdraw it, and that must fit too, or each overdraft would earn another.
func receiptsWithin(used, left int64) int64 {
	return min(used+left/2, (used+left)*status.Overdraft/(status.Overdraft+1))
}

// diskAlarm adds to the disk's own what follows for the cluster.
func (r *Replica) diskAlarm() string {
	alarm := r.keeper.Space().Alarm()
	if alarm != "" && r.advice.DisksFull() {
		return alarm + ". Until then all calls are refused"
	}
	return alarm
}

// warning logs an alarm as it begins, and then once a minute.
type warning struct{ quietUntil int }

func (r *Replica) warn(w *warning, what, alarm string) {
	const minuteTicks = 6000
	if ticks := r.loop.Ticks(); alarm != "" && ticks >= w.quietUntil {
		w.quietUntil = ticks + minuteTicks
		r.Log.Warn(what, "why", alarm)
	}
}
