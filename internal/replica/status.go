package replica

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/replica/apply"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/state"
	"example.com/rulebook/internal/words"
)

// Status describes the replica and its peers.
func (r *Replica) Status() status.Status {
	self, s, history := r.who, r.applier.Shown(), r.ordered.History()
	own := status.Status{
		Name: self.Name, Site: self.Site, Address: self.Client, State: r.state(), Term: consensus.Elections(r.ordered.Term()),
		History: r.historyName(history.Mark(consensus.EraOf(max(r.applier.ShownBy(), history.Began)))), Parted: r.ordered.Parted() != nil,
		Release: release.Version, Levels: release.Levels(), Level: r.level, Voters: r.File.Voters(), Withdrawn: r.broken,
		Index: s.Command, Time: r.Now().UTC(),
		Layouts: map[uint32]uint64{}, Bytes: s.Usage.Bytes, Receipts: s.Usage.Receipts, Busy: r.roster.Own().Busy, Memory: r.Memory,
		Disk: r.keeper.Space(), MemoryUse: r.memoryUse, OutgrowingMemory: r.advice.Room().MemoryAlarm != "",
		Peers: []status.Peer{}, Alarms: r.alarms(), Forks: r.keeper.Forks.Seen(),
	}
	own.Overridden = len(history.Kept) > 0 || cluster.IsRestored(r.File.ID)
	own.Entries = r.entries()
	own.Alarms = append(own.Alarms, own.Timers.Alarms()...)
	r.role.describe(&own)
	if r.refusal != nil {
		own.Reason = r.refusal.Message
	}
	if s.Catalog != nil {
		if own.State == status.Serving { // the disk's level never goes down, though an override may lose a raise
			own.Level = s.Catalog.Level
		}
		if own.State == status.Serving && r.outdated() {
			own.State, own.Reason = status.Joining, r.outdatedRefusal().Message
		}
		own.Version, own.Layouts = s.Catalog.Active().Number, s.Usage.Layouts()
		// A resolve may have replaced the results that it released in an earlier history.
		if consensus.EraOf(r.applier.ShownBy()) >= consensus.EraOf(history.Began) {
			own.Digest = status.Digest{Index: s.Checkpoint.Index, Value: s.Checkpoint.Digest.String()}
		} else if own.State == status.Serving {
			own.State, own.Reason = status.Joining, r.catchingUp().Message
		}
		if m := s.Catalog.Migration; m != nil {
			own.Migration = &status.Migration{
				Version: m.Version, From: m.From, To: m.To, Total: m.Total, Converted: m.Total - s.Usage.Unconverted, Stuck: m.Stuck, Paused: m.Paused,
				RepairNeeded: s.Catalog.RepairNeeded, KeepsOld: m.KeepOld && len(m.Tables) > 0, Doing: s.Catalog.DescribePass(),
			}
		}
		own.Probation, own.Schedule = probationOf(s), scheduleOf(s)
		own.Quotas, own.Relays = s.Usage.Quotas(&s.Catalog.Limits), s.Catalog.Relays
		own.Patience = patienceOf(s.Catalog)
		own.Unproven, own.Trusted = s.Catalog.Unproven(s.Catalog.Active()), s.Catalog.Trusted
		for _, q := range own.Quotas {
			if alarm := q.Alarm(); alarm != "" {
				own.Alarms = append(own.Alarms, alarm)
			}
		}
	}
	if meta := r.keeper.Snapshots.OnDisk(); meta.Index != 0 {
		own.Snapshot = &status.Snapshot{Index: meta.Command, Version: meta.Version, Unconverted: meta.Unconverted}
	}
	for _, child := range r.feeder.Children() {
		own.Feeds = append(own.Feeds, status.Child{Name: child.Name, Site: child.Site, Address: child.Client})
	}
	for _, s := range r.feeder.Seekers() {
		own.Seekers = append(own.Seekers, status.Child{Name: s.Name, Site: s.Site, Address: s.Client})
	}
	r.currentArchives().describe(&own, r.loop.Elapsed())
	r.archives.countTrimmed(own.Archives, r.ordered.Base())
	r.archives.countTrimmed(own.HeardArchives, r.ordered.Base())
	return own
}

