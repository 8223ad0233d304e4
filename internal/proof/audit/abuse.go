package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/audit/mesh"
)

// overload sends a burst, with commands that burn all their fuel, to slow disks, and kills the leader in it.
func (a *audit) overload() {
	leader := a.lineup()[0]
	defer a.flip("slow_disk", voters...)()
	a.did("overload")
	var burst sync.WaitGroup
	for i := range 30_000 {
		c, own := a.draw(a.random), rand.New(rand.NewPCG(a.random.Uint64(), 3))
		if i%2 == 0 && !c.Loose {
			c.Method = "spin"
		}
		burst.Go(func() { a.send(c, own) })
	}
	a.linger(2 * time.Second)
	a.kill(leader)
	a.start(leader)
	burst.Wait()
}

// strangers come with wrong credentials or none. The final reads show that they changed nothing.
func (a *audit) strangers() {
	caller, foreign := filepath.Join(a.home, "caller"), filepath.Join(*dir, "foreign")
	check(os.RemoveAll(foreign))
	must(a.Make(foreign, mesh.Size, "init", "--rules", filepath.Join(*dir, "rules.wasm")))
	for who, folder := range map[string]string{"nobody": "", "another cluster's operator": foreign + "/operator",
		"a voter": a.replicas[1].Dir, "an observer": a.replicas[mesh.Size].Dir} {
		c := a.loose()
		a.record(c, func() history.Attempt {
			got := a.viaHTTP(webClient(tlsConfig(caller, folder)), 0, c)
			if got.Unknown = false; got.Answer != nil {
				a.fail("access", "%s may call methods", who)
			}
			return got
		})
	}

	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	hash, s := a.active().Module, a.stubs[a.random.IntN(mesh.Members)]
	for what, err := range map[string]error{
		"stage":       errorOf(s.Stage(ctx, &api.Chunk{Module: hash, Size: uint32(len(a.template))})),
		"activate":    errorOf(s.Activate(ctx, &api.Activation{Module: hash, Replaces: a.active().Number})),
		"roll back":   errorOf(s.Rollback(ctx, &api.RollbackRequest{Replaces: a.active().Number})),
		"steer":       errorOf(s.Steer(ctx, &api.SteerRequest{Action: api.Action_ACTION_PAUSE})),
		"download":    errorOf(s.Download(ctx, &api.DownloadRequest{Version: 1})),
		"cue":         errorOf(s.Cue(ctx, &api.CueRequest{})),
		"post a plan": errorOf(s.PostPlan(ctx, &api.Plan{})),
		"vouch":       errorOf(s.Vouch(ctx, &api.VouchRequest{})),
		"resolve":     errorOf(s.Resolve(ctx, &api.ResolveRequest{})),
		"back up":     a.clients[0].Backup(ctx, "a1", io.Discard),
	} {
		if err == nil || refusal(err).Code != "forbidden" && !strings.Contains(err.Error(), "operator") {
			a.fail("access", "a caller tried to %s, and got %v", what, err)
		}
	}

	noise := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{byte(a.random.Uint64())}).Read(noise)
	for _, i := range members {
		for _, address := range []string{a.Address(i), a.Peer(i)} {
			for _, folder := range []string{"", caller, a.replicas[(i+1)%mesh.Size].Dir, a.replicas[mesh.Members-1].Dir} {
				babble(address, caller, folder, noise)
			}
		}
	}
	a.did("strangers")
}

func errorOf[T any](_ T, err error) error { return err }

// babble sends noise to a port, inside TLS if it has a certificate to show.
func babble(address, trust, show string, noise []byte) {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return // the recovery check finds a dead replica
	}
	defer conn.Close()
	check(conn.SetDeadline(time.Now().Add(time.Second)))
	if show != "" {
		config := tlsConfig(trust, show)
		config.ServerName = "127.0.0.1"
		conn = tls.Client(conn, config)
	}
	_, _ = conn.Write(noise) // being hung up on is right
}

// misuse sends requests that the API documents as errors. The replay shows that they changed nothing.
func (a *audit) misuse() {
	expect := func(code string, send func(replica int) history.Attempt) {
		var got history.Attempt
		eventually(patience, func() bool { got = send(a.random.IntN(len(members))); return !got.Retryable })
		if got.Code != code || got.Unknown != (code == "deadline_passed") {
			a.fail("errors", "want %s, got %+v", code, got)
		}
	}
	fresh := func(method, account string) *history.Command {
		return &history.Command{Method: method, Args: history.Args{Account: account, Amount: 1, Token: a.tokens.Add(1)}}
	}
	for range 10 { // enough tokens to go both by HTTP and by gRPC
		first := a.command("topup", history.Args{Account: "a2", Amount: 1})
		a.insist(first, patience)
		for _, other := range []history.Command{{Method: "charge", Args: first.Args}, {Method: "topup", Args: history.Args{Account: "a3", Amount: 1, Token: first.Args.Token}}} {
			expect("id_reused", func(i int) history.Attempt {
				if first.Attempts[0].Via == "http" {
					return a.viaHTTP(a.web, i, &other)
				}
				return a.viaGRPC(i, &other, a.deadline)
			})
		}
	}
	for code, c := range map[string]*history.Command{"unknown_method": fresh("absent", "a2"), "too_large": fresh("topup", strings.Repeat("a", 70_000))} {
		expect(code, func(i int) history.Attempt { return a.viaHTTP(a.web, i, c) })
		expect(code, func(i int) history.Attempt { return a.viaGRPC(i, c, a.deadline) })
	}
	for code, deadline := range map[string]time.Time{"deadline_passed": a.began, "deadline_too_far": a.began.AddDate(1, 0, 0)} {
		expect(code, func(i int) history.Attempt { return a.viaGRPC(i, fresh("topup", "a2"), deadline) })
	}
	for _, text := range []string{`{"account":"a2","amount":1`, `{"account":"a2","amount":1.5}`, `{"account":"a2","amount":9223372036854775808}`,
		`{"account":"a2","amount":1,"amuont":2}`, `{"account":"a2","amount":1} x`, strings.Repeat("[", 50_000)} {
		expect("bad_arguments", func(i int) history.Attempt {
			_, err := a.stubs[i].Call(context.Background(), &api.Command{Method: "topup", Json: text})
			if err == nil {
				return history.Attempt{Message: fmt.Sprint("accepted ", text)}
			}
			return refusal(err)
		})
	}
	a.did("misuse")
}
