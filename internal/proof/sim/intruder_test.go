package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/tree"
)

// These tests send what only someone with an observer's key would.

var ping = []byte{byte(command.KindPing)}

func parcelOf(boot, number uint64, command []byte) []byte {
	sized := append(binary.AppendUvarint(nil, uint64(len(command))), command...)
	b := binary.AppendUvarint(binary.LittleEndian.AppendUint64(nil, boot), number)
	return append(binary.AppendUvarint(b, uint64(len(sized))), sized...)
}

func (w *world) intrude(h *host, parcels []byte) { w.intrudeAs("intruder", h, parcels) }

func (w *world) intrudeAs(name string, h *host, parcels []byte) {
	b := h.boot
	b.on(0, func() { b.replica.FromChild(name, tree.Up{Term: b.replica.Status().Term, Parcels: parcels}) })
}

// mustAnswer requires an answer through a host, with no second attempt.
func (w *world) mustAnswer(h *host) {
	answered := false
	h.boot.replica.Submit(ping, func(_ machine.Receipt, err error) { answered = err == nil })
	if !w.runUntil(5*time.Second, func() bool { return answered }) {
		w.fail("stuck", "%s does not answer", h.who.Name)
	}
}

func TestAnObserverHasOnlyACallersRights(t *testing.T) {
	t.Parallel()
	hash := protocol.HashOf(module(2))
	commands := map[string][]byte{
		"an empty command": {}, "an unknown kind": {99}, "half a call": {byte(command.KindCall), 9},
		"a huge call": command.Encode(command.Call{Args: make([]byte, 3<<20)}),
	}
	for _, body := range []command.Body{
		command.Stage{Module: hash, Size: 1}, command.Ready{Module: hash, Voter: 1}, command.Activate{Module: hash, Replaces: 1}, command.Sweep{},
		command.Rollback{Replaces: 1}, command.Cancel{}, command.Pause{}, command.Resume{},
	} {
		commands[body.Kind().String()] = command.Encode(body)
	}
	inFairWeather(t, 1, func(w *world) {
		o := w.observers[0]
		for name, cmd := range commands {
			answered := false
			o.boot.replica.Submit(cmd, func(_ machine.Receipt, err error) { answered = err == nil })
			if w.runFor(time.Second); answered { // by when it has been sent again
				t.Errorf("%s reached the log", name)
			}
			o.crash() // or it would go on sending the command
			o.start()
			w.runFor(2 * time.Second)
			w.mustAnswer(o)
		}
	})
}

// The simulator closes no connection for a revocation, just as a parent that has yet to hear of it does not.
func TestNothingRunsThroughARevokedObserver(t *testing.T) {
	t.Parallel()
	for _, revoked := range []int{0, 1} { // the child, and then its parent
		inFairWeather(t, 16, func(w *world) {
			at := slices.IndexFunc(w.observers, func(o *host) bool { return len(o.boot.replica.Status().FedBy) == 2 })
			child := w.observers[at]
			line := []*host{child, w.byName[child.boot.replica.Status().FedBy[1]]}
			send := func(h *host, c command.Command) (receipt machine.Receipt) {
				h.boot.replica.Submit(c.Append(nil), func(r machine.Receipt, _ error) { receipt = r })
				w.runUntil(5*time.Second, func() bool { return receipt.Index != 0 })
				return receipt
			}
			send(w.machines[1], command.Command{By: "operator", Body: command.Revoke{Name: line[revoked].who.Name}})
			for i, o := range line {
				r := send(o, command.Command{By: "shop", Body: command.Ping{}})
				if refused := r.Reason == protocol.RelayRevoked && r.Retryable; r.Index == 0 || refused != (i <= revoked) {
					t.Errorf("with %s revoked, %s got %+v", line[revoked].who.Name, o.who.Name, r)
				}
			}
		})
	}
}

func TestAnObserverCannotPassForAVoter(t *testing.T) {
	t.Parallel()
	inFairWeather(t, 0, func(w *world) {
		victim := w.machines[1]
		var boot uint64
		w.censor = func(p *replica.Packet) bool {
			if p.From == victim.voter {
				boot = p.FromBoot // which any batch would tell an observer
			}
			return true
		}
		w.runFor(100 * time.Millisecond)
		var parcels []byte
		for number := range uint64(4096) {
			parcels = append(parcels, parcelOf(boot, 1<<40+number, ping)...)
		}
		w.intrude(victim, parcels)
		w.runFor(100 * time.Millisecond)
		w.mustAnswer(victim)
	})
}

func TestInquiriesDoNotHoldUpAVoter(t *testing.T) {
	t.Parallel()
	inFairWeather(t, 1, func(w *world) {
		voter, o := w.machines[1], w.observers[0]
		inquiry := []byte(`{"inquiry": {"First": 1, "Last": 10}}`)
		for range 100_000 {
			voter.boot.replica.FromChild(o.who.Name, tree.Up{Aside: inquiry})
		}
		w.mustAnswer(voter)
	})
}

// FuzzIntruder gives a voter any message from below. The cluster must go on answering.
func FuzzIntruder(f *testing.F) {
	subscription := &tree.Subscription{From: cluster.Replica{Name: "intruder", Site: "A"}, Last: 1, Rewind: true, Room: 1}
	f.Add([]byte{}, (&tree.Up{Leave: true, Aside: []byte(`{"inquiry": {"First": 1, "Last": 9, "Disputed": true}}`)}).Marshal())
	call := command.Command{ID: command.ID{1}, Deadline: epoch.Add(time.Minute).UnixNano(), Body: command.Call{Method: "open", Args: []byte{24, 2}}}
	f.Add(append(parcelOf(2, 1, ping), parcelOf(2, 2, call.Append(nil))...), (&tree.Up{Subscription: subscription}).Marshal())
	built := rules(f)
	f.Fuzz(func(t *testing.T, parcels, message []byte) {
		up, err := tree.ParseUp(message)
		if err != nil {
			return
		}
		w := newWorld(built, rand.New(rand.NewPCG(1, 1)), 3, nil)
		w.weather = fairWeather
		w.byName["intruder"] = &host{home: 1}
		err = w.play(replica.DefaultSizes(), func() {
			w.settle("the start")
			voter := w.machines[1]
			w.mustAnswer(voter)
			voter.boot.replica.FromChild("intruder", up)
			w.intrude(voter, parcels)
			w.runFor(100 * time.Millisecond)
			w.mustAnswer(voter)
		})
		if err != nil {
			t.Fatal(err)
		}
	})
}
