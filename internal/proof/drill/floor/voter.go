package floor

import (
	"context"
	"net"
	"sync"
)

// A voter passes probes on, as their relay, as the leader, and as one of the quorum.
type voter struct {
	self  uint8
	peers []*link

	mu      sync.Mutex
	leader  uint8
	last    uint32 // the number of the last probe that it relayed
	relayed [1 << 14]relayed
}

// relayed is a probe that waits for its majority. It is forgotten when its place is needed, after minutes.
type relayed struct {
	number, callersNumber uint32
	caller                *link
	acknowledged          int
}

func (s Station) vote(ctx context.Context, drill control) error {
	listener, err := s.listen(drill)
	if err != nil {
		return err
	}
	defer listener.Close()
	v, joined := new(voter), make(chan struct{})
	go v.accept(ctx, listener, joined)
	if v.self, v.peers, err = join(ctx, drill, hello{Voter: s.Voter, Address: listener.Addr().String()}); err != nil {
		return err
	}
	close(joined)
	for {
		var leader uint8
		if err := drill.Decode(&leader); err != nil {
			return err
		}
		v.mu.Lock()
		v.leader = leader
		v.mu.Unlock()
	}
}

// accept takes connections at once, since there may be more than the kernel would queue, and reads them once it has joined.
func (v *voter) accept(ctx context.Context, listener net.Listener, joined <-chan struct{}) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			from := newLink(ctx, conn)
			select {
			case <-joined:
			case <-ctx.Done():
				return
			}
			from.receive(func(m message) {
				v.mu.Lock()
				defer v.mu.Unlock()
				v.handle(m, from)
			})
		}()
	}
}

func (v *voter) handle(m message, from *link) {
	switch m.leg {
	case toRelay:
		v.last++
		*v.place(v.last) = relayed{number: v.last, callersNumber: m.number, caller: from}
		v.send(v.leader, message{toLeader, v.self, v.last})
	case toLeader:
		for peer := range uint8(len(v.peers)) {
			v.send(peer, message{toVoter, m.relay, m.number})
		}
	case toVoter:
		v.send(m.relay, message{backToRelay, m.relay, m.number})
	case backToRelay:
		p := v.place(m.number)
		if p.number != m.number || p.caller == nil {
			return
		}
		if p.acknowledged++; p.acknowledged == len(v.peers)/2+1 {
			p.caller.send(message{leg: backToCaller, number: p.callersNumber})
		}
	}
}

func (v *voter) place(number uint32) *relayed { return &v.relayed[number%uint32(len(v.relayed))] }

// send keeps a message to itself off the network, as a replica does.
func (v *voter) send(to uint8, m message) {
	if to == v.self {
		v.handle(m, nil)
	} else if int(to) < len(v.peers) {
		v.peers[to].send(m)
	}
}
