package command

import (
	"bytes"
	"testing"
	"time"
)

func FuzzAGlanceFindsWhatParseDoes(f *testing.F) {
	call := Call{Method: "charge", Args: []byte("\x0a\x03key")}
	for _, c := range []Command{
		{Body: call},
		{By: "shop", Body: call},
		{ID: ID{1}, Deadline: 5e9, By: "shop", Body: call},
		{ID: ID{1}, Life: int64(time.Hour), Grace: true, By: "shop", Body: call},
		{ID: ID{1}, Sequence: 300, Body: call},
		{By: "voter", Body: Wake{[]byte("key")}},
	} {
		encoded := c.Append(nil)
		if err := new(Envelope).Parse(encoded); err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
		f.Add(append(AppendStamp(nil, "observer"), encoded...))
		f.Add(encoded[:len(encoded)/2])
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var e Envelope
		kind, method, args := Glance(encoded)
		if e.Parse(encoded) == nil && e.Kind.Drafted() && (kind != e.Kind || !bytes.Equal(method, e.Method) || !bytes.Equal(args, e.Args)) {
			t.Errorf("a glance found %v, %q and %x in %+v", kind, method, args, e)
		}
	})
}
