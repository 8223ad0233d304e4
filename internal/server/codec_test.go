package server

import (
	"bytes"
	"testing"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
)

func TestAReplyTakesLittleMoreThanItsSize(t *testing.T) {
	data, err := frugal{encoding.GetCodecV2("proto")}.Marshal(&api.Answer{Reply: make([]byte, 40_000)})
	if err != nil || cap(data[0].ReadOnlyData()) > 50_000 {
		t.Errorf("it takes %d bytes, and %v", cap(data[0].ReadOnlyData()), err)
	}
}

// FuzzCodec repeats a piece of a message, and checks that the codec reads what
// Protobuf does, but never more than one command too many.
func FuzzCodec(f *testing.F) {
	empty, pulse := []byte{commandsField<<3 | 2, 0}, []byte{2 << 3, 1}
	f.Add(empty, uint16(api.MaxMessageCommands), pulse)
	f.Add(empty, uint16(60_000), pulse)
	f.Add(pulse, uint16(10_000), empty)
	f.Add([]byte{commandsField << 3, 0}, uint16(10_000), empty) // of another type, so no command
	f.Fuzz(func(t *testing.T, piece []byte, times uint16, tail []byte) {
		message := append(bytes.Repeat(piece, min(int(times), 1<<17/(1+len(piece)))), tail...)
		var got, want api.Commands
		err := frugal{encoding.GetCodecV2("proto")}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(message)}, &got)
		if len(got.Commands) > api.MaxMessageCommands+1 {
			t.Fatalf("it read %d commands", len(got.Commands))
		}
		if len(got.Commands) > api.MaxMessageCommands {
			return // which the stream refuses
		}
		if wantErr := proto.Unmarshal(message, &want); (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(&got, &want) {
			t.Fatalf("it read %d commands and %v, and Protobuf %d and %v", len(got.Commands), err, len(want.Commands), wantErr)
		}
	})
}
