package server_test

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/server/servertest"
)

const crampedMemory = 16 << 20

// outgrow fills a cluster, whose voter c3 is small, through another. It returns that replica's caller once c3 has no more room.
func outgrow(t *testing.T) (*servertest.Cluster, curl) {
	return outgrowAmong(t, map[string]int64{"c3": crampedMemory})
}

func outgrowAmong(t *testing.T, memory map[string]int64) (*servertest.Cluster, curl) {
	c := servertest.StartCramped(t, memory, "a", "b", "c")
	caller := speaking(t, 2, c.Replicas[0].Client, c.Credentials(t, "caller").ClientTLS(""))
	for key := range 2 * crampedMemory / 100_000 {
		got, err := caller.do("POST /v1/call/pad", `{"amount": 100000}`, "Idempotency-Key", fmt.Sprint(key), "Idempotency-Lifetime", "3600")
		if must(t, err); strings.Contains(got, "voter c3 has") {
			for _, r := range c.Replicas {
				servertest.Eventually(t, r.Name+" refuses too", func() bool {
					return r.Node.Advice().Room().MemoryFull && r.Node.Catalog().Ceiling.NewRecords == 1 && r.Node.Advice().Room().Admits(true)
				})
			}
			return c, caller
		}
		if !strings.HasPrefix(got, "200") && strings.Contains(got, "of memory") {
			t.Fatal(got)
		}
	}
	t.Fatal("no call was refused")
	return nil, caller
}

func awaitWrites(t *testing.T, caller curl) {
	servertest.Eventually(t, "writes are admitted", func() bool {
		got, err := caller.do("POST /v1/call/add", `{"account": "x", "amount": 1}`)
		return err == nil && strings.HasPrefix(got, "200")
	})
}

// Whatever quotas a cluster was made with, calls must be refused before its state outgrows its machines.
func TestTheStateNeverOutgrowsItsMachines(t *testing.T) {
	t.Parallel()
	c, caller := outgrow(t)
	for _, r := range c.Replicas {
		refusing := func(alarm string) bool { return strings.Contains(alarm, "voter c3 has, so writes are refused") }
		servertest.Eventually(t, r.Name+" raises an alarm", func() bool { return slices.ContainsFunc(r.Node.Status().Alarms, refusing) })
		caller := speaking(t, 2, r.Client, c.Credentials(t, "caller").ClientTLS(""))
		caller.want(t, `503 ..."memory_full"..."retryable":true`, "POST /v1/call/add", `{"account": "a", "amount": 1}`)
		caller.want(t, `503 ..."memory_full"`, "POST /v1/call/pad", `{"amount": 100000}`, "Idempotency-Key", "another", "Idempotency-Lifetime", "3600")
		caller.want(t, `200 ..."balance":0`, "POST /v1/call/get", `{"account": "a"}`)
	}
	if !c.Replicas[0].Node.Status().OutgrowingMemory {
		t.Error("no alert would fire")
	}
	var used int64
	for _, q := range c.Replicas[0].Node.Status().Quotas {
		used += q.Used
	}
	if used > crampedMemory || used < crampedMemory/2 {
		t.Errorf("the state takes %d bytes, on a machine of %d", used, crampedMemory)
	}

	// Quotas that fit take over, and refuse only what would add to them.
	fitting := &api.SetQuotasRequest{RecordBytes: 64 << 10, ReceiptBytes: 64 << 10, LongReceiptBytes: 8 << 20}
	_, err := api.NewRulebookClient(dial(t, c, "operator")).SetQuotas(t.Context(), fitting)
	must(t, err)
	awaitWrites(t, caller)
	caller.want(t, `503 ..."receipts_full"`, "POST /v1/call/pad", `{"amount": 1}`, "Idempotency-Key", "another", "Idempotency-Lifetime", "3600")
}

func TestWritesReturnOnceTheSmallVoterIsStopped(t *testing.T) {
	t.Parallel()
	c, caller := outgrow(t)
	c.Named("c3").Stop()
	awaitWrites(t, caller)
}

