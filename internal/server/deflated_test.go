package server_test

import (
	"bytes"
	"compress/flate"
	"io"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server/servertest"
)

func TestAStreamThatAsksGetsItsDescriptionsCompressed(t *testing.T) {
	c := servertest.Start(t, true, "a")
	pong := func(deflate bool) *api.Answers {
		conn := dialFramed(t, c, "caller")
		conn.send(&api.Commands{DeflateDescriptions: deflate})
		conn.send(&api.Commands{Ping: 1})
		return conn.await(t, hasPong)
	}
	plain, packed := pong(false), pong(true)
	if len(plain.DeflatedDescriptions) > 0 || len(packed.Descriptions) > 0 {
		t.Fatalf("a stream got the form that it did not ask for: %v and %v", plain, packed)
	}
	inflated, err := io.ReadAll(flate.NewReader(bytes.NewReader(packed.DeflatedDescriptions[1])))
	if must(t, err); !bytes.Equal(inflated, plain.Descriptions[1]) {
		t.Errorf("got %s, want %s", inflated, plain.Descriptions[1])
	}
	if size := len(packed.DeflatedDescriptions[1]); size > len(inflated)/2 {
		t.Errorf("%d bytes became %d", len(inflated), size)
	}
}
