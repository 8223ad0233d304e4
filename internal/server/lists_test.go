package server

import (
	"testing"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/rulebook/api"
)

func TestARequestWithALongListIsNotDecoded(t *testing.T) {
	wire, _ := proto.Marshal(&api.FeedRequest{Methods: make([]string, mostFields+1)})
	if err := (frugal{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(wire)}, new(api.FeedRequest)); err == nil {
		t.Error("it was decoded")
	}
}

// The codec counts only a request's own fields, so no list may lie deeper, or be packed into one.
func TestEveryListInARequestIsCounted(t *testing.T) {
	var check func(m protoreflect.MessageDescriptor, nested bool)
	check = func(m protoreflect.MessageDescriptor, nested bool) {
		for i := range m.Fields().Len() {
			field := m.Fields().Get(i)
			if field.IsPacked() || nested && field.Cardinality() == protoreflect.Repeated {
				t.Errorf("nothing bounds %s", field.FullName())
			}
			if field.Message() != nil {
				check(field.Message(), true)
			}
		}
	}
	methods := api.File_rulebook_proto.Services().Get(0).Methods()
	for i := range methods.Len() {
		check(methods.Get(i).Input(), false)
	}
}