// No refusal can save a voter that is smaller than the state already, as after a slip in its MemoryMax.
func TestAVoterThatCannotHoldTheStateStopsNoOther(t *testing.T) {
	t.Parallel()
	outgrowAmong(t, map[string]int64{"b2": 50_000, "c3": crampedMemory})
}

// Receipts expire by logged time, so it must move on while no caller's command gets in.
func TestTimeMovesOnWhileWritesAreRefused(t *testing.T) {
	t.Parallel()
	c, _ := outgrow(t)
	voter := c.Replicas[0].Node
	refusedAt := voter.Index()
	servertest.Eventually(t, "commands are ordered", func() bool { return voter.Index() > refusedAt+1 })
}

func TestAnObserverRefusesWritesThatAVoterCannotHold(t *testing.T) {
	t.Parallel()
	c, _ := outgrow(t)
	file, key, listener := enrolObserver(t, c)
	observer, err := node.Start(node.Config{File: file, Credentials: key, Data: t.TempDir(), Peers: listener, Log: slog.New(slog.DiscardHandler), FeedBytes: 1 << 20})
	must(t, err)
	defer observer.Close()
	servertest.Eventually(t, "it refuses", func() bool { return observer.Advice().Room().MemoryFull })
}

func TestTheGoClientReadsWhileItsWriteWaitsForRoom(t *testing.T) {
	t.Parallel()
	c, _ := outgrow(t)
	config, err := client.Load(filepath.Join(c.Dir, "caller"))
	must(t, err)
	refused := make(chan struct{})
	noteRefusal := sync.OnceFunc(func() { close(refused) })
	config.Timeout = 2 * time.Minute
	config.OnAttempt = func(a client.Attempt) {
		if a.Err != nil && strings.Contains(a.Err.Message, "voter c3 has") {
			noteRefusal()
		}
	}
	ledger, err := client.New(config)
	must(t, err)
	defer ledger.Close()

	var paid, read servertest.Account
	written := make(chan error, 1)
	go func() {
		_, err := ledger.Call(t.Context(), "add", servertest.Change{Account: "a", Amount: 5}, &paid)
		written <- err
	}()
	select {
	case <-refused:
	case err := <-written:
		t.Fatal("the write did not wait:", err)
	}
	_, err = ledger.Call(t.Context(), "get", servertest.Change{Account: "a"}, &read)
	must(t, err)
	c.Named("c3").Stop()
	if must(t, <-written); read.Balance != 0 || paid.Balance != 5 {
		t.Errorf("the read found %d, and the write left %d", read.Balance, paid.Balance)
	}
}

func TestAResendIsAnsweredThoughMemoryIsFull(t *testing.T) {
	t.Parallel()
	_, caller := outgrow(t)
	caller.want(t, `200 ..."outcome":"ok"`, "POST /v1/call/pad", `{"amount": 100000}`, "Idempotency-Key", "0", "Idempotency-Lifetime", "3600")
}

// overfill goes on from outgrow with short-lived keys, until those are refused too.
func overfill(t *testing.T) *servertest.Cluster {
	c, caller := outgrow(t)
	for key := range crampedMemory / 10 / 100_000 {
		got, err := caller.do("POST /v1/call/pad", `{"amount": 100000}`, "Idempotency-Key", fmt.Sprint("short", key))
		if must(t, err); strings.Contains(got, `"memory_full"`) && key > 0 {
			return c
		}
	}
	t.Fatal("no call was refused")
	return nil
}

func TestANewModuleIsRefusedIfItHasNoRoom(t *testing.T) {
	t.Parallel()
	c := overfill(t)
	operator, active := api.NewRulebookClient(dial(t, c, "operator")), c.Replicas[0].Node.Catalog().Active()
	_, err := operator.Stage(t.Context(), &api.Chunk{Module: active.Module.String(), Size: active.Size})
	must(t, err)
	_, err = operator.Stage(t.Context(), &api.Chunk{Module: protocol.HashOf(nil).String(), Size: crampedMemory / 4})
	if err == nil || !strings.Contains(err.Error(), "no room to keep another module") {
		t.Errorf("it got %v", err)
	}
}
