package members

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/govern"
	"example.com/rulebook/internal/replica/loop"
)

// journal/taking-over.md says how these were chosen.
const (
	// A stall is long once it has lasted longStall. One that lasts for outage is a loss, and says nothing about the hosts.
	longStall, outage = 25 * time.Millisecond, 200 * time.Millisecond
	// A voter is wary while long stalls have been seen in waryOf voters within waryFor. A short silence may then begin another: see silences.
	waryOf, waryFor = 2, 10 * time.Second
	// These are the most that a voter lets pass between its packets. It is not silent before it has missed beaconsMissed.
	usualBeacon, waryBeacon, beaconsMissed = consensus.TickInterval, 3 * time.Millisecond, 3
	// The log is busy for busyFor after busyBatches have come between two reports.
	busyBatches, busyFor = 3, time.Second
	// Jitter is the lateness of a loop's ticks, leaving out the rareStalls worst of the last jitterTicks.
	jitterTicks, rareStalls = 100, 3
	// Cores can fill at once, as when every replica begins to compile. So the third worst of the last burstTicks counts too,
	// unless the voter expects stalls. Two that are plainlyLate may be the first sign, so the worst then counts, up to twice that.
	burstTicks, plainlyLate = 20, 2 * usualJitter
	// Timers alone cause usualJitter. Any more is allowed for jitterTimes over.
	usualJitter, jitterTimes = 2 * time.Millisecond, 4

	// A voter is not wary with more allowance than this, or if so many of the last jitterTicks were late. Its cores are then full.
	mostWaryAllowance, mostLateTicks = 3 * longStall, jitterTicks / 5
	// Cores that have just filled look like hosts that stall, until so long has passed. Meanwhile a wary voter keeps the leader's allowance.
	newlyWary = jitterTicks * consensus.TickInterval
	// A voter labours for labourFor after a batch has waited long to be executed. Such work fills its cores, and
	// holds up its packets now and then. While that is so of nearly half the voters, the leader gets labourAllowance more.
	labourFor, labourAllowance = 5 * time.Second, 100 * time.Millisecond
	// moveCost is about what it costs a client to move to a neighbour, and the least that an election costs.
	moveCost = 8 * time.Millisecond

	betweenReports = ReportTicks * consensus.TickInterval
)

// Watch notices within milliseconds that another voter has fallen silent. It works only while the log is busy, and the links are not congested.
//
// A voter then promises, in its reports, to keep sending packets to its neighbours, and to everyone if it leads. Most are
// packets that would go anyway, and the rest are empty ones, called beacons. The other voters are judged by their reports.
// Where cores or replicas are overloaded everyone is late now and then, so the watch waits longer. Only speed rests on it.
type Watch struct {
	roster *Roster
	voters [consensus.MostVoters + 1]watched

	beacon         time.Duration // as promised, or 0 while it does not watch
	strain         time.Duration // this voter's or the usual, whichever is more
	allowance      time.Duration // for that, on top of every limit
	busyUntil      time.Duration
	labouringUntil time.Duration
	warySince      time.Duration
	lastBatch      uint64
	silences       silences
	// These are the silences after which it acts. Unless it is wary, it waits for a long stall at least.
	forLeader, forNeighbour time.Duration
	leader                  int
	lateness                [jitterTicks]time.Duration // the latest first

	neighbours, silent consensus.Set
	long               consensus.Set // in a long stall
	lookedAt, awakeAt  time.Duration
}

type watched struct {
	heardAt, sentAt time.Duration
	waryUntil       time.Duration // for its last long stall
}

// NewWatch returns one for a roster's voters.
func NewWatch(r *Roster) *Watch { return &Watch{roster: r} }

// Tick measures the loop's jitter.
func (w *Watch) Tick() {
	l := w.roster.loop
	copy(w.lateness[1:], w.lateness[:])
	w.lateness[0] = max(l.Gap()-consensus.TickInterval, 0)
	strain := w.strain
	if w.beacon != 0 && !w.expectsStalls() {
		burst := [burstTicks]time.Duration(w.lateness[:])
		slices.Sort(burst[:])
		if strain = max(strain, burst[burstTicks-3]); burst[burstTicks-2] > plainlyLate {
			strain = max(strain, min(burst[burstTicks-1], 2*plainlyLate))
		}
	}
	w.allowance = jitterTimes * max(strain-usualJitter, 0)
}

