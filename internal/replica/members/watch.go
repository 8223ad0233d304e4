package members

import (
	"slices"
	"time"

	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/loop"
)

// journal/taking-over.md says how these were chosen.
const (
	// A stall is long once it has lasted longStall. One that lasts for outage is a loss, and says nothing about the hosts.
	longStall, outage = 25 * time.Millisecond, 200 * time.Millisecond
	// A voter is wary while long stalls have been seen in waryOf voters within waryFor. A short silence then most likely begins another.
	waryOf, waryFor = 2, 10 * time.Second
	// These are the most that a voter lets pass between its packets. It is silent once it has missed beaconsMissed, or for longStall.
	usualBeacon, waryBeacon, beaconsMissed = consensus.TickInterval, 3 * time.Millisecond, 3
	// The log is busy for busyFor after busyBatches have come between two reports.
	busyBatches, busyFor = 3, time.Second
	// Jitter is the lateness of a loop's ticks, leaving out the rareStalls worst of the last jitterTicks.
	jitterTicks, rareStalls = 100, 3
	// Cores can fill at once, as when every replica begins to compile. So the third worst of the last burstTicks counts too,
	// unless the voter is wary, and expects stalls.
	burstTicks = 20
	// Timers alone cause usualJitter. Any more is allowed for jitterTimes over.
	usualJitter, jitterTimes = 2 * time.Millisecond, 4

	betweenReports = ReportTicks * consensus.TickInterval
)

// Watch notices within milliseconds that another voter has fallen silent. It works only while the log is busy.
//
// A voter then promises, in its reports, to keep sending packets to its neighbours, and to everyone if it leads. Most are
// packets that would go anyway, and the rest are empty ones, called beacons. The other voters are judged by their reports.
// Where cores or replicas are overloaded everyone is late now and then, so the watch waits longer. Only speed rests on it.
type Watch struct {
	roster *Roster
	voters [consensus.MostVoters + 1]watched

	beacon    time.Duration // as promised, or 0 while it does not watch
	strain    time.Duration // this voter's or the usual, whichever is more
	allowance time.Duration // for that, on top of every limit
	busyUntil time.Duration
	lastBatch uint64
	lateness  [jitterTicks]time.Duration // the latest first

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
	if w.beacon == usualBeacon {
		burst := [burstTicks]time.Duration(w.lateness[:])
		slices.Sort(burst[:])
		strain = max(strain, burst[burstTicks-3])
	}
	w.allowance = jitterTimes * max(strain-usualJitter, 0)
}

// Promise completes this voter's report. It takes the ticks for which the voter has served.
func (w *Watch) Promise(own *Report, servedFor int) {
	r, now := w.roster, w.roster.loop.Elapsed()
	if own.Last >= w.lastBatch+busyBatches && servedFor >= jitterTicks {
		w.busyUntil = now + busyFor
	}
	if w.lastBatch = own.Last; now >= w.busyUntil || !own.Serving || !r.VotesHere() {
		w.beacon, w.neighbours, w.silent, w.long = 0, consensus.Set{}, consensus.Set{}, consensus.Set{}
		return
	}
	lateness := w.lateness
	slices.Sort(lateness[:])
	own.Jitter, w.neighbours = lateness[jitterTicks-1-rareStalls], consensus.Set{}
	for voter := range r.Others() {
		if r.Member(voter).Site == r.Member(r.self).Site {
			w.neighbours = w.neighbours.With(voter)
		}
		if now < w.voters[voter].waryUntil {
			own.SawStall = own.SawStall.With(voter)
		}
	}
	stalled, strains := own.SawStall, append(make([]time.Duration, 0, 16), own.strain())
	for _, p := range r.InReach() {
		stalled, strains = stalled.Or(p.Report.SawStall), append(strains, p.Report.strain())
	}
	slices.Sort(strains)
	w.strain = max(own.Jitter, strains[(len(strains)-1)/2])
	if w.beacon = usualBeacon; stalled.Len() >= waryOf && w.allowance < longStall {
		w.beacon = waryBeacon
	}
	own.Beacon = w.beacon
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

// LongStall returns how long anything must stand still for that to be more than load.
func (w *Watch) LongStall() time.Duration { return longStall + w.allowance }

// Sent notes any packet to a member.
func (w *Watch) Sent(member int) { w.voters[member].sentAt = w.roster.loop.Elapsed() }

// Heard notes any packet from a member.
func (w *Watch) Heard(member int) {
	v, now := &w.voters[member], w.roster.loop.Elapsed()
	if w.long.Has(member) && now < v.heardAt+outage {
		v.waryUntil = now + waryFor
	}
	v.heardAt, w.silent, w.long = now, w.silent.Without(member), w.long.Without(member)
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
	// Silence counts only while this voter runs, since the others may share its machine or its fate.
	if now > w.lookedAt+w.beacon+waryBeacon {
		w.awakeAt = now
	}
	w.lookedAt, wait = now, w.beacon
	w.silent, w.neighbours = w.silent.And(w.roster.voters), w.neighbours.And(w.roster.voters)
	for voter, p := range w.roster.Reporting() {
		v, near := &w.voters[voter], w.neighbours.Has(voter)
		if left := v.sentAt + w.beacon - now; (near || leader == w.roster.self) && w.roster.Reachable(voter) {
			if left <= 0 {
				due = due.With(voter)
			}
			wait = loop.Sooner(wait, max(left, 0))
		}
		allowed := betweenReports + longStall
		if p.Report.Beacon > 0 && (near || voter == leader) {
			allowed = min(beaconsMissed*max(w.beacon, p.Report.Beacon), longStall)
		}
		// On a link that is too narrow, each packet waits for the others.
		silence := now - max(v.heardAt, w.awakeAt) - w.allowance - max(p.Report.Queueing-waryBeacon, 0)
		if silence >= allowed {
			w.silent = w.silent.With(voter)
		}
		if silence >= max(allowed, longStall) {
			w.long = w.long.With(voter)
		}
		wait = loop.Sooner(wait, max(allowed-silence, 0))
	}
	return due, wait
}
