package kafka

import (
	"context"
	"fmt"
	"io"
	"iter"
	"log/slog"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
)

// A rig has a feed of writes to some accounts in turn, a broker whose disk can be set back, and an exporter between them.
type rig struct {
	t        *testing.T
	broker   *kfake.Cluster
	disk     string
	accounts uint64
	latest   atomic.Uint64 // write of the feed
	through  atomic.Uint64 // write that the exporter last saw acknowledged

	// The port stays open while no broker runs, so that no other test can take it.
	port net.Listener
	mu   sync.Mutex
	door *door
	log  strings.Builder
}

// door is one broker's share of the rig's port.
type door struct {
	net.Listener
	conns  chan net.Conn
	closed <-chan struct{}
	shut   func()
}

func (d *door) Close() error { d.shut(); return nil }

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	b := &rig{t: t, accounts: 1}
	b.listen()
	return b
}

func (b *rig) listen() {
	t := b.t
	port, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	b.port = port
	b.boot(t.TempDir())
	t.Cleanup(func() { b.broker.Close(); port.Close() })
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			b.mu.Lock()
			d := b.door
			b.mu.Unlock()
			select {
			case d.conns <- conn:
			case <-d.closed:
				go hangUp(conn)
			}
		}
	}()
}

// hangUp gives the client an end of file. To close with a request unread would give it a reset.
func hangUp(conn net.Conn) {
	defer conn.Close()
	conn.(*net.TCPConn).CloseWrite()
	io.Copy(io.Discard, conn)
}

func (b *rig) boot(disk string) {
	open, shut := context.WithCancel(context.Background())
	d := &door{b.port, make(chan net.Conn), open.Done(), shut}
	b.mu.Lock()
	b.door = d
	b.mu.Unlock()
	var err error
	b.broker, err = kfake.NewCluster(kfake.NumBrokers(1), kfake.DefaultNumPartitions(1), kfake.DataDir(disk),
		kfake.ListenFn(func(string, string) (net.Listener, error) { return d, nil }))
	must(b.t, err)
	b.disk = disk
}

// copyDisk restarts the broker, and returns a copy of what it held.
func (b *rig) copyDisk() string {
	b.broker.Close()
	copied := b.t.TempDir()
	must(b.t, os.CopyFS(copied, os.DirFS(b.disk)))
	b.boot(b.disk)
	return copied
}

func (b *rig) Write(line []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.t.Output().Write(line)
	return b.log.Write(line)
}

func (b *rig) said(text string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return strings.Contains(b.log.String(), text)
}

func (b *rig) await(what string, holds func() bool) {
	b.t.Helper()
	for began := time.Now(); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			b.t.Fatal("it never came true that", what)
		}
	}
}

func (b *rig) awaitLine(text string) {
	b.t.Helper()
	b.await("it said "+text, func() bool { return b.said(text) })
}

func (b *rig) source(ctx context.Context, q client.FeedQuery) iter.Seq2[client.FeedPart, error] {
	return func(yield func(client.FeedPart, error) bool) {
		if q.FromNow {
			q.After = b.latest.Load()
		}
		for ctx.Err() == nil {
			p := client.FeedPart{Mark: feed.Mark{Through: b.latest.Load(), History: "h"}}
			for ; q.After < p.Through; q.After++ {
				w := write(q.After+1, 1)
				w.Keys = [][]byte{fmt.Append(nil, w.Index%b.accounts)}
				p.Writes = append(p.Writes, w)
			}
			if !yield(p, nil) || q.Until != 0 && q.After >= q.Until {
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	}
}

func (b *rig) exporter() *Exporter {
	return &Exporter{
		Options: []kgo.Opt{kgo.SeedBrokers(b.port.Addr().String())}, Topic: "charges", Source: b.source, Log: slog.New(slog.NewTextHandler(b, nil)),
		OnDelivered: func(p *client.FeedPart, _ time.Duration) { b.through.Store(p.Through) },
	}
}

// start runs an exporter until the test ends.
func (b *rig) start(e *Exporter) {
	var running sync.WaitGroup
	running.Go(func() {
		if err := e.Run(b.t.Context()); b.t.Context().Err() == nil {
			b.t.Errorf("the exporter ended with %v", err)
		}
	})
	b.t.Cleanup(running.Wait)
}

// deliver makes the writes through an index, and waits until the running exporter has had them acknowledged.
func (b *rig) deliver(through uint64) {
	b.t.Helper()
	b.latest.Store(through)
	b.await(fmt.Sprint("it delivered write ", through), func() bool { return b.through.Load() == through })
}

// runThrough makes the writes through an index, and runs an exporter that ends there.
func (b *rig) runThrough(index uint64, change ...func(*Exporter)) error {
	b.latest.Store(index)
	e := b.exporter()
	e.Query.Until = index
	for _, change := range change {
		change(e)
	}
	return e.Run(b.t.Context())
}

func (b *rig) client(more ...kgo.Opt) *kgo.Client {
	c, err := kgo.NewClient(append(more, kgo.SeedBrokers(b.port.Addr().String()))...)
	must(b.t, err)
	b.t.Cleanup(c.Close)
	return c
}

// records returns at least so many of the topic's first.
func (b *rig) records(n int) (records []*kgo.Record) {
	for consumer := b.client(kgo.ConsumeTopics("charges")); len(records) < n; {
		records = append(records, consumer.PollFetches(b.t.Context()).Records()...)
	}
	return records
}

// chainCheck is the first of the two checks in docs/kafka.md. It has an entry for each partition.
type chainCheck map[int32]*witness

func (c chainCheck) passes(r *kgo.Record) bool {
	if c[r.Partition] == nil {
		c[r.Partition] = &witness{Offset: r.Offset}
	}
	first, highest := c[r.Partition].Offset, &c[r.Partition].Order
	if at, _ := strconv.ParseInt(header(r, "follows_at"), 10, 64); at >= first && header(r, "follows") > *highest {
		return false
	}
	*highest = max(*highest, header(r, "order"))
	return true
}

// wantWrites reads the topic as docs/kafka.md tells consumers to, until it has taken each account's last write. It must have taken all.
func (b *rig) wantWrites(last uint64) (repeats int) {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.t.Context(), 2*time.Minute)
	defer cancel()
	highest, check, taken := map[string]string{}, chainCheck{}, map[string]bool{}
	lacks := func(first uint64) (missing []uint64) {
		for index := first; index <= last; index++ {
			if !taken[fmt.Sprint("h:", index)] {
				missing = append(missing, index)
			}
		}
		return missing
	}
	for consumer := b.client(kgo.ConsumeTopics("charges")); len(lacks(last+1-b.accounts)) > 0 && ctx.Err() == nil; {
		for r := range consumer.PollFetches(ctx).RecordsAll() {
			if !check.passes(r) {
				continue
			}
			if order := header(r, "order"); order > highest[string(r.Key)] {
				highest[string(r.Key)], taken[header(r, "id")] = order, true
			} else if order != "" {
				repeats++
			}
		}
	}
	if missing := lacks(1); len(missing) > 0 || len(taken) != int(last) {
		b.t.Fatalf("a consumer took %d of %d writes, and missed %v", len(taken), last, missing)
	}
	return repeats
}
