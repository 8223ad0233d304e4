package replica

// A replica's decisions are tested in package sim, as part of whole clusters.

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/proof/fuzzing"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/state"
	"example.com/rulebook/internal/replica/wire"
)

// FuzzPacket checks that whatever parses is encoded stably, and that a leader
// can put its parcels in a batch from which every replica reads just those.
func FuzzPacket(f *testing.F) {
	one := wire.AppendParcel(nil, 7, 1, wire.AppendSized(nil, []byte("command")))
	full := Packet{
		Packet: consensus.Packet{FromBoot: 7, ToBoot: 9, Standing: consensus.Proven, Base: 3,
			Raft: &raftpb.Message{From: new(uint64(1)), Entries: []*raftpb.Entry{{Data: []byte("batch")}}}},
		Attestation: attest.Attestation{Position: consensus.Position{Term: 2, Index: 5}, Hash: attest.Hash{1}},
		Parcels:     wire.Parcels{Term: 2, Data: wire.AppendParcel(one, 7, 2, sizedAll([][]byte{[]byte("two"), []byte("more")}))},
		Note:        &Note{Inquiry: &state.Inquiry{First: 1, Last: 2, Disputed: true}},
	}
	encoded := full.Marshal()
	if p, err := ParsePacket(1, 2, encoded); err != nil || !bytes.Equal(p.Marshal(), encoded) {
		f.Fatalf("a full packet came back as %+v, %v", p, err)
	}
	for size := range len(encoded) + 1 {
		f.Add(encoded[:size])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzing.LimitMemory(t, 4<<20+2000*len(data))
		p, err := ParsePacket(1, 2, data)
		if err != nil {
			return
		}
		again, err := ParsePacket(1, 2, p.Marshal())
		if err != nil || !bytes.Equal(again.Marshal(), p.Marshal()) {
			t.Fatalf("%+v came back as %+v, %v", p, again, err)
		}
		if p.Parcels.Term != 0 {
			var b wire.Batch
			if err := b.Parse(append(wire.AppendBatchHeader(nil, 1, wire.Seal{}), p.Parcels.Data...)); err != nil {
				t.Fatalf("its parcels make no batch: %v", err)
			}
			var got []plainParcel
			for _, s := range b.Parcels {
				got = append(got, plainParcel{s.Boot, s.Number, b.Commands[s.First:s.End]})
			}
			if want := readPlainly(t, p.Parcels.Data); !reflect.DeepEqual(got, want) {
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
		b = wire.AppendSized(b, command)
	}
	return b
}

// FuzzBatch checks that a batch reads the same packed or plain, that each command lies in
// one parcel, and that whatever an observer may put in one is a command that no voter halts at.
func FuzzBatch(f *testing.F) {
	call := command.Command{ID: command.ID{1}, Body: command.Call{Method: "pay", Args: []byte{8, 1}}}
	parcels := wire.AppendParcel(nil, 6, 1, sizedAll([][]byte{call.Append(nil), {byte(command.KindPing)}}))
	whole := slices.Concat(wire.AppendBatchHeader(nil, 1, wire.Seal{Index: 3}), parcels, parcels)
	f.Add(parcels)
	f.Add(whole)
	f.Add(wire.Pack(nil, whole))
	var b, packed wire.Batch
	f.Fuzz(func(t *testing.T, data []byte) {
		if wire.ValidParcels(data, mayComeFromObserver) {
			if !wire.ValidParcels(wire.Stamp(data, command.AppendStamp(nil, "o1"), mostCarriedBytes), mayComeFromObserver) {
				t.Fatal("stamping spoiled the parcels")
			}
			if err := b.Parse(append(wire.AppendBatchHeader(nil, 1, wire.Seal{}), data...)); err != nil {
				t.Fatal(err)
			}
			for _, cmd := range b.Commands {
				var c command.Command
				if err := c.Parse(cmd); err != nil || c.Kind() != command.KindCall && c.Kind() != command.KindPing {
					t.Fatalf("an observer may send %+v: %v", c, err)
				}
			}
		}
		if b.Parse(data) != nil || len(data) == 0 {
			return
		}
		next := 0
		for _, s := range b.Parcels {
			if s.First != next {
				t.Fatalf("the parcels %v leave a gap", b.Parcels)
			}
			next = s.End
		}
		if next != len(b.Commands) {
			t.Fatalf("the parcels %v hold %d commands", b.Parcels, len(b.Commands))
		}
		if data[0] == whole[0] {
			if err := packed.Parse(wire.Pack(nil, data)); err != nil || !slices.EqualFunc(packed.Commands, b.Commands, bytes.Equal) {
				t.Fatalf("packed, it holds %q: %v", packed.Commands, err)
			}
		}
	})
}

func TestStampsCannotSwellWhatAChildSends(t *testing.T) {
	pings := func(n int) []byte { return sizedAll(slices.Repeat([][]byte{{byte(command.KindPing)}}, n)) }
	stamp := command.AppendStamp(nil, "an-observer-with-a-long-name")
	for name, parcels := range map[string][]byte{
		"one parcel":   wire.AppendParcel(nil, 2, 1, pings(100_000)),
		"many parcels": bytes.Repeat(wire.AppendParcel(nil, 2, 1, pings(1000)), 1000),
	} {
		if stamped := wire.Stamp(parcels, stamp, mostCarriedBytes); stamped != nil {
			t.Errorf("%s grew from %d bytes to %d", name, len(parcels), len(stamped))
		}
	}
}
