package main

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

var rates = flag.String("rates", "60000,600000,1000000,1500000", "commands a second, for order")

func init() { modes["order"] = order }

// relay passes connections on after a delay each way, and counts what each end sends.
func relay(from, to string, delay time.Duration, dialler, listener *atomic.Int64) {
	pipe := func(dst, src net.Conn, count *atomic.Int64) {
		type packet struct {
			due   time.Time
			bytes []byte
		}
		packets, buf := make(chan packet, 4096), make([]byte, 256<<10)
		go func() {
			defer dst.Close()
			for p := range packets {
				time.Sleep(time.Until(p.due))
				dst.Write(p.bytes)
			}
		}()
		defer close(packets)
		for {
			n, err := src.Read(buf)
			if err != nil {
				return
			}
			count.Add(int64(n))
			packets <- packet{time.Now().Add(delay), slices.Clone(buf[:n])}
		}
	}
	l := must(net.Listen("tcp", from))
	go func() {
		for {
			a := must(l.Accept())
			if b, err := net.Dial("tcp", to); err == nil {
				go pipe(b, a, dialler)
				go pipe(a, b, listener)
			} else {
				a.Close()
			}
		}
	}()
}

// order asks what one log can carry. Seven real voters, with TLS and fsync, at the drill's distances, order pings
// that are padded to a call's size: 62 bytes, which pack to about 26. No rules run, and there is no client port.
func order() {
	sandbox.KeepCode()
	folder, sites := filepath.Join(*dir, "cluster"), "AAABBCC"
	defer os.RemoveAll(folder)
	at := func(port int) string { return fmt.Sprint("127.0.0.1:", port) }
	var entries []cluster.Replica
	var listeners []net.Listener
	for i, site := range sites {
		entries = append(entries, cluster.Replica{Name: fmt.Sprint("r", i), Site: string(site), Client: at(27210 + i), Peer: at(27200 + i)})
		listeners = append(listeners, must(net.Listen("tcp", entries[i].Peer)))
	}
	file := must(cluster.New(entries))
	check(cluster.Init(folder, file))
	check(node.CreateDisks(folder, file, module("v1"), machine.Limits{}, release.Highest))
	var nodes []*node.Node
	var sent [7]atomic.Int64
	oneWay := map[int]time.Duration{'A' + 'B': 5 * time.Millisecond, 'A' + 'C': 10 * time.Millisecond, 'B' + 'C': 15 * time.Millisecond}
	for i, e := range entries {
		seen := cluster.File{ID: file.ID, Replicas: slices.Clone(entries)}
		for j := range entries {
			if sites[i] != sites[j] {
				seen.Replicas[j].Peer = at(27300 + 10*i + j)
				relay(seen.Replicas[j].Peer, entries[j].Peer, oneWay[int(sites[i]+sites[j])], &sent[i], &sent[j])
			}
		}
		n := must(node.Start(node.Config{File: seen, Self: i + 1, Credentials: must(cluster.LoadCredentials(filepath.Join(folder, e.Name))),
			Data: cluster.DataDir(folder, e.Name), Peers: listeners[i], Log: slog.New(slog.DiscardHandler)}))
		defer n.Close()
		nodes = append(nodes, n)
	}
	for _, n := range nodes {
		for n.Status().State != status.Serving {
			time.Sleep(10 * time.Millisecond)
		}
	}
	for _, text := range strings.Split(*rates, ",") {
		const seconds, sampled = 10, 61
		rate := must(strconv.Atoi(text))
		var mu sync.Mutex
		var waits []time.Duration
		var refused atomic.Int64
		var all sync.WaitGroup
		for i := range sent {
			sent[i].Store(0)
		}
		if *profile != "" {
			check(pprof.StartCPUProfile(must(os.Create(*profile + text))))
		}
		ignore := func(_ machine.Receipt, err error) {
			if err != nil {
				refused.Add(1)
			}
		}
		ping := (&machine.Command{Kind: machine.Ping, By: strings.Repeat("gateway-usage-", 5)[:60]}).Append(nil)
		spread := []int{0, 3, 5, 1, 4, 6, 2, 3, 5, 0, 4, 6, 1, 3, 5, 2, 4, 6} // a third at each site
		began, cpu := elapsed(), cpuTime()
		for n := 0; n < rate*seconds; time.Sleep(time.Millisecond) {
			until := min(int((elapsed()-began).Seconds()*float64(rate)), rate*seconds)
			for text := make([]byte, 0, (until-n)*len(ping)); n < until; n++ {
				text = append(text, ping...)
				c, done := text[len(text)-len(ping):], ignore
				le.PutUint64(c[40:], rand.Uint64())
				le.PutUint64(c[48:], rand.Uint64())
				le.PutUint64(c[54:], rand.Uint64())
				if n%sampled == 0 {
					due := began + time.Duration(float64(n)/float64(rate)*1e9)
					all.Add(1)
					done = func(r machine.Receipt, err error) {
						defer all.Done()
						mu.Lock()
						defer mu.Unlock()
						if ignore(r, err); err == nil {
							waits = append(waits, elapsed()-due)
						}
					}
				}
				nodes[spread[n%len(spread)]].Submit(c, done)
			}
		}
		all.Wait()
		pprof.StopCPUProfile()
		took, busiest := (elapsed() - began).Seconds(), 0
		for i := range sent {
			if sent[i].Load() > sent[busiest].Load() {
				busiest = i
			}
		}
		fmt.Printf("offered %d/s: answered %.0f/s, refused %d; %s; %.1f cores for all seven, the relays and the load; a voter at %c sent %.0f MB/s to other sites\n",
			rate, float64(int64(rate*seconds)-refused.Load())/took, refused.Load(), quantiles(waits), (cpuTime()-cpu).Seconds()/took, sites[busiest], float64(sent[busiest].Load())/took/1e6)
	}
}
