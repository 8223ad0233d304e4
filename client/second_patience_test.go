package client

import (
	"io"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"example.com/rulebook/api/protocol"
)

func TestASilentSecondConnectionGetsTimeForItsUpload(t *testing.T) {
	rpc, err := grpc.NewClient("passthrough:///closed", grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		t.Fatal(err)
	}
	rpc.Close() // so that probes go nowhere
	closedAfter := func(bytes int) time.Duration {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		l, socket := &link{ctx: t.Context(), wake: make(chan struct{}, 1), requests: 1}, &watched{Conn: near}
		l.second.rpc = rpc
		l.second.socket.Store(socket)
		socket.Write(make([]byte, bytes))
		began, silence := time.Now(), time.Duration(0)
		for ; near.SetDeadline(time.Time{}) == nil; silence += silentAfter {
			l.heardAt = began.Add(silence) // on the stream
			l.checkSecond(l.heardAt)
		}
		return silence
	}
	if took := closedAfter(100); took > 10*time.Second {
		t.Errorf("after a small request, it is closed in %v", took)
	}
	const slowLink = 5000 // bytes a second
	if took := closedAfter(protocol.ChunkSize); took < protocol.ChunkSize*time.Second/slowLink || took > time.Minute {
		t.Errorf("in an upload, it is closed in %v", took)
	}
}
