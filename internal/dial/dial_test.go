package dial

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestShortAttemptsGetPastADeadFirstNameServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		answers := make(chan []string, 1)
		failures := make(chan error, 1)
		n := &names{latest: map[string]*query{}, lookUp: func(context.Context, string) ([]string, error) {
			time.Sleep(5 * time.Second)
			return <-answers, <-failures
		}}
		for _, step := range []struct {
			what   string
			answer []string
			err    error
			want   string
		}{
			{"the first attempt is too short", []string{"192.0.2.1"}, nil, ""},
			{"the next has that answer", []string{"192.0.2.2"}, nil, "192.0.2.1"},
			{"the name has moved", nil, &net.DNSError{IsTimeout: true}, "192.0.2.2"},
			{"all servers were dead", nil, &net.DNSError{IsNotFound: true}, "192.0.2.2"},
			{"the name is gone", nil, &net.DNSError{IsNotFound: true}, ""},
		} {
			answers <- step.answer
			failures <- step.err
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			if got, err := n.resolve(ctx, "r0.test"); strings.Join(got, " ") != step.want || (err == nil) != (got != nil) {
				t.Errorf("%s: got %v, %v", step.what, got, err)
			}
			cancel()
			time.Sleep(6 * time.Second)
		}

		answers <- []string{"192.0.2.3"}
		failures <- nil
		if began := time.Now(); n.learn(t.Context(), "r1.test") != nil || time.Since(began) != 5*time.Second {
			t.Error("a name's first look-up was not awaited")
		}
	})
}

func TestADeadAddressLeavesTimeForTheNext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connect := func(ctx context.Context, address string) (net.Conn, error) {
			switch address {
			case "silent":
				<-ctx.Done()
				return nil, ctx.Err()
			case "refusing":
				return nil, syscall.ECONNREFUSED
			}
			conn, _ := net.Pipe()
			return conn, nil
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		if _, err := firstOf(ctx, []string{"silent", "refusing", "alive"}, connect); err != nil || time.Since(began) != nextAfter {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		if _, err := firstOf(ctx, []string{"refusing", "silent"}, connect); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAnAddressThatAcceptsAndSaysNothingGoesLast(t *testing.T) {
	mute, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer mute.Close()
	_, port, _ := net.SplitHostPort(mute.Addr().String())
	sound, err := net.Listen("tcp", net.JoinHostPort("::1", port))
	if err != nil {
		t.Skip("no second address:", err)
	}
	defer sound.Close()
	go func() {
		for conn, err := sound.Accept(); err == nil; conn, err = sound.Accept() {
			io.WriteString(conn, "!")
			conn.Close()
		}
	}()
	defer func(real *names) { system = real }(system)
	system = &names{latest: map[string]*query{}, lookUp: func(context.Context, string) ([]string, error) {
		return []string{"127.0.0.1", "::1"}, nil
	}}
	for answered, tries := 0, 0; answered < 3; tries++ {
		if tries == 10 {
			t.Fatalf("%d of 10 connections were answered", answered)
		}
		conn, err := Watched(t.Context(), new(net.Dialer), net.JoinHostPort("r0.test", port))
		if err != nil {
			t.Fatal(err)
		}
		if conn.RemoteAddr().String() == sound.Addr().String() {
			n, _ := conn.Read(make([]byte, 1))
			answered += n
		} else {
			time.Sleep(nextAfter)
		}
		conn.Close()
	}
	if order := mutes.inOrder([]string{"127.0.0.1", "::1"}, port); order[0] != "::1" {
		t.Errorf("the address that answers is shunned too: %v", order)
	}
}
