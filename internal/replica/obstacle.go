package replica

import (
	"fmt"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/state"
)

func (r *voting) obstacle() *Unserved {
	silent, majority, forks, choice := r.roster.Silent(), r.roster.Majority(), r.keeper.Forks, r.keeper.Choice
	stopped, split := r.roster.OutOfAction()
	// A log from before the last changes of voters knows nothing of the quorum by which the others serve.
	quorate := r.raft.Quorum().Met(r.voice) || r.laterVoters != nil || !r.roster.Matches(r.raft.Quorum().Voters()) && r.roster.AnyServing()
	switch heard := r.roster.Voters() - len(silent); {
	case !r.raft.Ignored().Empty() && r.leaderless():
		return r.unserved(protocol.NoMajority, fmt.Sprintf("ignores %s, whose history drew the same era as its own, and contradicts it. "+
			"Start any missing voters. If no history then has a majority, see `rulebook salvage --help`", strings.Join(r.ignored(), ", ")))
	case heard < majority && r.roster.WasHeldUp() && (r.serving() || r.refusal.Code == protocol.Joining):
		// The others hang up on a voter that stands still, which says nothing about their majority.
		return r.unserved(protocol.Joining, fmt.Sprintf("was held up, and so far reaches only %d of %d voters again; try another replica", heard, r.roster.Voters()))
	case r.laterVoters != nil && r.vacantFor > 0 && !r.roster.AnyServing():
		return r.supersededObstacle()
	case heard < majority:
		return r.unserved(protocol.NoMajority, fmt.Sprintf("reaches only %d of %d voters, and waits for %s; try another replica",
			heard, r.roster.Voters(), strings.Join(silent, ", ")))
	case r.changeIsStuck():
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for %s: %s", strings.Join(silent, ", "), stuckChange))
	case !quorate && r.vacantFor > 0 && r.raft.Quorum().Pardoned().Spare(r.voice) >= 0:
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for %s: %s was excused while away, and does not count until a majority of the others has readmitted it. "+
			"%s", strings.Join(silent, ", "), eachOf(r.excused()), r.cure()))
	case !quorate && len(silent) > 0 && r.raft.Standing() == consensus.Blank && r.raft.Leader() == 0 && r.roster.AnyServing():
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for %s: its disk is empty, so a second voter must confirm the leader. Check the network between them", strings.Join(silent, ", ")))
	case len(silent) > 0 && r.leaderless() && r.unseconded() != 0:
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for %s: its disk is empty, and no second disk in reach can confirm that %s may lead. "+
			"Start any one of them on its own disk, or see `rulebook salvage --help`", strings.Join(silent, ", "), r.roster.Name(r.unseconded())))
	case !quorate && len(silent) > 0 && (r.vacantFor > 0 || !r.chase.caughtUp):
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for %s: %s", strings.Join(silent, ", "), r.whyTooFew()))
	case !quorate && len(silent) == 0 && r.File.EmptyVolumes && r.raft.Last() == 0 && !r.knowsOfService():
		return r.unserved(protocol.NoMajority, "waits for an operator: too many volumes are empty. If the cluster has never served, run `rulebook bootstrap`. "+
			"Otherwise its data is missing: put the volumes back, or see `rulebook restore --help`")
	case !quorate && len(silent) == 0 && !r.chase.caughtUp:
		return r.unserved(protocol.NoMajority, "waits for an operator: too many disks are empty or damaged to rule out a loss. "+
			"Put the real disks back. Failing that, see `rulebook vouch --help`, or `rulebook salvage --help` if most are empty")
	case r.leaderless() && len(r.shunned()) > 0:
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for an operator: the history of %s contradicts the one that this replica follows. "+
			"Set that data aside, and start again on an empty disk", strings.Join(r.shunned(), ", ")))
	case r.raft.MissedOverride() && r.leaderless() && !r.raft.Quorum().MetIfVouched(r.voice):
		return r.unserved(protocol.NoMajority, "waits for an operator: this disk holds nothing of the history that the last override began. "+
			"Either that was cut short, or the disks are old copies. See `rulebook vouch --help`")
	case choice.Abstains() && !choice.Heeds() && !r.roster.AnyServing():
		return r.unserved(protocol.NoMajority, "has stopped, because no majority gets the same results, and too few voters in reach hold those that an operator chose. "+
			"Start any that are missing, or run `rulebook resolve` again")
	case forks.Stalled() || (forks.Stranded() || choice.Heeds()) && !r.roster.AnyServing() || split && heard-len(stopped) < majority:
		return r.unserved(protocol.NoMajority, "has stopped, because no majority gets the same results. "+
			"No client saw a disputed one. See `rulebook resolve --help`")
	case heard-len(stopped) < majority:
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for %s: too many voters have halted. Their status says why",
			strings.Join(append(stopped, silent...), ", ")))
	case r.awaitedLearners() != nil:
		return r.unserved(protocol.NoMajority, fmt.Sprintf("waits for an operator: it needs a snapshot, and only the learner %s has one, which nothing can check. "+
			"Start any missing voters, or see `rulebook vouch --help`", strings.Join(r.awaitedLearners(), ", ")))
	case !r.serving() && !r.roster.Informed():
		return r.unserved(protocol.Joining, "is catching up; try another replica")
	}
	return nil
}

