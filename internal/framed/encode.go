package framed

import (
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
)

// Protobuf's encoder goes over each command and answer twice, by tables. These do the usual ones in about a third of the time.

// appendMessage leaves to Protobuf all but the list of commands or answers.
func appendMessage(b []byte, message proto.Message) ([]byte, error) {
	switch m := message.(type) {
	case *api.Commands:
		return appendWithList(b, m, &m.Commands, appendCommand)
	case *api.Answers:
		return appendWithList(b, m, &m.Answers, appendAnswer)
	}
	return proto.MarshalOptions{}.MarshalAppend(b, message)
}

// likelySize is seldom less than a message's, and takes no time to find.
func likelySize(message proto.Message) int {
	const otherFields = 96
	size := otherFields
	switch m := message.(type) {
	case *api.Commands:
		for _, c := range m.Commands {
			size += otherFields + len(c.Arguments) + len(c.Json)
		}
	case *api.Answers:
		for _, a := range m.Answers {
			size += otherFields + len(a.Reply) + len(a.Json)
		}
	}
	return size
}

// appendWithList takes a message and its field 1.
func appendWithList[M any](b []byte, m proto.Message, list *[]*M, appendOne func([]byte, *M) ([]byte, error)) (_ []byte, err error) {
	items := *list
	for _, item := range items {
		b = append(b, byte(1<<3|sized), 0)
		start := len(b)
		if b, err = appendOne(b, item); err != nil {
			return nil, err
		}
		var room [binary.MaxVarintLen64]byte
		b = slices.Replace(b, start-1, start, binary.AppendUvarint(room[:0], uint64(len(b)-start))...)
	}
	*list = nil
	b, err = proto.MarshalOptions{}.MarshalAppend(b, m)
	*list = items
	return b, err
}

func appendCommand(b []byte, c *api.Command) ([]byte, error) {
	if c.Json != "" || c.Caller != "" || c.IntegersAsStrings {
		return proto.MarshalOptions{}.MarshalAppend(b, c)
	}
	b = appendVarint(b, 1, c.Tag)
	b = appendSized(b, 2, c.Method)
	b = appendSized(b, 3, c.Arguments)
	b = appendSized(b, 5, c.Id)
	b = appendFixed(b, 6, c.Deadline)
	b = appendVarint(b, 7, uint64(c.LifetimeSeconds))
	b = appendVarint(b, 8, c.Sequence)
	b = appendVarint(b, 11, protowire.EncodeBool(c.FixedDeadline))
	return appendFixed(b, 12, c.FirstSent), nil
}

func appendAnswer(b []byte, a *api.Answer) ([]byte, error) {
	if a.Json != "" || a.Refusal != nil || a.History != "" {
		return proto.MarshalOptions{}.MarshalAppend(b, a)
	}
	b = appendVarint(b, 1, a.Tag)
	b = appendVarint(b, 2, a.Index)
	b = appendVarint(b, 3, uint64(a.Version))
	b = appendFixed(b, 4, a.Time)
	b = appendVarint(b, 5, uint64(a.Outcome))
	b = appendSized(b, 6, a.Reason)
	b = appendSized(b, 7, a.Reply)
	return appendFixed(b, 10, a.KeptUntil), nil
}

func appendVarint(b []byte, field, value uint64) []byte {
	if value == 0 {
		return b
	}
	return binary.AppendUvarint(append(b, byte(field<<3|varint)), value)
}

func appendFixed(b []byte, field uint64, value int64) []byte {
	if value == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint64(append(b, byte(field<<3|fixed)), uint64(value))
}

func appendSized[T string | []byte](b []byte, field uint64, value T) []byte {
	if len(value) == 0 {
		return b
	}
	return append(binary.AppendUvarint(append(b, byte(field<<3|sized)), uint64(len(value))), value...)
}
