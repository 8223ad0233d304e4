package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/proof/audit/history"
)

// files is the limit on open files of a voter that is besieged.
const files = 1024

// siege crowds a voter's ports with more connections than it may have files, in a sweep: those of strangers at each port,
// and then those of a caller with credentials of its own. It must hang up on every stranger.
func (a *audit) siege() {
	victim := a.lineup()[1]
	restart := func(prefix ...string) {
		a.kill(victim)
		a.replicas[victim].Prefix = prefix
		a.start(victim)
		a.mustRecover("a change of the limit on open files")
	}
	restart("prlimit", fmt.Sprint("--nofile=", files))
	defer restart()
	wait := a.rewrite()
	for _, address := range []string{a.Address(victim), a.Peer(victim)} {
		var strangers sync.WaitGroup
		var kept atomic.Int64
		a.mustWithstand("strangers at "+address, victim, func(n int) {
			if conn, err := net.DialTimeout("tcp", address, patience/9); err == nil { // being turned away is right too
				_, _ = conn.Write([]byte{22, 3, 1, 2, 0}[:n%2*5]) // half begin a handshake
				strangers.Go(func() {
					if !hangsUp(conn, patience/3) {
						kept.Add(1)
					}
				})
			}
		})
		if strangers.Wait(); kept.Load() > 0 {
			a.fail("limits", "%s keeps %d strangers for over %v", address, kept.Load(), patience/3)
		}
	}
	var squatters []net.Conn
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: patience / 9}, Config: a.outsider()}
	a.mustWithstand("a squatter", victim, func(int) {
		if conn, err := dialer.Dial("tcp", a.Address(victim)); err == nil {
			_, _ = fmt.Fprint(conn, "GET /livez HTTP/1.1\r\nHost: a\r\n\r\n")
			squatters = append(squatters, conn)
		}
	})
	for _, conn := range squatters {
		conn.Close()
	}
	a.mustSucceed(wait)
}

// mustWithstand requires a crowded voter to let a new caller in, to write a snapshot, and to keep a caller that it had.
func (a *audit) mustWithstand(crowd string, victim int, connect func(n int)) {
	caller := filepath.Join(a.home, "caller")
	config := tlsConfig(caller, caller)
	regular := must(stub(a.Address(victim), config).Stream(context.Background()))
	a.did("siege", victim)
	for n := range 2 * files {
		connect(n)
	}
	c := a.loose() // on a connection of its own, and sooner than any stranger's time is up
	if got := a.record(c, func() history.Attempt { return a.viaHTTP(webClient(config), victim, c) }); got.Code == codeBroken {
		a.fail("limits", "a caller is kept out by %s: %+v", crowd, got)
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience/2)
	defer cancel()
	if err := a.operator.Backup(ctx, roster[victim], io.Discard); err != nil {
		a.fail("limits", "a backup is spoiled by %s: %v", crowd, err)
	}
	if err := errors.Join(regular.Send(&api.Commands{WantPulse: true}), errorOf(regular.Recv()), regular.CloseSend()); err != nil {
		a.fail("limits", "a caller had to make way for %s: %v", crowd, err)
	}
}

// outsider returns the credentials of a new caller.
func (a *audit) outsider() *tls.Config {
	name := fmt.Sprint("outsider", a.tokens.Add(1))
	folder := filepath.Join(*dir, name)
	must(a.Run("credentials", name, "--dir", a.home, "-o", folder))
	return tlsConfig(folder, folder)
}

// hangsUp reports whether the other end closes a connection in time.
func hangsUp(conn net.Conn, limit time.Duration) bool {
	defer conn.Close()
	check(conn.SetReadDeadline(time.Now().Add(limit)))
	_, err := io.Copy(io.Discard, conn)
	return !errors.Is(err, os.ErrDeadlineExceeded)
}

// hoard has a caller with credentials of its own ask the leader for gigabytes of replies that it never reads, and leave requests half sent.
// The replica must stay near its budget, keep the connections of others, and be rid of the hoard without the hoarder's help.
func (a *audit) hoard() {
	const budget = 512 << 20 // the largest that a replica may have
	_, leave := a.invite()
	defer leave()
	victim, caller, config := a.lineup()[0], filepath.Join(a.home, "caller"), a.outsider()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	regular := must(stub(a.Address(victim), tlsConfig(caller, caller)).Stream(ctx))
	asks := &api.Commands{}
	for range 100 {
		asks.Commands = append(asks.Commands, &api.Command{Method: "read", Json: `{"account":"a0","to":"bulk"}`})
	}
	a.did("hoard", victim)
	held, most := func() float64 { return a.metric(victim, "rulebook_client_bytes") }, 0.0
	var halves []net.Conn
	for range 120 {
		if stream, err := stub(a.Address(victim), config).Stream(ctx); err == nil { // it may be shut out
			_ = stream.Send(asks)
		}
		if conn, err := tls.Dial("tcp", a.Address(victim), config); err == nil {
			_, _ = fmt.Fprintf(conn, "POST /v1/call/read HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000\r\n\r\n%900000s", "")
			halves = append(halves, conn)
		}
		most = max(most, held())
	}
	if !eventually(patience, func() bool { now := held(); most = max(most, now); return now < 8<<20 }) {
		a.fail("limits", "%s still holds %.0f bytes for a caller that does not read", roster[victim], held())
	}
	a.say("  it held up to %.0f MiB, and has evicted %.0f", most/(1<<20), a.metric(victim, "rulebook_evictions_total"))
	if most > 1.25*budget {
		a.fail("limits", "%s held %.0f bytes", roster[victim], most)
	}
	for _, conn := range halves {
		if !hangsUp(conn, patience/3) {
			a.fail("limits", "%s waits for ever for half a request", roster[victim])
			break
		}
	}
	if err := errors.Join(regular.Send(&api.Commands{WantPulse: true}), errorOf(regular.Recv())); err != nil {
		a.fail("limits", "a caller had to make way for the hoarder: %v", err)
	}
}

// bulk asks through Go clients for far more large replies than a stream may hold, some of them to writes, while the leader is cut off.
// Every command must be answered, once, with the bytes that are its own.
func (a *audit) bulk() {
	g, leave := a.invite()
	defer leave()
	leader := a.lineup()[0]
	a.did("bulk")
	var calls sync.WaitGroup
	for n := range 2000 {
		method, through := "read", g.clients[n%len(g.clients)]
		if n%51 == 0 { // few, since their receipts are kept to the end
			method = "topup"
		}
		c := a.command(method, history.Args{Account: "a4", To: "bulk", Amount: 1})
		c.Guest = true
		calls.Go(func() {
			got := a.record(c, func() history.Attempt {
				answer, err := through.Do(context.Background(), forClient(c, a.deadline))
				var reply struct{ Bulk []byte }
				mark := append(binary.BigEndian.AppendUint64(nil, c.Args.Token), make([]byte, 992)...)
				if err == nil && (answer.Decode(&reply) != nil || !bytes.Equal(reply.Bulk, bytes.Repeat(mark, 100))) {
					a.fail("limits", "token %d got %d bytes that are not its own", c.Args.Token, len(reply.Bulk))
				}
				return fromClient(answer, err)
			})
			if got.Answer == nil {
				a.fail("client", "token %d, with a large reply, failed while a majority served: %+v", c.Args.Token, got)
			}
		})
	}
	a.linger(300 * time.Millisecond)
	heal := a.isolate("both", leader)
	a.linger(2 * time.Second)
	heal()
	calls.Wait()
}
