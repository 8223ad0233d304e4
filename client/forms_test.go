package client

import (
	"bytes"
	"compress/flate"
	"io"
	"strings"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/schema"
)

func TestALinkAsksForCompressedDescriptions(t *testing.T) {
	d := newDesk(t)
	d.link.ctx, d.link.wake, d.link.wantPulse = t.Context(), make(chan struct{}, 1), true
	d.link.signal()
	asked := false
	d.write(d.link, func(m *api.Commands) error {
		asked = m.DeflateDescriptions
		return io.EOF
	})
	if !asked {
		t.Error("its first message did not")
	}
}

func TestACompressedDescriptionIsTheSameAsThePlainOne(t *testing.T) {
	pack := func(encoded []byte) []byte {
		var packed bytes.Buffer
		w, _ := flate.NewWriter(&packed, flate.BestSpeed)
		w.Write(encoded)
		w.Close()
		return packed.Bytes()
	}
	d, encoded := newDesk(t), enter("h", "to", "from").Descriptions[1]
	hear := func(packed []byte) error {
		return d.hear(d.link, &api.Answers{DeflatedDescriptions: map[uint32][]byte{7: packed}})
	}
	want, err := plain.read(7, encoded)
	if err != nil {
		t.Fatal(err)
	}
	// Links to replicas of different releases are compared by these pointers.
	if err := hear(pack(encoded)); err != nil || d.link.descriptions.get(7) != want || d.descriptions.get(7) != want {
		t.Errorf("the client and its link hold other descriptions: %v", err)
	}
	for complaint, packed := range map[string][]byte{
		"unexpected EOF": pack(encoded)[:20],
		"the limit is":   pack(make([]byte, 2*schema.MaxDescriptionSize)),
	} {
		if err := hear(packed); err == nil || !strings.Contains(err.Error(), complaint) {
			t.Errorf("got %v, want %q", err, complaint)
		}
	}
}

// forgetParsed keeps a fuzzer from filling the memory.
func forgetParsed() {
	for _, f := range []*form{plain, deflated} {
		f.mu.Lock()
		clear(f.parsed)
		f.mu.Unlock()
	}
}
