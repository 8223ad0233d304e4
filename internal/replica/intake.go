package replica

import (
	"cmp"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
)

const (
	// parcelGap keeps the leader's packets in the thousands a second, whatever the load.
	parcelGap   = time.Millisecond
	parcelBytes = 32 << 10
	packetBytes = 128 << 10 // of parcels that travel together

	resendTicks = 30   // before a parcel that never reached the log is sent again
	giveUpTicks = 1000 // before its commands are reported as unknown

	// Work is refused once this much waits, or a fair amount has waited long.
	// That bounds memory here, and with it the leader's queue.
	mostWaitingBytes = 16 << 20
	manyWaiting      = 2000
	overloadTicks    = 80
	// While execution lags, no more may wait than were lately answered in this time.
	// Age alone tells too late: three times the capacity leaves three times as much to do.
	backlogTicks = 40
	// keepingUp is how many batches may wait on a replica that is not behind.
	keepingUp = 16
)

// intake holds this replica's commands from Submit until they are answered.
//
// A parcel is sent until it shows in the log, yet no log holds it twice. It is
// addressed to one term, whose leader takes it only once. It goes to a later
// term only after this replica has executed the start of that term, and so
// knows that the new leader did not inherit it. Otherwise a command could be
// refused, and then run all the same.
type intake struct {
	parcels      []*parcel // by number
	carried      Parcel    // for the observers that this replica feeds
	unsent       bool      // some parcel is due
	reviewedTerm uint64    // the last term whose start showed which parcels were lost
	nextSend     time.Duration
	lastNumber   uint64
	waiting      int // commands
	waitingBytes int

	answered, mostAnswered int // commands in backlogTicks: so far, and at best of late
	overload               *Unserved
}

type parcel struct {
	number   uint64
	commands []byte
	done     []func(machine.Receipt, error) // nil once answered
	bornAt   int                            // tick

	term   uint64 // to which it was last sent; from then on its commands may run
	sentAt int    // tick
	due    bool   // it should be sent

	receipts []machine.Receipt // from its first appearance in the log, until a rewind
}

// Submit takes an encoded command. done runs once, on the loop, with a receipt
// that a majority has attested, or with an *Unserved.
func (r *Replica) Submit(command []byte, done func(machine.Receipt, error)) {
	if machine.KindOf(command) == machine.Rollback {
		r.onceWarm(func() { r.submit(command, done) })
	} else {
		r.submit(command, done)
	}
}

func (r *Replica) submit(command []byte, done func(machine.Receipt, error)) {
	refusal := r.refusal
	if refusal == nil && r.overloaded() {
		if r.overload == nil {
			r.overload = r.unserved(protocol.Overloaded, "has more commands waiting than it can serve; try again shortly")
		}
		refusal, r.refused = r.overload, true
	}
	if refusal != nil {
		done(machine.Receipt{}, refusal)
		return
	}
	r.admit(command, done)
}

func (r *Replica) overloaded() bool {
	return r.waitingBytes > mostWaitingBytes ||
		r.waiting > manyWaiting && r.ticks-r.parcels[0].bornAt > overloadTicks ||
		r.waiting > max(manyWaiting, r.answered, r.mostAnswered) && r.lagging()
}

// lagging reports whether the log runs well ahead of execution.
func (r *Replica) lagging() bool {
	return r.tally == nil || r.ordered.Last() > r.head().Index+keepingUp
}

func (r *Replica) admit(command []byte, done func(machine.Receipt, error)) {
	var p *parcel
	if n := len(r.parcels); n > 0 {
		p = r.parcels[n-1]
	}
	if p == nil || p.term != 0 || p.done == nil || len(p.commands) > parcelBytes {
		r.lastNumber++
		p = &parcel{number: r.lastNumber, bornAt: r.ticks, due: true}
		r.parcels, r.unsent = append(r.parcels, p), true
	}
	size := len(p.commands)
	p.commands, p.done = appendSized(p.commands, command), append(p.done, done)
	r.waiting, r.waitingBytes = r.waiting+1, r.waitingBytes+len(p.commands)-size
}

