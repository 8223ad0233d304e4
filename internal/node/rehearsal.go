package node

import (
	"context"
	"errors"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/rehearsal"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/size"
)

const (
	// joinWithin lets a rehearsal that was just cancelled finish leaving.
	joinWithin = 2 * time.Second
	// listenFor lets a replica that remembers few calls, as after a restart or an upgrade, hear some more.
	listenFor = 300 * time.Millisecond
)

// Rehearse calls attend with a participant, once the replica waits for the cue. It takes one rehearsal at a time.
func (n *Node) Rehearse(ctx context.Context, cue command.ID, attend func(*rehearsal.Participant) error) (err error) {
	select {
	case n.rehearsing <- struct{}{}:
		defer func() { <-n.rehearsing }()
	case <-time.After(joinWithin):
		return &replica.Unserved{Code: protocol.Overloaded, Message: "the replica is busy with another rehearsal"}
	}
	loader := rehearsalLoader{n.replica.Programs, n.programs}
	defer loader.release()
	host := rehearsal.Host{Name: n.name, Loader: loader, Cores: size.Cores(), Memory: size.Memory(), Workers: workers(), Aside: yielding}
	participant := rehearsal.NewParticipant(ctx, host, cue)
	defer participant.Leave()
	if closed := n.ask(func() { err = n.replica.Admit(participant) }); closed != nil || err != nil {
		return errors.Join(closed, err)
	}
	defer n.ask(n.replica.Dismiss)
	time.Sleep(listenFor)
	return attend(participant)
}

// rehearsalLoader shares the replica's programs, and keeps it from closing those that a rehearsal runs.
type rehearsalLoader struct {
	lifecycle.Loader
	programs *programs
}

func (l rehearsalLoader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	l.programs.mu.Lock()
	l.programs.rehearsed = append(l.programs.rehearsed, h)
	l.programs.mu.Unlock()
	return l.Loader.Load(h, wasm)
}

func (l rehearsalLoader) release() {
	l.programs.mu.Lock()
	defer l.programs.mu.Unlock()
	l.programs.rehearsed = nil
}
