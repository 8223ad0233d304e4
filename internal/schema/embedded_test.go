package schema

import (
	"strings"
	"testing"
)

func TestFieldsOfAnEmbeddedStructAreNeverDropped(t *testing.T) {
	type where struct{ Zone string }
	type hidden struct{ zone string }
	args := descriptionOf[where](t).Record
	for _, test := range []struct {
		value any
		want  string
	}{
		{struct{ where }{where{"world"}}, "world"},
		{struct{ *where }{&where{"world"}}, "whose fields would be lost"},
		{struct {
			where `json:"place"`
		}{where{"world"}}, "whose fields would be lost"},
		{struct {
			*hidden
			Zone string
		}{&hidden{"home"}, "world"}, "world"},
	} {
		wire, err := args.Marshal(nil, test.value)
		if err != nil {
			wire = []byte(err.Error())
		}
		if !strings.Contains(string(wire), test.want) {
			t.Errorf("%T gave %q, want %q", test.value, wire, test.want)
		}
	}
}

func TestAReplyIsNotDroppedBehindAnEmbeddedPointer(t *testing.T) {
	type Where struct{ Zone string }
	reply := descriptionOf[Where](t).Record
	wire, err := reply.Marshal(nil, Where{"world"})
	if err != nil {
		t.Fatal(err)
	}
	var into struct{ *Where }
	if err := reply.Unmarshal(wire, &into); err == nil || !strings.Contains(err.Error(), "whose fields would be lost") {
		t.Errorf("it decoded %+v, with the error %v", into, err)
	}
}
