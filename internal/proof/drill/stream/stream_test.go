package stream

import (
	"iter"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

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
			r, err := Gather(t.Context(), listener, file, 1, func([]int) {})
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

func TestOnlyTheFirstOfManySharesRead(t *testing.T) {
	const shares, accounts = 3 * MostReaders, 200 * stretchLength
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	file := new(workload.File)
	var group errgroup.Group
	var read [shares]int
	join := func(share int) {
		group.Go(func() error {
			s, err := Join(t.Context(), listener.Addr().String(), file, share, shares)
			if err != nil {
				return err
			}
			s.Read = func(accounts iter.Seq[uint32], sink Sink) (err error) {
				for range accounts {
					if read[share]++; read[share]%stretchLength == 0 && err == nil {
						err = sink(history.Block{Answered: stretchLength})
					}
				}
				return err
			}
			return s.Close(true)
		})
	}
	// Each share starts only once it has been named as missing.
	r, err := Gather(t.Context(), listener, file, shares, func(missing []int) { join(missing[len(missing)/2]) })
	if err != nil {
		t.Fatal(err)
	}
	discard := func(history.Block) error { return nil }
	if _, err = r.Receive(t.Context(), time.Now(), discard); err == nil {
		err = r.Read(t.Context(), 0, accounts, 1, discard)
	}
	if r.Close(); err != nil {
		t.Fatal(err)
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	total := 0
	for _, n := range read {
		total += n
	}
	if total != accounts || slices.Max(read[MostReaders:]) > 0 {
		t.Errorf("the shares read %v of %d accounts", read, accounts)
	}
}
