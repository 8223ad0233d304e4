package replica

// A replica's decisions are tested in package sim, as part of whole clusters.

import (
	"bytes"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/rulebook/internal/attest"
	"example.com/rulebook/internal/consensus"
)

// FuzzPacket checks that whatever parses is encoded stably, and that a leader
// can put its parcel in a batch that every replica can read.
func FuzzPacket(f *testing.F) {
	full := Packet{
		Packet: consensus.Packet{FromBoot: 7, ToBoot: 9, Standing: consensus.Proven, Base: 3,
			Raft: &raftpb.Message{From: new(uint64(1)), Entries: []*raftpb.Entry{{Data: []byte("batch")}}}},
		Attestation: attest.Attestation{Position: consensus.Position{Term: 2, Index: 5}, Hash: attest.Hash{1}},
		Parcel:      Parcel{2, appendParcel(nil, 7, 1, appendSized(nil, []byte("command")))},
		Note:        &Note{Inquiry: &Inquiry{1, 2, true}},
	}
	encoded := full.Marshal()
	if p, err := ParsePacket(1, 2, encoded); err != nil || !bytes.Equal(p.Marshal(), encoded) {
		f.Fatalf("a full packet came back as %+v, %v", p, err)
	}
	for size := range len(encoded) + 1 {
		f.Add(encoded[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := ParsePacket(1, 2, data)
		if err != nil {
			return
		}
		again, err := ParsePacket(1, 2, p.Marshal())
		if err != nil || !bytes.Equal(again.Marshal(), p.Marshal()) {
			t.Fatalf("%+v came back as %+v, %v", p, again, err)
		}
		if p.Parcel.Term != 0 {
			var b batch
			if err := b.parse(append(appendBatchHeader(nil, 1, seal{}), p.Parcel.Data...)); err != nil || len(b.parcels) != 1 {
				t.Fatalf("its parcel makes a batch of %d: %v", len(b.parcels), err)
			}
		}
	})
}