// whyTooFew is for a voter that reaches a majority, of which too few count.
func (r *voting) whyTooFew() string {
	if r.mayBeOnlyCutOff() {
		return "too few of the voters that it reaches count yet. " + r.cure()
	}
	return "too many voters have restarted to rule out old disks, or this is the first start. " + r.cure()
}

// cure names an override only if the missing voters may really be down.
func (r *voting) cure() string {
	if r.mayBeOnlyCutOff() {
		return "They may be running: if this lasts, check the network between them"
	}
	return "Start the missing ones. Only if you cannot, see `rulebook vouch --help`"
}

// mayBeOnlyCutOff reports whether the silence of the others says little: this voter has just been held up, or they are heard elsewhere.
func (r *voting) mayBeOnlyCutOff() bool {
	return r.roster.WasHeldUp() || r.roster.AnyServing() || r.roster.AllHeardSomewhere()
}

// knowsOfService reports whether there is any sign that the cluster has got beyond its first state.
func (r *voting) knowsOfService() bool {
	for _, p := range r.roster.Following() {
		if p.Report.Last > 1 {
			return true
		}
	}
	return r.Book.KnowsOfChanges()
}

const stuckChange = "a change of voters is under way, and needs a majority both before and after it. Start the missing ones, or see `rulebook salvage --help`"

// changeIsStuck reports whether the voters in reach would be a majority, but for a change that has yet to be committed.
func (r *voting) changeIsStuck() bool {
	present := consensus.SetOf(r.Self)
	for member := range r.roster.Following() {
		present = present.With(member)
	}
	silent := len(r.roster.Silent())
	return r.raft.Changing() && r.vacantFor > 0 && r.roster.Matches(r.raft.Quorum().Voters()) && !r.roster.AnyServing() &&
		r.roster.Voters()-silent >= r.roster.Majority() && !r.Majority(present)
}

// shunned names the voters within reach whose votes this one cannot have, since they follow a rival history.
func (r *voting) shunned() (names []string) {
	for voter := range r.roster.InReach() {
		if r.raft.Shuns(voter) {
			names = append(names, r.roster.Name(voter))
		}
	}
	return names
}

func (r *voting) ignored() (names []string) {
	for voter := range r.raft.Ignored().All() {
		names = append(names, r.roster.Name(voter))
	}
	return names
}

func (r *voting) leaderless() bool { return r.vacantFor > electionTicks+r.loop.Slack()+r.saving }

func (r *voting) describe(s *status.Status) {
	if names := r.roster.Severed(); names != nil && r.raft.Ignored().Empty() {
		s.Alarms = append(s.Alarms, fmt.Sprintf("it cannot reach %s, although other voters can; check the network between them", strings.Join(names, ", ")))
	}
	if r.standstill.lasts() {
		s.Alarms = append(s.Alarms, "it leads and is idle, yet orders none of the commands that wait; it hands over as soon as another voter is fit to lead")
	}
	if r.uplink.narrow(r.loop.Elapsed()) {
		s.Alarms = append(s.Alarms, narrowAlarm)
	}
	if r.witnessLost != nil {
		s.Alarms = append(s.Alarms, fmt.Sprintf("its witness was deleted, and cannot be made again, so a restart would count as a power cut: %v", r.witnessLost))
	}
	s.Alarms = append(s.Alarms, r.memoryAlarms()...)
	s.Role, s.Blank = status.Follower, r.raft.Standing() == consensus.Blank
	s.MissedOverride, s.LeftWitness = r.raft.MissedOverride(), r.raft.LeftWitness()
	if s.SnapshotOnlyAt = r.awaitedLearners(); r.laterVoters != nil && !r.serving() {
		s.LaterVoters = voters.List{Revision: r.laterVoters.Revision, Members: r.laterVoters.Members}
	}
	s.Margin, s.StalledBy, s.Excused = r.margin(), r.stalledBy(), r.excused()
	s.Alarms = append(s.Alarms, r.excusalAlarms()...)
	if s.Doubt = r.doubt(); s.Doubt != nil {
		s.Alarms = append(s.Alarms, s.Doubt.String())
	}
	if r.raft.Leads() && r.keeper.Phase() != state.Halted {
		s.Role = status.Leader
	}
	if leader := r.raft.Leader(); leader != 0 {
		s.Leader = r.roster.Name(leader)
	}
	for voter := range r.roster.Others() {
		s.Peers = append(s.Peers, r.peerStatus(voter))
	}
	for learner := range r.roster.Learners() {
		s.Learners = append(s.Learners, r.peerStatus(learner))
	}
}

// doubt says in the indexes of commands what the disk may have lost. Until the
// sound part of the log has been executed, it names more of them than it must.
func (r *voting) doubt() *status.Doubt {
	d, snapshot := r.raft.Doubt(), r.keeper.Snapshots.OnDisk()
	if r.damage != nil { // the next start sets the whole log aside
		return &status.Doubt{Damaged: true, From: snapshot.Command + 1, Snapshot: snapshot.Index, Cause: "its log is " + r.damage.Error()}
	} else if d == nil {
		return nil
	}
	held := snapshot.Command
	if r.keeper.Live() {
		held = max(held, r.applier.Through(d.After).Command)
	}
	return &status.Doubt{Damaged: d.Damaged, From: held + 1, Snapshot: snapshot.Index, Cause: d.Cause, Accepted: r.raft.Standing() == consensus.Doubted}
}
