package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/attest"
	"example.com/rulebook/internal/replica/consensus"
)

// Packet is what one replica sends to another. Any part may be missing.
type Packet struct {
	consensus.Packet
	Attestation attest.Attestation
	Parcel      Parcel
	Note        *Note
}

// Parcel carries commands to the leader of one term.
type Parcel struct {
	Term uint64
	Data []byte // one parcel or several, as they will stand in a batch
}

// Note is a rare message, with one field set. It travels as JSON, so that
// binaries of different ages can add to it.
type Note struct {
	Report    *Report        `json:"report,omitempty"`
	Inquiry   *Inquiry       `json:"inquiry,omitempty"`
	Testimony []machine.Step `json:"testimony,omitempty"`
}

// packetFormat starts every packet.
const packetFormat = 1

var errBadPacket = errors.New("malformed packet")

// Marshal encodes the packet, but for its addresses, which the connection knows.
func (p *Packet) Marshal() []byte {
	var note []byte
	if p.Note != nil {
		note, _ = json.Marshal(p.Note) // plain data cannot fail
	}
	b := make([]byte, 0, 96+len(p.Parcel.Data)+len(note)+proto.Size(p.Raft))
	b = append(b, packetFormat, byte(p.Standing))
	b = binary.LittleEndian.AppendUint64(b, p.FromBoot)
	b = binary.LittleEndian.AppendUint64(b, p.ToBoot)
	b = binary.AppendUvarint(b, p.Base)
	if b = binary.AppendUvarint(b, p.Attestation.Index); p.Attestation.Index != 0 {
		b = append(binary.AppendUvarint(b, p.Attestation.Term), p.Attestation.Hash[:]...)
	}
	b = appendSized(binary.AppendUvarint(b, p.Parcel.Term), p.Parcel.Data)
	b = appendSized(b, note)
	if p.Raft != nil {
		b, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(b, p.Raft) // it has no required fields
	}
	return b
}

// ParsePacket decodes what one voter sent to another. The packet shares memory with b.
func ParsePacket(from, to int, b []byte) (Packet, error) {
	r := reader{rest: b}
	p := Packet{Packet: consensus.Packet{From: from, To: to}}
	if r.byte() != packetFormat {
		return p, errors.New("a packet in a format that this binary does not know")
	}
	p.Standing, p.FromBoot, p.ToBoot, p.Base = consensus.Standing(r.byte()), r.fixed(), r.fixed(), r.number()
	if p.Attestation.Index = r.number(); p.Attestation.Index != 0 {
		p.Attestation.Term = r.number()
		copy(p.Attestation.Hash[:], r.take(16))
	}
	p.Parcel = Parcel{r.number(), r.sized()}
	note := r.sized()
	if r.failed || p.Standing > consensus.Proven || p.Parcel.Term != 0 && !validParcels(p.Parcel.Data, anyCommand) {
		return p, errBadPacket
	}
	if len(note) > 0 && json.Unmarshal(note, &p.Note) != nil {
		return p, errBadPacket
	}
	if len(r.rest) > 0 {
		p.Raft = new(raftpb.Message)
		if proto.Unmarshal(r.rest, p.Raft) != nil || p.Raft.GetFrom() != uint64(from) {
			return p, errBadPacket
		}
	}
	return p, nil
}

// aside encodes a note for a message of the tree.
func (n *Note) aside() json.RawMessage {
	text, _ := json.Marshal(n) // plain data cannot fail
	return text
}

// parseAside takes what it cannot read for an empty note.
func parseAside(text json.RawMessage) (n Note) {
	if text != nil && json.Unmarshal(text, &n) != nil {
		return Note{}
	}
	return n
}