// forward sends the leader the parcels that it may lack.
func (r *Replica) forward(now time.Duration) (wait time.Duration) {
	term, here := r.role.route()
	if term == 0 {
		return 0
	}
	if term != r.reviewedTerm && r.tally != nil && r.head().Term == term {
		r.reviewedTerm = term
		for _, p := range r.parcels {
			if p.term != term {
				r.resend(p)
			}
		}
	}
	if !r.unsent {
		return 0
	}
	if now < r.nextSend && !here {
		return r.nextSend - now
	}
	r.unsent, r.nextSend = false, now+stretched(r.pace.parcelGap, r.own.Busy)
	out := Parcel{Term: term}
	if r.carried.Term == term {
		out = r.carried
	}
	r.carried = Parcel{}
	for _, p := range r.parcels {
		if p.due && p.done != nil && p.receipts == nil && (p.term == 0 || p.term == term || r.reviewedTerm == term) {
			p.term, p.sentAt = term, r.ticks
			if len(out.Data) > packetBytes {
				r.role.deliver(out)
				out.Data = nil
			}
			out.Data = appendParcel(out.Data, r.boot, p.number, p.commands)
		}
		p.due = false
	}
	if out.Data != nil {
		r.role.deliver(out)
	}
	return 0
}

// carry takes a child's parcels along with the next of our own. They keep the
// term that their sender chose. If that is not the present one, it will try again.
func (r *Replica) carry(p Parcel) {
	if term, _ := r.role.route(); p.Term != term {
		return
	}
	if r.carried.Term != p.Term {
		r.carried = Parcel{Term: p.Term}
	}
	if r.carried.Data, r.unsent = append(r.carried.Data, p.Data...), true; len(r.carried.Data) > packetBytes {
		r.role.deliver(r.carried)
		r.carried = Parcel{}
	}
}

// reviewParcels sends again what may have been lost on the way, and gives up on
// what has waited too long.
func (r *Replica) reviewParcels() {
	if r.ticks%backlogTicks == 0 {
		r.answered, r.mostAnswered = 0, max(r.answered, r.mostAnswered*7/8)
	}
	for len(r.parcels) > 0 && r.ticks-r.parcels[0].bornAt > giveUpTicks {
		r.fail(r.parcels[0], r.unserved(protocol.NoMajority, "got no majority to confirm the command in time"))
	}
	if r.lagging() {
		return // they are more likely in the backlog
	}
	for _, p := range r.parcels {
		if r.ticks-p.sentAt > resendTicks {
			r.resend(p)
		}
	}
}

func (r *Replica) resend(p *parcel) {
	if p.done != nil && p.receipts == nil {
		p.due, r.unsent = true, true
	}
}

// findParcel returns a parcel that waits for its receipts, or nil.
func (r *Replica) findParcel(number uint64) *parcel {
	at, ok := slices.BinarySearchFunc(r.parcels, number, func(p *parcel, n uint64) int { return cmp.Compare(p.number, n) })
	if !ok || r.parcels[at].done == nil || r.parcels[at].receipts != nil {
		return nil
	}
	return r.parcels[at]
}

func (r *Replica) answer(p *parcel) {
	r.answered += len(p.done)
	for i, done := range r.finish(p) {
		if p.receipts[i].Index != 0 {
			done(p.receipts[i], nil)
			continue
		}
		dropped := r.unserved(protocol.Overloaded, "had no room for the reply, since too many large ones were waiting; send this again under the same id")
		dropped.Unknown = true
		done(machine.Receipt{}, dropped)
	}
}

func (r *Replica) fail(p *parcel, why *Unserved) {
	err := *why
	err.Unknown = p.term != 0
	for _, done := range r.finish(p) {
		done(machine.Receipt{}, &err)
	}
}

func (r *Replica) failParcels(why *Unserved) {
	for len(r.parcels) > 0 {
		r.fail(r.parcels[0], why)
	}
}

// finish takes a parcel off the books, and returns who still waits for it.
func (r *Replica) finish(p *parcel) []func(machine.Receipt, error) {
	done := p.done
	if done != nil {
		r.waiting, r.waitingBytes = r.waiting-len(done), r.waitingBytes-len(p.commands)
	}
	p.done = nil
	for len(r.parcels) > 0 && r.parcels[0].done == nil {
		r.parcels[0], r.parcels = nil, r.parcels[1:]
	}
	return done
}