// Promise completes this voter's report. It takes the ticks for which the voter has served.
func (w *Watch) Promise(own *Report, servedFor int) {
	r, now := w.roster, w.roster.loop.Elapsed()
	if own.Last >= w.lastBatch+busyBatches && servedFor >= jitterTicks {
		w.busyUntil = now + busyFor
	}
	if own.Peak >= max(loop.Late, 2*slices.Max(w.lateness[:burstTicks])) { // and not for a stall of its own
		w.labouringUntil = now + labourFor
	}
	if w.lastBatch = own.Last; now >= w.busyUntil || r.loop.Congested() || !own.Serving || !r.VotesHere() {
		w.beacon, w.neighbours, w.silent, w.long = 0, consensus.Set{}, consensus.Set{}, consensus.Set{}
		return
	}
	lateness := w.lateness
	slices.Sort(lateness[:])
	own.Jitter, own.Labours, w.neighbours = lateness[jitterTicks-1-rareStalls], now < w.labouringUntil, consensus.Set{}
	for voter := range r.Others() {
		if r.Member(voter).Site == r.Member(r.self).Site {
			w.neighbours = w.neighbours.With(voter)
		}
		if now < w.voters[voter].waryUntil && !w.starved(voter) {
			own.SawStall = own.SawStall.With(voter)
		}
	}
	w.setLimits(own, lateness[jitterTicks-1-mostLateTicks] > usualJitter)
	own.Beacon, own.Limit = w.beacon, w.leadersLimit()
}

// setLimits goes by what most voters report.
func (w *Watch) setLimits(own *Report, oftenLate bool) {
	r := w.roster
	reports := append(make([]*Report, 0, 16), own)
	for _, p := range r.InReach() {
		reports = append(reports, p.Report)
	}
	usual := func(of func(*Report) time.Duration) time.Duration {
		slices.SortFunc(reports, func(a, b *Report) int { return cmp.Compare(of(a), of(b)) })
		return of(reports[(len(reports)-1)/2])
	}
	var stalled consensus.Set
	labouring := 0
	for _, report := range reports {
		if stalled = stalled.Or(report.SawStall); report.Labours {
			labouring++
		}
	}
	overloaded := labouring >= max(r.Majority()-1, waryOf)
	w.silences.fade(betweenReports)
	w.strain = max(own.Jitter, usual((*Report).strain))
	if !w.Wary() {
		w.warySince = r.loop.Elapsed()
	}
	w.beacon, w.forLeader, w.forNeighbour = usualBeacon, 0, 0
	switch {
	case overloaded:
		w.forLeader = w.LongStall() + labourAllowance
	case stalled.Len() >= waryOf && w.allowance < mostWaryAllowance && !oftenLate:
		least := shortestLimit + max(usual(func(r *Report) time.Duration { return r.Wait })-jitterTimes*usualJitter, 0)
		w.beacon = waryBeacon
		w.forLeader = max(w.silences.bestLimit(r.own.MajorityTrip(r.counted)+moveCost/2), least)
		w.forNeighbour = max(w.silences.bestLimit(moveCost), least)
	}
}

// strain is how late a voter's packets may well be, for its load alone.
func (r *Report) strain() time.Duration { return max(r.Jitter, r.Wait/jitterTimes) }

// Watching reports whether the log is busy, and this voter has just been running without a break. Otherwise it may have news yet to read.
func (w *Watch) Watching() bool { return w.beacon != 0 && w.lookedAt >= w.awakeAt+waryBeacon }

// Neighbours returns the other voters at this one's site, while the log is busy.
func (w *Watch) Neighbours() consensus.Set { return w.neighbours }

// Silent returns those that have fallen silent, and have not been heard since.
func (w *Watch) Silent() consensus.Set { return w.silent }

// Beacon returns the most that may pass between two packets to a neighbour, or 0.
func (w *Watch) Beacon() time.Duration { return w.beacon }

// Wary reports whether it expects stalls.
func (w *Watch) Wary() bool { return w.beacon == waryBeacon }

// expectsStalls reports whether it has been wary for long enough to know that its cores are not merely full.
func (w *Watch) expectsStalls() bool { return w.Wary() && w.lookedAt >= w.warySince+newlyWary }

// leadersLimit returns the silence after which it would replace the leader.
func (w *Watch) leadersLimit() time.Duration {
	if w.Wary() && !w.expectsStalls() {
		return w.forLeader + w.allowance
	}
	return cmp.Or(w.forLeader, w.LongStall())
}

// MayGoOn reports whether a voter's silence may still be one of the stalls that have made this one wary.
func (w *Watch) MayGoOn(voter int) bool {
	return w.Wary() && w.lookedAt < w.voters[voter].heardAt+outage*3/4
}

// LongStall returns how long anything must stand still for that to be more than load.
func (w *Watch) LongStall() time.Duration { return longStall + w.allowance }

// Sent notes any packet to a member.
func (w *Watch) Sent(member int) { w.voters[member].sentAt = w.roster.loop.Elapsed() }

