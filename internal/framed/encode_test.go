package framed

import (
	"io"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/rulebook/api"
)

// withEachField returns a message for each field that the type has now or is ever given, in which only that is set.
func withEachField[M proto.Message](empty M) (list []M) {
	long := strings.Repeat("x", 20_000)
	values := map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(-1), protoreflect.Uint32Kind: uint32(1 << 31),
		protoreflect.Uint64Kind: uint64(1 << 63), protoreflect.Sfixed64Kind: int64(-2), protoreflect.StringKind: long, protoreflect.BytesKind: []byte(long),
	}
	fields := empty.ProtoReflect().Descriptor().Fields()
	for i := range fields.Len() {
		m, field := empty.ProtoReflect().New(), fields.Get(i)
		if field.Kind() == protoreflect.MessageKind {
			m.Mutable(field)
		} else {
			m.Set(field, protoreflect.ValueOf(values[field.Kind()]))
		}
		list = append(list, m.Interface().(M))
	}
	return list
}

func TestProtobufReadsEveryFieldThatIsSent(t *testing.T) {
	for _, want := range []proto.Message{
		&api.Commands{Commands: append(withEachField(new(api.Command)), usualCommand, new(api.Command)), History: "first", Ping: 3},
		&api.Answers{Answers: append(withEachField(new(api.Answer)), usualAnswer, new(api.Answer)), History: "first", Limit: 3},
	} {
		got := want.ProtoReflect().New().Interface()
		b, err := appendMessage(nil, want)
		if err != nil || proto.Unmarshal(b, got) != nil || !proto.Equal(got, want) || len(b) != proto.Size(want) {
			t.Errorf("a %T came out otherwise, with the error %v", want, err)
		}
	}
}

// BenchmarkEncode takes messages of four commands, and of four answers.
func BenchmarkEncode(b *testing.B) {
	for name, m := range map[string]proto.Message{
		"commands": &api.Commands{Commands: slices.Repeat([]*api.Command{usualCommand}, 4), History: "first"},
		"answers":  &api.Answers{Answers: slices.Repeat([]*api.Answer{usualAnswer}, 4), Time: 1, History: "first"},
	} {
		b.Run(name, func(b *testing.B) {
			for w := NewWriter(io.Discard); b.Loop(); {
				w.Send(m)
			}
		})
		b.Run(name+"/protobuf", func(b *testing.B) {
			for room := make([]byte, 0, keptBytes); b.Loop(); {
				proto.MarshalOptions{}.MarshalAppend(room, m)
			}
		})
	}
}

// FuzzEncode holds the encoders to Protobuf's reading of what they write.
func FuzzEncode(f *testing.F) {
	for _, m := range []proto.Message{&api.Commands{Commands: []*api.Command{usualCommand}}, &api.Answers{Answers: []*api.Answer{usualAnswer}}} {
		b, _ := proto.Marshal(m)
		f.Add(b)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		for _, want := range []proto.Message{new(api.Commands), new(api.Answers)} {
			if (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encoded, want) != nil {
				continue
			}
			got := want.ProtoReflect().New().Interface()
			if b, err := appendMessage(nil, want); err != nil || proto.Unmarshal(b, got) != nil || !proto.Equal(got, want) {
				t.Errorf("%v came out as %v, with the error %v", want, got, err)
			}
		}
	})
}
