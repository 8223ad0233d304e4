package sim

import (
	"encoding/binary"
	"errors"
	"strconv"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
)

// args and reply are those of every method in testdata/bank.
type args struct {
	From, To string
	Amount   int64
}

type reply struct{ Balance int64 }

// request is one command, however often it is sent.
type request struct {
	command.Command
	args       args
	sentAt     time.Duration
	answeredAt time.Duration
	receipt    *machine.Receipt
}

// call is zero if the command is none.
func (r *request) call() command.Call {
	call, _ := r.Body.(command.Call)
	return call
}

type gamble struct {
	account             string
	leastRuns, mostRuns int64
}

const stake = 100

type history struct {
	gambles     []*gamble
	requests    []*request
	activations []uint64 // the index of each upgrade, from version 2
	unanswered  int
	steered     bool
	finalGoal   int // the last version to activate
}

const patience = 700 * time.Millisecond

// startClients opens the accounts, and then keeps paying, reading and upgrading.
func (w *world) startClients() {
	w.finalGoal = pick(w, 1, 3, 4, lastVersion)
	gap := pick(w, 10*time.Millisecond, 40*time.Millisecond, 150*time.Millisecond)
	w.call("open", args{Amount: accounts}, func() {
		w.keepStriking(gap, w.anyCall)
		w.keepStriking(5*gap, w.gamble)
		w.keepUpgrading(2)
	})
}

func (w *world) anyCall() {
	if w.unanswered > 30 {
		return
	}
	account := func() string { return strconv.Itoa(w.rng.IntN(pick(w, 3, accounts))) }
	w.call(pick(w, "pay", "pay", "balance"), args{account(), account(), w.rng.Int64N(400)}, func() {})
}

func (w *world) call(method string, a args, then func()) {
	w.issue(w.newCall(method, a), method != "balance", then)
}

// gamble sends a write once, with no id, to an account of its own. A negative
// payment mints money there, so the audit can tell how often it ran.
func (w *world) gamble() {
	b := w.anyDoor().boot
	if b == nil {
		return
	}
	g := &gamble{account: "gamble " + strconv.Itoa(len(w.gambles)), mostRuns: 1}
	w.gambles = append(w.gambles, g)
	command := w.newCall("pay", args{From: g.account, To: "the house", Amount: -stake}).Append(nil)
	b.on(0, func() {
		b.replica.Submit(command, func(receipt machine.Receipt, err error) {
			if receipt.Reason == protocol.StateFull {
				g.mostRuns = 0
			} else if unserved, ok := errors.AsType[*replica.Unserved](err); !ok {
				g.leastRuns = 1
			} else if !unserved.Unknown {
				g.mostRuns = 0
			}
		})
	})
}

// steerSweep pauses or resumes the sweep, which must change no answer.
func (w *world) steerSweep() {
	if w.steer(pick[command.Body](w, command.Pause{}, command.Pause{}, command.Resume{})); !w.steered {
		w.steered = true
		w.keepResuming()
	}
}

// keepResuming lifts any pause, also one that is ordered after the storm.
func (w *world) keepResuming() {
	w.after(time.Second, func() {
		if b := w.unremoved(w.anyDoor).boot; b != nil {
			if c := b.replica.Catalog(); c != nil && c.Migration != nil && c.Migration.Paused {
				w.note("sweep resumed")
				w.steer(command.Resume{})
			}
		}
		w.keepResuming()
	})
}

func (w *world) steer(body command.Body) {
	if b := w.unremoved(w.anyHost).boot; b != nil {
		b.on(0, func() { b.replica.Submit(command.Encode(body), func(machine.Receipt, error) {}) })
	}
}

// unremoved draws a host. Once the storm is over, it passes over those that have stopped because they were removed.
func (w *world) unremoved(draw func() *host) *host {
	h := draw()
	for tries := 0; !w.stormy && h.disk.removed && tries < 100; tries++ {
		h = draw()
	}
	return h
}

