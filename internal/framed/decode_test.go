package framed

import (
	"bytes"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
)

var (
	usualCommand = &api.Command{Tag: 900, Method: "charge", Arguments: make([]byte, 26), Id: make([]byte, 16), Deadline: 1 << 60, LifetimeSeconds: 300, FixedDeadline: true}
	usualAnswer  = &api.Answer{Tag: 900, Index: 1 << 30, Version: 2, Time: 1 << 60, Outcome: 2, Reason: "no", Reply: make([]byte, 12), KeptUntil: 1 << 61}
)

func encoded(m proto.Message) []byte {
	b, _ := proto.Marshal(m)
	return b
}

// FuzzDecode holds both decoders to Protobuf's own.
func FuzzDecode(f *testing.F) {
	for _, seed := range [][]byte{
		encoded(&api.Commands{Commands: []*api.Command{usualCommand, {}, {Json: "{}", Sequence: 3}}, WantPulse: true}),
		encoded(&api.Answers{
			Answers: []*api.Answer{usualAnswer, {Tag: 1, Refusal: &api.Refusal{Code: "no"}}, {Json: "{}"}}, Time: 1, Limit: 2, GapMicroseconds: 3,
			Descriptions: map[uint32][]byte{1: {2}}, Pulse: &api.Pulse{Index: 4}, History: "first", Elsewhere: []string{"a1", "a2"},
		}),
	} {
		f.Add(seed)
		f.Add(seed[:len(seed)/2])
		f.Add(bytes.ReplaceAll(bytes.ReplaceAll(seed, []byte("ch"), []byte("\xff\xff")), []byte("no"), []byte("\xff\xff")))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		check := func(want proto.Message, decode func(use func(proto.Message)) error) {
			var got proto.Message
			wantErr, err := proto.Unmarshal(b, want), decode(func(m proto.Message) { got = proto.Clone(m) })
			if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
				t.Errorf("got %v and %v, want %v and %v", got, err, want, wantErr)
			}
		}
		check(new(api.Commands), func(use func(proto.Message)) error {
			return DecodeCommands(b, math.MaxInt, func(m *api.Commands) { use(m) })
		})
		check(new(api.Answers), func(use func(proto.Message)) error {
			return DecodeAnswers(b, func(m *api.Answers) error { use(m); return nil })
		})
	})
}

// BenchmarkDecode takes messages of four commands, and of four answers.
func BenchmarkDecode(b *testing.B) {
	commands := encoded(&api.Commands{Commands: slices.Repeat([]*api.Command{usualCommand}, 4)})
	answers := encoded(&api.Answers{Answers: slices.Repeat([]*api.Answer{usualAnswer}, 4), Time: 1, History: "first"})
	for name, decode := range map[string]func() error{
		"commands":          func() error { return DecodeCommands(commands, 4, func(*api.Commands) {}) },
		"commands/protobuf": func() error { return proto.Unmarshal(commands, new(api.Commands)) },
		"answers":           func() error { return DecodeAnswers(answers, func(*api.Answers) error { return nil }) },
		"answers/protobuf":  func() error { return proto.Unmarshal(answers, new(api.Answers)) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				decode()
			}
		})
	}
}
