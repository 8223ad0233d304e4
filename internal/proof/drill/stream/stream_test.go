package stream

import (
	"net"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

func TestOnlyACompleteHistoryOfTheSameWorkloadIsTaken(t *testing.T) {
	for _, complete := range []bool{true, false} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		file := &workload.File{Seed: 1}
		received, ended := "", make(chan error)
		go func() {
			r, err := Gather(t.Context(), listener, file, 1)
			if err == nil {
				defer r.Close()
				_, err = r.Receive(t.Context(), time.Now(), func(b history.Block) error {
					received += string(b.Bytes)
					return nil
				})
			}
			ended <- err
		}()
		addr := listener.Addr().String()
		if _, err := Join(t.Context(), addr, &workload.File{Seed: 2}, 0, 1); err == nil || !strings.Contains(err.Error(), "another workload") {
			t.Fatalf("joining with another seed: %v", err)
		}
		s, err := Join(t.Context(), addr, file, 0, 1)
		if err != nil {
			t.Fatal(err)
		}
		s.Send(history.Block{Bytes: []byte("one ")})
		s.Send(history.Block{Bytes: []byte("two")})
		s.Close(complete)
		if err := <-ended; (err == nil) != complete || received != "one two" {
			t.Errorf("complete %v: received %q, %v", complete, received, err)
		}
	}
}
