//go:build tools

package clients_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/internal/server/servertest"
)

func TestClientsRecover(t *testing.T) {
	t.Parallel()
	ledger := startLedger(t, "v1")
	forEachLanguage(t, func(t *testing.T, c *toolchain) {
		d := startDriver(t, c.name)
		checkShortTimeouts(t, d, ledger)
		checkDeadPool(t, d, ledger)
		checkBalancer(t, d, ledger)
		if c.name == "typescript" {
			checkQueue(t, d, ledger)
		}
	})
}

// checkShortTimeouts has a replica keep its client through one hasty call, and lose it if no such call is answered.
func checkShortTimeouts(t *testing.T, d *driver, ledger *servertest.Manual) {
	near, far := startScripted(t, ledger, "hold"), startScripted(t, ledger, "run")
	d.join([]member{{"n", "near", near.address}, {"f", "far", far.address}}, nil, "near")
	d.ask("hurry", 200)
	near.follow("run")
	began := time.Now()
	d.expect("ok 0", "balance", "nobody")
	if far.count() > 0 && time.Since(began) < leastPatience {
		t.Errorf("%s left a replica for one call's short timeout", d.name)
	}
	near.follow("hold")
	before := far.count()
	eventually(t, d.name+" leaves a silent replica", func() bool {
		d.ask("hurry", 200)
		return far.count() > before
	})
}

// checkQueue has more calls than places. Those that wait must not be sent once they have little time left.
func checkQueue(t *testing.T, d *driver, ledger *servertest.Manual) {
	frozen := startScripted(t, ledger, "hold")
	d.join([]member{{"n", "near", frozen.address}}, nil, "near")
	var answer string
	eventually(t, "the calls begin at once", func() bool {
		answer = d.ask("flood", 300, 1500)
		return answer != "stalled"
	})
	if unknown, err := strconv.Atoi(answer); err != nil || unknown > 256 {
		t.Errorf("%d calls were sent to a frozen replica: %v", unknown, err)
	}
}

// checkDeadPool has a balancer forget many idle connections without closing them.
func checkDeadPool(t *testing.T, d *driver, ledger *servertest.Manual) {
	const workers = 16
	replica := startScripted(t, ledger, strings.Repeat("hold ", workers)+"run")
	var era, triedDead atomic.Int64
	address := listen(t, func(caller net.Conn) { relayDuring(&era, caller, replica.address, func() { triedDead.Add(1) }) })
	d.join([]member{{"n", "near", address}}, nil, "near")
	go func() {
		for ; replica.count() < workers && t.Context().Err() == nil; time.Sleep(time.Millisecond) {
		}
		replica.release()
	}()
	d.expect("done", "bench", 0, workers, workers)
	era.Add(1)
	d.expect("ok 0", "balance", "nobody")
	if tried := triedDead.Load(); tried > 3 {
		t.Errorf("%s tried %d dead connections", d.name, tried)
	}
}

// checkBalancer has a replica go out of service, while new connections to the same address lead to one that serves.
// The client must close the connections that it leaves, or a long outage would pile them up.
func checkBalancer(t *testing.T, d *driver, ledger *servertest.Manual) {
	first, second := startScripted(t, ledger, "run"), startScripted(t, ledger, "run")
	var chosen atomic.Pointer[scripted]
	chosen.Store(first)
	open := map[*scripted]*atomic.Int64{first: {}, second: {}}
	address := listen(t, func(caller net.Conn) {
		to := chosen.Load()
		open[to].Add(1)
		defer open[to].Add(-1)
		relayDuring(new(atomic.Int64), caller, to.address, nil)
	})
	d.join([]member{{"balancer", "", address}}, nil, "-")
	d.expect("ok 0", "balance", "nobody")
	first.follow("no_majority")
	chosen.Store(second)
	d.expect("ok 0", "balance", "nobody")
	eventually(t, d.name+" closes the connections that it has left", func() bool { return open[first].Load() == 0 })
}

func listen(t *testing.T, serve func(net.Conn)) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	t.Cleanup(func() { listener.Close() })
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go serve(caller)
		}
	}()
	return listener.Addr().String()
}

// relayDuring passes a connection's bytes on until the era changes. It reports the first that come afterwards.
func relayDuring(era *atomic.Int64, caller net.Conn, address string, ignored func()) {
	defer caller.Close()
	own := era.Load()
	replica, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer replica.Close()
	go io.Copy(caller, replica)
	for buffer := make([]byte, 4096); ; {
		n, err := caller.Read(buffer)
		if err != nil {
			return
		}
		if era.Load() != own {
			ignored()
			io.Copy(io.Discard, caller)
			return
		}
		replica.Write(buffer[:n])
	}
}

// checkNames gives the replica a name that no URL may have. Its first address takes connections, and says nothing.
func checkNames(d *driver, c *cluster) {
	address := c.config.Replicas[0].Address
	_, port, err := net.SplitHostPort(address)
	check(d.t, err)
	first := map[string]string{"python": "127.0.0.2", "java": "127.0.0.3"}[d.name]
	if first == "" {
		return // Node.js tries a name's addresses itself.
	}
	silent, err := net.Listen("tcp", net.JoinHostPort(first, port))
	check(d.t, err)
	defer silent.Close()
	folder := d.t.TempDir()
	check(d.t, os.CopyFS(folder, os.DirFS(c.folder("shop"))))
	list := fmt.Appendf(nil, `{"replicas": [{"site": "a", "client": "till_1.test.:%s"}]}`, port)
	check(d.t, os.WriteFile(filepath.Join(folder, "cluster.json"), list, 0o600))
	d.connect(folder, "-", time.Minute)
	d.expect("ok 0", "balance", "nobody")
}

func TestTheFeedIsReadByItsOwnVersionsTypes(t *testing.T) {
	t.Parallel()
	cluster := startClusterOf(t, "other", "a")
	forEachLanguage(t, func(t *testing.T, c *toolchain) {
		d := startDriver(t, c.name)
		d.connect(cluster.folder("shop"), "-", time.Minute)
		d.expect("ok 5", "pay", c.name, 5)
		_, end := cluster.feed("nobody")
		d.expect("invalid", "feed", 0, end.History, end.Through, c.name) // Its event has a float, which looks like an integer.
	})
}