// Heard notes any packet from a member.
func (w *Watch) Heard(member int) {
	v, now := &w.voters[member], w.roster.loop.Elapsed()
	if w.wake(now); w.long.Has(member) && now < v.heardAt+outage {
		v.waryUntil = now + waryFor
	}
	// It learns only from a silence that broke a promise, and that did not end while this voter stood still.
	if lasted := now - v.heardAt; lasted > w.beacon+waryBeacon && lasted < outage && w.promised(member) && !w.starved(member) && now > w.awakeAt+time.Millisecond {
		w.silences.note(lasted)
	}
	v.heardAt, w.silent, w.long = now, w.silent.Without(member), w.long.Without(member)
}

// promised reports whether a member has promised this one beacons.
func (w *Watch) promised(member int) bool {
	report := w.roster.peers[member].Report
	return w.beacon != 0 && report != nil && report.Beacon > 0 && (w.neighbours.Has(member) || member == w.leader)
}

// starved reports whether a member stands still so much that its stalls say nothing of the other hosts.
func (w *Watch) starved(member int) bool {
	report := w.roster.peers[member].Report
	return report != nil && report.Stood > govern.StarvedShare
}

// wake notes a time for which this voter has stood still. That adds to nobody's silence, since the others may share its machine or its fate.
func (w *Watch) wake(now time.Duration) {
	stood := now - max(w.lookedAt, w.awakeAt) - w.beacon
	if w.beacon == 0 || stood <= waryBeacon {
		return
	}
	w.awakeAt = now
	for member := range w.roster.Everyone() {
		v := &w.voters[member]
		v.heardAt = min(v.heardAt+stood+w.beacon, now)
	}
}

// Slept reports whether this voter has stood still since it last looked.
func (w *Watch) Slept(now time.Duration) bool { return now > w.lookedAt+w.beacon+waryBeacon }

// Missed reports whether this voter has just stood still for so long that a neighbour may have given it up as the leader.
func (w *Watch) Missed(now time.Duration) bool {
	for voter := range w.neighbours.All() {
		if report := w.roster.peers[voter].Report; w.Slept(now) && report != nil && report.Limit > 0 && now-w.lookedAt+2*w.beacon >= report.Limit {
			return true
		}
	}
	return false
}

// Lost notes that a member's connection has closed.
func (w *Watch) Lost(member int) {
	if w.beacon != 0 && w.roster.Votes(member) {
		w.silent = w.silent.With(member)
	}
}

// HearsOthers reports whether any voter has just been heard. If none has, the fault may well be this one's.
func (w *Watch) HearsOthers() bool {
	for voter := range w.roster.Others() {
		if !w.silent.Has(voter) && w.lookedAt < w.voters[voter].heardAt+w.beacon {
			return true
		}
	}
	return false
}

// Look brings Silent up to date. It returns who is due a beacon, and how soon it wants to run again, or 0.
func (w *Watch) Look(now time.Duration, leader int) (due consensus.Set, wait time.Duration) {
	if w.beacon == 0 {
		return consensus.Set{}, 0
	}
	w.wake(now)
	w.lookedAt, w.leader, wait = now, leader, w.beacon
	w.silent, w.neighbours = w.silent.And(w.roster.voters), w.neighbours.And(w.roster.voters)
	for voter, p := range w.roster.Reporting() {
		v, near := &w.voters[voter], w.neighbours.Has(voter)
		if left := v.sentAt + w.beacon - now; (near || leader == w.roster.self) && w.roster.Reachable(voter) {
			if left <= 0 {
				due = due.With(voter)
			}
			wait = loop.Sooner(wait, max(left, 0))
		}
		allowed, long := w.limitsFor(voter)
		// On a link that is too narrow, each packet waits for the others.
		silence := now - v.heardAt - max(p.Report.Queueing-waryBeacon, 0)
		if silence >= allowed && w.Watching() {
			w.silent = w.silent.With(voter)
		}
		if silence >= long && w.Watching() {
			w.long = w.long.With(voter)
		}
		wait = loop.Sooner(wait, max(allowed-silence, w.awakeAt+waryBeacon-now, 0))
	}
	return due, wait
}

// limitsFor returns after how long a voter counts as silent, and as in a long stall.
func (w *Watch) limitsFor(voter int) (silent, long time.Duration) {
	if long = w.LongStall(); !w.promised(voter) {
		long += betweenReports
	}
	if silent = w.forNeighbour; voter == w.leader {
		silent = w.leadersLimit()
	}
	if !w.Wary() || !w.promised(voter) || w.roster.peers[voter].Report.Beacon != waryBeacon {
		silent = max(silent, long)
	}
	return silent, max(silent, long)
}
