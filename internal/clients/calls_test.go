//go:build tools

package clients_test

import (
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// TestCalls checks how each client reports every way in which a call can end.
func TestCalls(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "a")
	cluster.run("credentials", "reader", "--dir", cluster.folder(""), "--methods", "balance")
	strangers := filepath.Join(t.TempDir(), "other")
	cluster.run("init", "--dir", strangers, "--rules", filepath.Join(scratch, "v1.wasm"), "--replica", "a@a="+cluster.config.Replicas[0].Address+":1")

	forEachLanguage(t, func(t *testing.T, c *toolchain) {
		d := startDriver(t, c.name)
		d.connect(cluster.folder("shop"), "-", time.Minute)
		d.expect("checked", "types")
		checkOutcomes(d)
		checkKeys(d)
		checkFeed(d, cluster)
		checkNames(d, cluster)
		d.expect("closed", "close")
		d.expect("refused closed", "pay", "nobody", 1)

		d.connect(cluster.folder("reader"), "-", time.Minute)
		d.expect("refused forbidden", "pay", "nobody", 1)
		d.expect("refused forbidden", "feed", 0, "any", 1, "nobody")
		d.connect(filepath.Join(strangers, "caller"), "-", time.Hour)
		d.expect("refused untrusted", "pay", "nobody", 1)
		d.expect("invalid", "connect", cluster.folder("shop"), "nowhere", 1000)
		d.expect("invalid", "connect", cluster.folder("absent"), "-", 1000)
		d.expect("invalid", "connect", plainFolder(t, "replica.invalid:7100"), "-", 1000)

		checkDoubt(d, startProxy(t, cluster))
		checkHost(d, startProxy(t, cluster))
		checkFailover(d, startProxy(t, cluster), startProxy(t, cluster))
	})
}

func checkOutcomes(d *driver) {
	account := d.name + "-outcomes"
	d.expect("ok 9007199254740993", "pay", account, 1<<53+1)
	d.expect("declined overdrawn", "pay", account, -1<<54)
	d.expect("ok 9007199254740993", "pay", account, 0) // which is required, and so must be written out
	d.expect("failed trap", "crash")
	d.expect("ok 1", "stamp")
	d.expect("refused too_large", "pay", strings.Repeat("x", 70_000), 1)
	d.expect("refused too_large", "pay", strings.Repeat("x", 2<<20), 1)
}

func checkKeys(d *driver) {
	key, now := d.name+"-order", time.Now().Unix()
	d.expect("ok 5", "pay", key, 5, key, now, 3600)
	d.expect("ok 5", "pay", key, 5, key, now, 3600)
	d.expect("refused id_reused", "pay", key, 6, key, now, 3600)
	d.expect("unknown deadline_passed", "pay", key, 5, key+"-forgotten", now-3700, 3600)
	d.expect("ok 10", "pay", key, 5, key+"-late", now-3000, 3600)
	d.expect("ok 15", "pay", key, 5, key+"-longest", now, 25*3600)
	d.expect("invalid", "pay", key, 5, "clé", now, 3600)
	d.expect("invalid", "pay", key, 5, key, now, 0)
	d.expect("ok 15", "balance", key)
}

func checkFeed(d *driver, c *cluster) {
	key := d.name + "+&=%25;"
	d.expect("ok 7", "pay", key, 7) // which sets a timer
	eventually(d.t, "the timer has run", func() bool {
		lines, _ := c.feed(key)
		return len(lines) == 2
	})
	d.expect("ok 8", "pay", key, 1)
	lines, end := c.feed(key)
	first, _, _ := strings.Cut(lines[0], "/")
	d.expect(strings.Join(lines, " "), "feed", 0, end.History, end.Through, key)
	d.expect(strings.Join(lines[1:], " "), "feed", first, end.History, end.Through, key)
	d.expect("refused other_history", "feed", first, "0123456789abcdef", end.Through, key)
	d.expect("refused too_large", "feed", first, end.History, end.Through, strings.Repeat("k", 30<<10))
}

// checkHost has a client call through a proxy that routes by name.
func checkHost(d *driver, p *proxy) {
	named := strings.Replace(p.address, "127.0.0.1", "localhost", 1)
	p.plan(func(w http.ResponseWriter, r *http.Request, replica http.Handler) {
		if r.Host != named {
			refuse("not_found", false, false)(w, r, replica)
			return
		}
		pass(w, r, replica)
	})
	d.connect(plainFolder(d.t, named), "-", time.Minute)
	d.expect("ok 0", "balance", "nobody")
}

