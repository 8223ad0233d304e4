package story

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/model"
)

type heldKey struct{}

// held are the connections that a script keeps open, by name.
type held map[string][]*tls.Conn

// hold NAME CREDENTIALS ADDRESSES... opens a connection to each replica, and leaves it idle after one request.
func hold(ts *testscript.TestScript, _ bool, args []string) {
	config, err := client.Load(ts.MkAbs(args[1]))
	ts.Check(err)
	all := ts.Value(heldKey{}).(held)
	for _, address := range args[2:] {
		conn, err := tls.Dial("tcp", address, config.Credentials.ClientTLS(""))
		ts.Check(err)
		ts.Defer(func() { conn.Close() })
		_, err = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n")
		ts.Check(err)
		_, err = conn.Read(make([]byte, 1))
		ts.Check(err)
		all[args[0]] = append(all[args[0]], conn)
	}
}

// hung-up NAME waits until the replicas have closed the connections of a hold.
func hungUp(ts *testscript.TestScript, _ bool, args []string) {
	for _, conn := range ts.Value(heldKey{}).(held)[args[0]] {
		conn.SetDeadline(time.Now().Add(Patience / 2)) // after Patience, an idle one is closed anyway
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			ts.Fatalf("%v kept the connection", conn.RemoteAddr())
		}
	}
}

// revoke-busy NAME CREDENTIALS ADDRESSES... revokes a caller while it tops up an account, by 1 each time, as fast as
// each of the replicas answers. No call may run after the revocation's index, and each must end by saying why.
func revokeBusy(ts *testscript.TestScript, _ bool, args []string) {
	const callersEach = 256
	ctx, account := context.Background(), args[0]
	operator := connect(ts, ts.Getenv("RULEBOOK_CREDENTIALS"))
	_, err := operator.Call(ctx, "open", model.OpenArgs{Account: account}, nil)
	ts.Check(err)

	var callers sync.WaitGroup
	var answered, unknown atomic.Int64
	var revokedAt atomic.Uint64
	type ending struct {
		last uint64 // the index of its last answer
		err  error
	}
	endings := make([]ending, callersEach*len(args[2:]))
	for i, address := range args[2:] {
		config, err := client.Load(ts.MkAbs(args[1]))
		ts.Check(err)
		config.Replicas, config.Timeout = client.Addresses(address).Replicas, Patience
		c, err := client.New(config)
		ts.Check(err)
		ts.Defer(c.Close)
		for j := range callersEach {
			callers.Go(func() {
				e := &endings[i*callersEach+j]
				for at := uint64(0); e.err == nil && (at == 0 || e.last < at); at = revokedAt.Load() {
					var a client.Answer
					if a, e.err = c.Call(ctx, "topup", model.TopupArgs{Account: account, Amount: 1}, nil); e.err == nil {
						answered.Add(1)
						e.last = a.Index
					} else if client.Unknown(e.err) {
						unknown.Add(1)
					}
				}
			})
		}
	}
	Eventually(ts, "true", func() string { return fmt.Sprint(answered.Load() > int64(4*len(endings))) })
	ts.Check(ts.Exec("rulebook", "revoke", args[0], "--json", "--timeout", Patience.String()))
	var revoked struct{ Index uint64 }
	ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &revoked))
	revokedAt.Store(revoked.Index)
	callers.Wait()

	for _, e := range endings {
		if refusal, ok := errors.AsType[*client.Error](e.err); !ok || refusal.Code != protocol.Revoked || e.last >= revoked.Index {
			ts.Fatalf("a caller that was revoked at index %d got an answer at %d, and ended with %v", revoked.Index, e.last, e.err)
		}
	}
	var reply model.BalanceReply
	_, err = operator.Call(ctx, "balance", model.BalanceArgs{Account: account}, &reply)
	ts.Check(err)
	ts.Logf("%d top-ups were answered, %d are unknown, and the account holds %d", answered.Load(), unknown.Load(), reply.Balance)
	if extra := reply.Balance - answered.Load(); extra < 0 || extra > unknown.Load() {
		ts.Fatalf("that does not add up")
	}
}
