package replica

// A replica's decisions are tested in package sim, as part of whole clusters.

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

// FuzzPacket checks that whatever parses is encoded stably, and that a leader
// can put its parcels in a batch from which every replica reads just those.
func FuzzPacket(f *testing.F) {
	one := appendParcel(nil, 7, 1, appendSized(nil, []byte("command")))
	full := Packet{
		Packet: consensus.Packet{FromBoot: 7, ToBoot: 9, Standing: consensus.Proven, Base: 3,
			Raft: &raftpb.Message{From: new(uint64(1)), Entries: []*raftpb.Entry{{Data: []byte("batch")}}}},
		Attestation: attest.Attestation{Position: consensus.Position{Term: 2, Index: 5}, Hash: attest.Hash{1}},
		Parcel:      Parcel{2, appendParcel(one, 7, 2, sizedAll([][]byte{[]byte("two"), []byte("more")}))},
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
			if err := b.parse(append(appendBatchHeader(nil, 1, seal{}), p.Parcel.Data...)); err != nil {
				t.Fatalf("its parcels make no batch: %v", err)
			}
			var got []plainParcel
			for _, s := range b.parcels {
				got = append(got, plainParcel{s.boot, s.number, b.commands[s.first:s.end]})
			}
			if want := readPlainly(t, p.Parcel.Data); !reflect.DeepEqual(got, want) {
				t.Fatalf("its parcels %v came out of a batch as %v", want, got)
			}
		}
	})
}

type plainParcel struct {
	boot, number uint64
	commands     [][]byte
}

// readPlainly reads parcels without any of the package's own code.
func readPlainly(t *testing.T, data []byte) (parcels []plainParcel) {
	skip := func(b *[]byte, n int) {
		if n < 0 {
			t.Fatalf("it took malformed parcels: %v", protowire.ParseError(n))
		}
		*b = (*b)[n:]
	}
	for len(data) > 0 {
		boot, n := protowire.ConsumeFixed64(data)
		skip(&data, n)
		number, n := protowire.ConsumeVarint(data)
		skip(&data, n)
		commands, n := protowire.ConsumeBytes(data)
		skip(&data, n)
		p := plainParcel{boot: boot, number: number}
		for len(commands) > 0 {
			command, n := protowire.ConsumeBytes(commands)
			skip(&commands, n)
			p.commands = append(p.commands, command)
		}
		parcels = append(parcels, p)
	}
	return parcels
}

func sizedAll(commands [][]byte) (b []byte) {
	for _, command := range commands {
		b = appendSized(b, command)
	}
	return b
}

// FuzzBatch checks that a batch reads the same packed or plain, that each command lies in
// one parcel, and that whatever an observer may put in one is a command that no voter halts at.
func FuzzBatch(f *testing.F) {
	call := machine.Command{Kind: machine.Call, ID: machine.ID{1}, Method: "pay", Args: []byte{8, 1}}
	parcels := appendParcel(nil, 6, 1, sizedAll([][]byte{call.Append(nil), {byte(machine.Ping)}}))
	whole := slices.Concat(appendBatchHeader(nil, 1, seal{index: 3}), parcels, parcels)
	f.Add(parcels)
	f.Add(whole)
	f.Add(pack(nil, whole))
	var b, packed batch
	f.Fuzz(func(t *testing.T, data []byte) {
		if validParcels(data, mayComeFromObserver) {
			if err := b.parse(append(appendBatchHeader(nil, 1, seal{}), data...)); err != nil {
				t.Fatal(err)
			}
			for _, command := range b.commands {
				var c machine.Command
				if err := c.Parse(command); err != nil || c.Kind != machine.Call && c.Kind != machine.Ping {
					t.Fatalf("an observer may send %+v: %v", c, err)
				}
			}
		}
		if b.parse(data) != nil || len(data) == 0 {
			return
		}
		next := 0
		for _, s := range b.parcels {
			if s.first != next {
				t.Fatalf("the parcels %v leave a gap", b.parcels)
			}
			next = s.end
		}
		if next != len(b.commands) {
			t.Fatalf("the parcels %v hold %d commands", b.parcels, len(b.commands))
		}
		if data[0] == batchFormat {
			if err := packed.parse(pack(nil, data)); err != nil || !slices.EqualFunc(packed.commands, b.commands, bytes.Equal) {
				t.Fatalf("packed, it holds %q: %v", packed.commands, err)
			}
		}
	})
}