func checkDoubt(d *driver, p *proxy) {
	account := d.name + "-doubt"
	d.connect(plainFolder(d.t, p.address), "-", time.Minute)
	p.plan(pass)
	for range 20 {
		d.expect("ok 0", "balance", account)
	}
	if opened := p.connections.Load(); opened > 10 {
		d.t.Errorf("%s opened %d connections for 20 calls in a row", d.name, opened)
	}

	p.plan(lose, refuse("overloaded", true, false), garble, stall, pass)
	d.expect("ok 1", "keyless", account, 1)
	p.expectOneKey(d.t)

	p.plan(lose, refuse("forbidden", false, false))
	d.expect("unknown forbidden", "keyless", account, 1)
	d.expect("unknown forbidden", "again")
	p.then(pass)
	d.expect("ok 2", "again")
	p.expectOneKey(d.t)

	p.plan(refuse("no_majority", true, true), refuse("forbidden", false, false))
	d.expect("unknown forbidden", "pay", account, 1)
	p.plan(lose, refuse("forbidden", false, false))
	d.expect("refused forbidden", "balance", account) // A read leaves nothing in doubt.

	d.connect(plainFolder(d.t, p.address), "-", 2*time.Second)
	p.plan(refuse("no_majority", true, false))
	d.expect("refused no_majority", "pay", account, 1)
	p.plan(stall)
	d.expect("unknown silent", "pay", account+"-stalled", 1)
	d.connect(plainFolder(d.t, "127.0.0.1:1"), "-", time.Second)
	d.expect("refused unreachable", "pay", account, 1)
}

// checkFailover has a client leave its own site's replica while that does not serve, and return afterwards.
func checkFailover(d *driver, near, far *proxy) {
	d.connect(plainFolder(d.t, near.address, far.address), "0", time.Minute)
	near.plan(refuse("joining", true, false))
	far.plan(pass)
	d.expect("ok 0", "balance", "nobody")
	near.plan(pass)
	eventually(d.t, d.name+" returns to its site", func() bool {
		d.expect("ok 0", "balance", "nobody")
		return len(near.seen()) > 0
	})
}

// plainFolder returns one like that of `rulebook dev`, with a site for each address.
func plainFolder(t testing.TB, addresses ...string) string {
	folder := t.TempDir()
	var replicas []string
	for site, address := range addresses {
		replicas = append(replicas, fmt.Sprintf(`{"site": "%d", "client": %q}`, site, address))
	}
	check(t, os.WriteFile(filepath.Join(folder, "cluster.json"), fmt.Appendf(nil, `{"replicas": [%s]}`, strings.Join(replicas, ",")), 0o600))
	return folder
}

// A proxy takes plain HTTP, and treats each call as it was told to. It passes on any other request.
type proxy struct {
	address     string
	connections atomic.Int64

	mu         sync.Mutex
	treatments []treatment // the last one stays
	keys       []string    // the headers of each call that must not change between its tries
}

type treatment func(w http.ResponseWriter, r *http.Request, replica http.Handler)

func pass(w http.ResponseWriter, r *http.Request, replica http.Handler) { replica.ServeHTTP(w, r) }

func lose(_ http.ResponseWriter, r *http.Request, replica http.Handler) {
	replica.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

func garble(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
	http.Error(w, "<h1>Bad gateway</h1>", http.StatusBadGateway)
}

// stall sends the start of an answer, and no more.
func stall(w http.ResponseWriter, r *http.Request, _ http.Handler) {
	io.Copy(io.Discard, r.Body)
	io.WriteString(w, `{"index":`)
	http.NewResponseController(w).Flush()
	<-r.Context().Done()
}

func refuse(code string, retryable, unknown bool) treatment {
	return func(w http.ResponseWriter, r *http.Request, _ http.Handler) {
		io.Copy(io.Discard, r.Body)
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(w, `{"code":%q,"message":"as planned","retryable":%t,"unknown":%t}`, code, retryable, unknown)
	}
}

func startProxy(t *testing.T, c *cluster) *proxy {
	p := new(proxy)
	replica := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "https", Host: c.config.Replicas[0].Address})
	replica.Transport, replica.ErrorLog = &http.Transport{TLSClientConfig: c.config.Credentials.ClientTLS("")}, log.New(io.Discard, "", 0)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { p.treat(r)(w, r, replica) }))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			p.connections.Add(1)
		}
	}
	server.Start()
	t.Cleanup(func() { server.Config.Close() })
	p.address = server.Listener.Addr().String()
	return p
}

// plan forgets the calls so far.
func (p *proxy) plan(treatments ...treatment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.treatments, p.keys = treatments, nil
}

func (p *proxy) then(treatments ...treatment) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.treatments = treatments
}

func (p *proxy) treat(r *http.Request) treatment {
	if r.Method != http.MethodPost {
		return pass
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.keys = append(p.keys, r.Header.Get("Idempotency-Key")+" "+r.Header.Get("Idempotency-First-Sent")+" "+r.Header.Get("Idempotency-Lifetime"))
	next := p.treatments[0]
	if len(p.treatments) > 1 {
		p.treatments = p.treatments[1:]
	}
	return next
}

func (p *proxy) seen() []string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.keys)
}

func (p *proxy) expectOneKey(t testing.TB) {
	t.Helper()
	if keys := slices.Compact(p.seen()); len(keys) != 1 || len(strings.Fields(keys[0])) != 3 {
		t.Errorf("the tries of one call must share a key, a time of first sending and a lifetime, and had %q", keys)
	}
}