func (r *Replica) state() status.State {
	switch {
	case r.keeper.Phase() == state.Halted:
		return status.Halted
	case r.refusal != nil:
		return status.Joining
	}
	return status.Serving
}

func (r *Replica) peerStatus(voter int) status.Peer {
	who, p := r.contacts.Voter(voter), r.roster.Peer(voter)
	seen := status.Peer{Voter: voter, Name: who.Name, Site: who.Site, Address: who.Client, Digests: status.NotCompared}
	// A replica that has withdrawn takes no packets and counts no silence, so all that it has heard is stale.
	if seen.Reachable = r.roster.Reachable(voter) && !r.broken; !seen.Reachable {
		return seen
	}
	seen.State, seen.Index = p.Report.State, p.Report.Index
	seen.RoundTripMS = float64(p.RoundTrip().Microseconds()) / 1000
	for _, theirs := range p.Checkpoints {
		if ours, ok := r.applier.Checkpoint(theirs.Index); ok && theirs.Digest != (protocol.Digest{}) {
			if seen.Digests, seen.DigestIndex = status.Agreed, theirs.Index; ours != theirs {
				seen.Digests = status.Differs
			}
		}
	}
	if r.keeper.Live() && r.applier.Tally().Disputes(voter) {
		seen.Digests = status.Differs
	}
	return seen
}

// probationOf returns the active version's, while it runs or if it has failed.
func probationOf(s *apply.Batch) *protocol.Probation {
	switch p := s.Catalog.Active().Probation; p.Verdict {
	case protocol.ProbationRunning:
		p.Tally = s.Usage.Probation
		return &p
	case protocol.ProbationFailed:
		return &p
	}
	return nil
}

func scheduleOf(s *apply.Batch) *status.Schedule {
	next := s.Catalog.Schedule
	if next == nil {
		return nil
	}
	return &status.Schedule{
		At: time.Unix(0, next.At).UTC(), Module: next.Module.String(), Name: next.Name, Label: next.Label, Layout: next.Layout,
		Replaces: next.Replaces, By: next.By, Lapsed: next.Lapsed,
	}
}

func (r *Replica) alarms() []string {
	alarms := []string{r.keeper.Forks.Alarm(), r.keeper.Snapshots.Alarm(), r.clock.Alarm(), r.recent.Alarm(), r.advice.Room().MemoryAlarm, r.disownedAlarm(), r.unconfirmedAlarm(), r.dropped.alarmAt(r.loop.Elapsed())}
	alarms = append(alarms, r.diskAlarm(), r.ceilingAlarm(), r.memoryUse.Alarm(), r.keeper.Shortage())
	if r.refusal != nil && (r.refusal.Code == protocol.Halted || r.refusal.Code == protocol.NoMajority) {
		alarms = append(alarms, r.refusal.Message)
	}
	if r.syncs.slow() && !r.broken { // a sync that failed never ends
		alarms = append(alarms, "its disk is slow to sync, so it will not lead")
	}
	if trouble := r.reads.trouble(); trouble != "" {
		alarms = append(alarms, trouble+", so it will not lead or feed observers; check its disk")
	}
	if c := r.Catalog(); c != nil && c.Migration != nil && c.Migration.Stuck > 0 {
		alarms = append(alarms, fmt.Sprintf("%d of the records could not be converted; see `rulebook upgrade --repair`", c.Migration.Stuck))
	}
	if c := r.Catalog(); c != nil {
		alarms = append(alarms, probationAlarm(c, r.Now()), scheduleAlarm(c), r.outdatedAlarm())
		if c.RepairNeeded {
			alarms = append(alarms, c.DroppedRepair()+". "+status.RepairAdvice)
		}
	}
	return slices.DeleteFunc(alarms, func(a string) bool { return a == "" })
}

// returnAlarmFor is how long a return from probation stays an alarm. The list of versions keeps it for good.
const returnAlarmFor = time.Hour

