package replica

import (
	"fmt"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
)

// Status describes the replica and its peers.
func (r *Replica) Status() status.Status {
	self, s := r.who, &r.shown
	own := status.Status{
		Name: self.Name, Site: self.Site, Address: self.Client, State: r.state(), Term: r.ordered.Term(),
		Index: s.command, Time: r.Now().UTC(),
		Layouts: map[uint32]uint64{}, Bytes: s.usage.Bytes, Receipts: s.usage.Receipts, Busy: r.own.Busy,
		Peers: []status.Peer{}, Alarms: r.alarms(), Forks: r.forksSeen,
	}
	r.role.describe(&own)
	if r.refusal != nil {
		own.Reason = r.refusal.Message
	}
	if s.catalog != nil {
		own.Version, own.Layouts = s.catalog.Active().Number, s.usage.Layouts()
		own.Digest = status.Digest{Index: s.checkpoint.Index, Value: s.checkpoint.Digest.String()}
		if m := s.catalog.Migration; m != nil {
			own.Migration = &status.Migration{
				Version: m.Version, From: m.From, To: m.To, Total: m.Total, Converted: m.Total - s.usage.Unconverted, Stuck: m.Stuck, Paused: m.Paused,
			}
		}
		own.Probation, own.Schedule = s.probation(), s.schedule()
	}
	if r.snapshot.Index != 0 {
		own.Snapshot = &status.Snapshot{Index: r.snapshot.Command, Version: r.snapshot.Version, Unconverted: r.snapshot.Unconverted}
	}
	for _, child := range r.feeder.Children() {
		own.Feeds = append(own.Feeds, status.Child{Name: child.Name, Site: child.Site, Address: child.Client})
	}
	return own
}

func (r *Replica) state() status.State {
	switch {
	case r.halt != "":
		return status.Halted
	case r.refusal != nil:
		return status.Joining
	}
	return status.Serving
}

func (r *Replica) peerStatus(voter int) status.Peer {
	who, p := r.File.Voter(voter), &r.peers[voter]
	seen := status.Peer{Voter: voter, Name: who.Name, Site: who.Site, Address: who.Client, Reachable: r.reachable(voter), Digests: status.NotCompared}
	if !seen.Reachable {
		return seen
	}
	seen.State, seen.Index = p.report.State, p.report.Index
	seen.RoundTripMS = float64(p.roundTrip().Microseconds()) / 1000
	for _, theirs := range p.checkpoints {
		at := slices.IndexFunc(r.checkpoints, func(c machine.Checkpoint) bool { return c.Index == theirs.Index })
		if at >= 0 && theirs.Digest != (protocol.Digest{}) {
			if seen.Digests, seen.DigestIndex = status.Agreed, theirs.Index; r.checkpoints[at] != theirs {
				seen.Digests = status.Differs
			}
		}
	}
	if r.tally != nil && r.tally.Disputes(voter) {
		seen.Digests = status.Differs
	}
	return seen
}

// probation returns the active version's, while it runs or if it has failed.
func (s *stop) probation() *protocol.Probation {
	switch p := s.catalog.Active().Probation; p.Verdict {
	case protocol.ProbationRunning:
		p.Tally = s.usage.Probation
		return &p
	case protocol.ProbationFailed:
		return &p
	}
	return nil
}

func (s *stop) schedule() *status.Schedule {
	next := s.catalog.Schedule
	if next == nil {
		return nil
	}
	return &status.Schedule{
		At: time.Unix(0, next.At).UTC(), Module: next.Module.String(), Name: next.Name, Label: next.Label, Layout: next.Layout,
		Replaces: next.Replaces, By: next.By, Lapsed: next.Lapsed,
	}
}

func (r *Replica) alarms() []string {
	alarms := []string{r.forkAlarm, r.snapshotAlarm, r.clockAlarm()}
	if r.refusal != nil && (r.refusal.Code == protocol.Halted || r.refusal.Code == protocol.NoMajority) {
		alarms = append(alarms, r.refusal.Message)
	}
	if r.diskIsSlow() {
		alarms = append(alarms, "its disk is slow to sync, so it will not lead")
	}
	if c := r.shown.catalog; c != nil && c.Migration != nil && c.Migration.Stuck > 0 {
		alarms = append(alarms, fmt.Sprintf("%d of the records could not be converted; see `rulebook upgrade --repair`", c.Migration.Stuck))
	}
	if c := r.shown.catalog; c != nil {
		alarms = append(alarms, probationAlarm(c, r.Now()), scheduleAlarm(c))
	}
	return slices.DeleteFunc(alarms, func(a string) bool { return a == "" })
}

// returnAlarmFor is how long a return from probation stays an alarm. The list of versions keeps it for good.
const returnAlarmFor = time.Hour

func probationAlarm(c *machine.Catalog, now time.Time) string {
	failed := func(v *machine.Version) string {
		return fmt.Sprintf("version %d failed %d of its first %d calls", v.Number, v.Probation.Failures, v.Probation.Calls)
	}
	switch v := c.Active(); {
	case v.Why == protocol.ByProbation && now.Sub(time.Unix(0, v.ActivatedAt)) < returnAlarmFor:
		return fmt.Sprintf("%s, so the rules of version %d have returned, as version %d", failed(&c.Versions[v.Number-2]), v.Restores, v.Number)
	case v.Probation.Verdict == protocol.ProbationFailed:
		_, obstacle := c.Fallback()
		return fmt.Sprintf("%s, and is still active, because %v. Upgrade to corrected rules, or accept these with `rulebook migration resume`", failed(v), obstacle)
	}
	return ""
}

func scheduleAlarm(c *machine.Catalog) string {
	switch s := c.Schedule; {
	case s == nil:
	case !s.Pending():
		return fmt.Sprintf("the scheduled upgrade to %s %s was refused when due (%s). Upgrade again, or clear it with `rulebook cancel`", s.Name, s.Label, s.Lapsed)
	case s.Replaces != c.Active().Number:
		return fmt.Sprintf("the scheduled upgrade to %s %s will be refused, since version %d is no longer active. "+
			"Run `rulebook cancel`, and schedule it again", s.Name, s.Label, s.Replaces)
	}
	return ""
}