func (w *world) newCall(method string, a args) *request {
	description := w.rules.programs[1].Description()
	at, _ := description.Method(method)
	wire, err := description.Methods[at].Args.Marshal(nil, &a)
	if err != nil {
		panic(err)
	}
	return &request{Command: command.Command{Body: command.Call{Method: method, Args: wire}}, args: a}
}

// keepUpgrading activates a version and then each later one, at random times.
func (w *world) keepUpgrading(version int) {
	if version > w.finalGoal {
		return
	}
	w.unanswered++
	w.after(w.upTo(stormLasts/time.Duration(w.finalGoal)), func() {
		w.unanswered--
		w.upgrade(version, func() { w.keepUpgrading(version + 1) })
	})
}

func (w *world) upgrade(version int, then func()) {
	code := module(version)
	hash := protocol.HashOf(code)
	left := (len(code) + protocol.ChunkSize - 1) / protocol.ChunkSize
	activate := &request{Command: command.Command{Body: command.Activate{Module: hash, Replaces: uint32(version - 1)}}}
	for offset := 0; offset < len(code); offset += protocol.ChunkSize {
		chunk := code[offset:min(len(code), offset+protocol.ChunkSize)]
		stage := command.Command{Body: command.Stage{Module: hash, Size: uint32(len(code)), Offset: uint32(offset), Chunk: chunk}}
		w.issue(&request{Command: stage}, false, func() {
			if left--; left > 0 {
				return
			}
			w.issue(activate, true, func() {
				w.note("upgrade", version)
				w.activations = append(w.activations, activate.receipt.Index)
				then()
			})
		})
	}
}

// issue records a request, and sends it until it is answered.
func (w *world) issue(r *request, withID bool, then func()) {
	w.enter(r, withID)
	w.persist(r, then)
}

func (w *world) enter(r *request, withID bool) {
	w.requests, r.sentAt = append(w.requests, r), w.now
	if withID {
		binary.BigEndian.PutUint64(r.ID[:], uint64(len(w.requests)))
		r.Deadline = epoch.Add(w.now + 5*time.Minute).UnixNano()
	}
}

// persist sends a request to one replica after another. Every answer counts,
// even to an attempt that it has given up on.
func (w *world) persist(r *request, then func()) {
	w.unanswered++
	answered := false
	var attempt func()
	attempt = func() {
		if answered {
			return
		}
		retried := false
		retry := func() {
			if !retried {
				retried = true
				attempt()
			}
		}
		w.after(patience, retry)
		b := w.doorFor(r.Kind()).boot
		if b == nil {
			w.after(10*time.Millisecond, retry)
			return
		}
		b.on(0, func() {
			b.replica.Submit(r.Append(nil), func(receipt machine.Receipt, err error) {
				if err != nil || receipt.Retryable {
					w.after(20*time.Millisecond+w.upTo(100*time.Millisecond), retry)
					return
				}
				if w.record(r, receipt); !answered {
					answered = true
					w.unanswered--
					w.after(0, then)
				}
			})
		})
	}
	attempt()
}

// settle requires that all be answered, and every live replica serve.
func (w *world) settle(what string) {
	var waiting string
	settled := func() bool {
		if w.unanswered > 0 {
			waiting = strconv.Itoa(w.unanswered) + " commands are unanswered"
			return false
		}
		waiting = ""
		w.each(func(h *host) {
			if h.boot == nil {
				return
			}
			if s := h.boot.replica.Status(); s.State != status.Serving {
				waiting = s.Reason
			} else if s.Migration != nil || int(s.Version) != len(w.activations)+1 {
				waiting = s.Name + " has not finished an upgrade"
			}
		})
		return waiting == ""
	}
	if !w.runUntil(calmLasts, settled) {
		w.fail("stuck", "%s: %s", what, waiting)
	}
}