func probationAlarm(c *lifecycle.Catalog, now time.Time) string {
	failed := func(v *lifecycle.Version) string {
		if jump := v.Probation.Jump; jump.Method != "" {
			return fmt.Sprintf("version %d %v", v.Number, jump)
		}
		return fmt.Sprintf("version %d failed %d of its first %d calls", v.Number, v.Probation.Failures, v.Probation.Calls)
	}
	switch v := c.Active(); {
	case v.Probation.Inconclusive && v.Probation.Verdict != protocol.ProbationOverruled:
		return inconclusiveAlarm(v)
	case v.Why == protocol.ByProbation && now.Sub(time.Unix(0, v.ActivatedAt)) < returnAlarmFor:
		return fmt.Sprintf("%s, so the rules of version %d have returned, as version %d", failed(&c.Versions[v.Number-2]), v.Restores, v.Number)
	case v.Probation.Verdict == protocol.ProbationFailed:
		_, obstacle := c.Previous()
		if obstacle == nil {
			obstacle = errors.New("the earlier rules fail those calls too. Either the calls are bad, or this version has spoilt their records")
		}
		return fmt.Sprintf("%s, and is still active, because %v. Upgrade to corrected rules, with --repair if a migration is running, or accept these with `rulebook migration resume`", failed(v), obstacle)
	case c.ConversionIsSuspect() && !c.RepairNeeded:
		return fmt.Sprintf("the rules of version %d failed their probation, and their conversion is still in use. Upgrade with --repair, or accept it with `rulebook migration resume`", c.Migration.Version)
	}
	return ""
}

func inconclusiveAlarm(v *lifecycle.Version) string {
	p := v.Probation
	sign := fmt.Sprintf("failed more than %d calls in its probation", p.Allowed)
	if p.Jump.Method != "" {
		sign = p.Jump.String()
	}
	return fmt.Sprintf("version %d %s, and is still active, because one untrusted caller or an old flaw may be why. "+
		"The call that passed the limit came from %s. If the rules are wrong, run `rulebook rollback` or upgrade to corrected ones. "+
		"If they are sound, accept them with `rulebook migration resume`. To let a gateway decide alone, see `rulebook trust --help`", v.Number, sign, p.TrippedBy)
}

func scheduleAlarm(c *lifecycle.Catalog) string {
	switch s := c.Schedule; {
	case s == nil:
	case s.Lapsed == protocol.Revoked:
		return fmt.Sprintf("the scheduled upgrade to %s will not happen, since %s was revoked. Schedule it again, or clear it with `rulebook cancel`", words.Title(s.Name, s.Label), s.By)
	case !s.Pending():
		return fmt.Sprintf("the scheduled upgrade to %s was refused when due (%s). Upgrade again, or clear it with `rulebook cancel`", words.Title(s.Name, s.Label), s.Lapsed)
	case s.Replaces != c.Active().Number:
		return fmt.Sprintf("the scheduled upgrade to %s will be refused, since version %d is no longer active. "+
			"Run `rulebook cancel`, and schedule it again", words.Title(s.Name, s.Label), s.Replaces)
	case c.ScheduleAwaitsMigration():
		return fmt.Sprintf("the scheduled upgrade to %s waits, even past its time, until the running migration has ended. Calls are refused from a minute before that time. "+
			"Let that end, with `rulebook migration resume` if it is paused, or run `rulebook cancel`", words.Title(s.Name, s.Label))
	case c.ScheduleAwaitsVotes():
		return fmt.Sprintf("the scheduled upgrade to %s waits, even past its time, until a majority is ready for its module. Calls are then refused, though for only %v if those votes may never come. "+
			"Start any voters that are down, or run `rulebook cancel`", words.Title(s.Name, s.Label), lifecycle.LongestHold)
	}
	return ""
}

// countTrimmed completes the archives of a status, given the batch after which the log begins.
func (as archives) countTrimmed(shown []status.Archive, base uint64) {
	for _, a := range as {
		for i := range shown {
			if shown[i].Name == a.Name && shown[i].By == a.By {
				shown[i].Trimmed = base - min(base, a.Batch)
			}
		}
	}
}
