package levels

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/state"
	"example.com/rulebook/internal/replica/tree"
	"example.com/rulebook/internal/replica/wire"
)

// packets encodes one of each message, with no two numbers alike, and checks that each can be read back.
// Reports and offers are left out. They are JSON, to which any release may add.
func packets(t *testing.T, level int) string {
	at := func(n uint64) consensus.Position { return consensus.Position{Term: n, Index: n + 1} }
	history := consensus.History{Began: 10, Kept: []consensus.Span{{FirstTerm: 11, Last: at(12)}}}
	parcel := wire.AppendParcel(nil, 20, 21, wire.AppendSized(nil, []byte("command")))
	batch := append(wire.AppendBatchHeader(nil, 30, wire.Seal{Index: 31, Hash: attest.Hash{32}}), parcel...)
	packet := replica.Packet{
		Level: level, Attestation: attest.Attestation{Position: at(40), Hash: attest.Hash{42}}, Parcels: wire.Parcels{Term: 43, Data: parcel},
		Note: &replica.Note{Inquiry: &state.Inquiry{First: 44, Last: 45, Disputed: true}},
		Packet: consensus.Packet{
			FromBoot: 50, ToBoot: 51, Standing: consensus.Proven, Claim: at(52), Base: 54, Term: 55, History: history,
			Raft: &raftpb.Message{Type: raftpb.MsgApp.Enum(), From: new(uint64(1)), Entries: []*raftpb.Entry{{Data: batch}}},
		},
	}
	up := tree.Up{Term: 60, Parcels: parcel, Leave: true}
	down := tree.Down{History: history, After: 70, Batches: []consensus.Batch{{Position: at(70), Data: batch}}, Seal: tree.Seal{Index: 72, Decided: 73, Hash: [16]byte{74}}}

	var text strings.Builder
	add := func(name string, encoded []byte, parsed interface{ Marshal() []byte }, err error) {
		if fmt.Fprintf(&text, "%s: %x\n", name, encoded); err != nil || !bytes.Equal(parsed.Marshal(), encoded) {
			t.Errorf("%s came back as %+v, %v", name, parsed, err)
		}
	}
	p, err := replica.ParsePacket(1, 2, packet.Marshal())
	add("between voters", packet.Marshal(), &p, err)
	u, err := tree.ParseUp(up.Marshal())
	add("from an observer", up.Marshal(), &u, err)
	d, err := tree.ParseDown(down.Marshal())
	add("to an observer", down.Marshal(), &d, err)
	return text.String()
}
