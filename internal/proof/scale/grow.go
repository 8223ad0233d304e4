package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"
	"runtime/pprof"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/rehearsal"
	"example.com/rulebook/internal/rehearsal/past"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/recent"
)

var (
	steps   = flag.String("steps", "", "what grow does after opening the accounts, as name:number,...")
	mostGiB = flag.Float64("most-gib", 49, "give up a snapshot at this much memory, and exit at 1.5 more")
	cached  = flag.Bool("cached", false, "leave snapshots in the page cache")
)

func init() { modes["grow"] = grow }

// A lane drives a machine as a replica's lane does, with the feed's window and the rehearsal's memory.
// Logged time passes at a second for each million calls, whatever the real pace.
type lane struct {
	m      *machine.Machine
	past   past.Memory
	recent *recent.Window
	now    atomic.Int64
	ends   []uint64
	stream int
	text   [8][]byte
	calls  [][]byte
}

func (l *lane) adopt(m *machine.Machine) {
	l.m, l.ends, l.past.Size = m, nil, 8<<20
	l.now.Store(m.Time())
	l.past.Forget(m)
	l.recent.Load(recent.Place{Batch: 1, Index: m.Index()}, recent.Place{})
}

func (l *lane) apply(batches ...[][]byte) {
	if n := len(l.ends) - 10; n > 0 {
		l.m.Settle(l.ends[n-1])
		l.ends = slices.Delete(l.ends, 0, n)
	}
	var job []machine.Batch
	for _, commands := range batches {
		job = append(job, machine.Batch{Time: l.now.Add(int64(len(commands)) * 1000), Commands: commands,
			Emit: func(i int, r *machine.Receipt) {
				if r.Outcome > machine.Declined {
					panic(fmt.Sprintf("%+v", *r))
				}
				if !*thin {
					l.past.Hear(i, r)
				}
				l.recent.Hear(l.m, r)
			},
			Done: func() {
				if l.ends = append(l.ends, l.m.Index()); !*thin {
					l.past.Note(l.m, commands)
				}
			}})
	}
	check(l.m.ApplyAll(job))
	l.recent.Publish(l.m.Index())
}

// serve applies a million calls at a time, in turns of 4,000, until enough. It does not time making them.
func (l *lane) serve(name string, t traffic, swept int, enough func(millions int) bool) {
	var busy, cpu time.Duration
	var turns []time.Duration
	l.m.Clocks = machine.Clocks{Now: elapsed}
	step, left := (&machine.Command{Kind: machine.Sweep, Records: uint32(swept)}).Append(nil), l.m.Usage().Unconverted
	if *profile != "" {
		check(pprof.StartCPUProfile(must(os.Create(*profile + name))))
		defer pprof.StopCPUProfile()
	}
	n := 0
	for ; !enough(n); n++ {
		var all sync.WaitGroup
		for i := range l.text {
			l.stream++
			stream := l.stream
			all.Go(func() { l.text[i] = t.calls(l.text[i][:0], stream, l.now.Load()+int64(i)*125e6, 125_000) })
		}
		all.Wait()
		l.calls = l.calls[:0]
		for _, text := range l.text {
			l.calls = split(l.calls, text)
		}
		cpu -= cpuTime()
		for turn := range slices.Chunk(l.calls, 4000) {
			began := elapsed()
			if swept > 0 {
				l.apply(turn[:2000], turn[2000:], [][]byte{step})
			} else {
				l.apply(turn[:2000], turn[2000:])
			}
			turns = append(turns, elapsed()-began)
			busy += turns[len(turns)-1]
		}
		cpu += cpuTime()
	}
	calls, c := float64(n)*1e6, l.m.Clocks
	ns := func(d time.Duration) float64 { return float64(d) / calls }
	fmt.Printf("%-10s %dM calls in %.1f s: %.0f k/s, %.2f cpu-µs; turns %s; converted %.1fM\n", name, n, busy.Seconds(), calls/busy.Seconds()/1e3, ns(cpu)/1e3, quantiles(turns), float64(left-l.m.Usage().Unconverted)/1e6)
	fmt.Printf("           ns a call: serial %.0f (plan %.0f clear %.0f turn %.0f sweep %.0f commit %.0f); shared: execute %.0f commit %.0f convert %.0f\n",
		ns(c.Plan+c.Clear+c.Turn+c.Sweep+c.CommitAlone), ns(c.Plan), ns(c.Clear), ns(c.Turn), ns(c.Sweep), ns(c.CommitAlone), ns(c.Execute), ns(c.Commit), ns(c.Convert))
	l.size()
}

func (l *lane) size() {
	u := l.m.Usage()
	records, receipts := l.m.Memory()
	fmt.Printf("           %d records of %.0f B; table %.2f GiB; %.1fM receipts in %.2f GiB; resident %.2f GiB\n",
		u.Records, float64(u.Bytes)/float64(u.Records), float64(records)/(1<<30), float64(u.Receipts)/1e6, float64(receipts)/(1<<30), residentGiB())
}

// loggedPace takes bytes at a rate for each second of logged time, so a view meets a million calls a second.
type loggedPace struct {
	l            *lane
	rate         float64
	began, bytes int64
	looked       int64
}

func (p *loggedPace) Write(b []byte) (int, error) {
	for p.bytes += int64(len(b)); float64(p.bytes) > p.rate*float64(p.l.now.Load()-p.began)/1e9; {
		time.Sleep(2 * time.Millisecond)
	}
	if p.bytes-p.looked > 50e6 {
		if p.looked = p.bytes; residentGiB() > *mostGiB {
			return 0, errors.New("given up at the memory limit")
		}
	}
	return len(b), nil
}

// file keeps what passes through it out of the page cache, unless -cached.
type file struct {
	f       *os.File
	n, last int64
}

func (f *file) Write(b []byte) (int, error) {
	if f.n += int64(len(b)); f.f == nil {
		return len(b), nil
	}
	n, err := f.f.Write(b)
	if f.n-f.last > 8<<20 {
		f.drop(true)
	}
	return n, err
}

func (f *file) Read(b []byte) (int, error) {
	n, err := f.f.Read(b)
	if f.n += int64(n); f.n-f.last > 32<<20 {
		f.drop(false)
	}
	return n, err
}

func (f *file) drop(sync bool) {
	if f.last = f.n; f.f == nil {
		return
	}
	if sync {
		check(unix.Fdatasync(int(f.f.Fd())))
	}
	if !*cached {
		unix.Fadvise(int(f.f.Fd()), 0, f.n, unix.FADV_DONTNEED)
	}
}

type writerTo func(io.Writer) error

func (f writerTo) WriteTo(w io.Writer) (int64, error) { return 0, f(w) }

type counted struct {
	io.Writer
	n *atomic.Int64
}

func (c counted) Write(b []byte) (int, error) { c.n.Add(int64(len(b))); return c.Writer.Write(b) }

// save writes a file in the format of snapshots, with compression and checksums. Without a name, it discards it.
func save(name string, raw, packed *atomic.Int64, write writerTo) error {
	f := new(file)
	if name != "" {
		f.f = must(os.Create(filepath.Join(*dir, name)))
		defer f.f.Close()
	}
	err := storage.WriteSnapshotFile(f, consensus.SnapshotMeta{}, writerTo(func(w io.Writer) error { return write(counted{w, raw}) }))
	f.drop(true)
	packed.Add(f.n)
	return err
}

func open(name string, read func(io.Reader) error) error {
	f := &file{f: must(os.Open(filepath.Join(*dir, name)))}
	defer f.f.Close()
	defer f.drop(false)
	_, r, err := storage.ReadSnapshotFile(f)
	check(err)
	return read(r)
}

func removeSnapshots() {
	for _, name := range must(filepath.Glob(filepath.Join(*dir, "snap*"))) {
		os.Remove(name)
	}
}

func grow() {
	go func() {
		for range time.Tick(100 * time.Millisecond) {
			if residentGiB() > *mostGiB+1.5 {
				fmt.Println("stopped at the memory limit")
				removeSnapshots()
				os.Exit(1)
			}
		}
	}()
	defer removeSnapshots()
	l, began := &lane{recent: recent.New(256 << 20)}, time.Now()
	m := newMachine(*workers)
	took := provision(m)
	fmt.Printf("open       %d accounts in %.1f s; batches of 1,024: %s\n", *accounts, time.Since(began).Seconds(), quantiles(took))
	l.adopt(m)
	l.size()
	var raw, packed atomic.Int64
	for _, step := range strings.Split(*steps, ",") {
		name, number, _ := strings.Cut(step, ":")
		n, _ := strconv.Atoi(number)
		millions := func(done int) bool { return done >= n }
		options, digest := machine.Options{Loader: compiler, Workers: *workers, Thin: *thin}, l.m.Digest()
		if strings.HasPrefix(name, "load") {
			l.m.Close()
			debug.FreeOSMemory()
		} else if strings.HasPrefix(name, "save") || strings.HasPrefix(name, "encode") {
			raw.Store(0)
			packed.Store(0)
			removeSnapshots()
		}
		began, cpu := time.Now(), cpuTime()
		report := func() {
			s := time.Since(began).Seconds()
			fmt.Printf("%-16s %.1f s, %.1f cpu-s; %.2f GB, packed %.2f GB; %.2f GB/s; digest equal: %v\n", step, s, (cpuTime() - cpu).Seconds(),
				float64(raw.Load())/1e9, float64(packed.Load())/1e9, float64(raw.Load())/1e9/s, digest == l.m.Digest())
		}
		target := func(file string) string {
			if strings.HasPrefix(name, "encode") {
				return ""
			}
			return file
		}
		switch name {
		case "workers": // for later loads
			*workers = n
			fmt.Println("workers", n)
		case "thin":
			*thin = n == 1
			l.m.SetThin(*thin)
			l.past.Forget(l.m)
			fmt.Println("thin:", *thin)
		case "serve":
			l.serve(name, usual, 0, millions)
		case "half":
			l.serve(name, traffic{transfers: 0.5, hot: 0.01, hotAccounts: 1}, 0, millions)
		case "hot":
			l.serve(name, traffic{transfers: 0.03, hot: 0.3, hotAccounts: 1, payHot: 1}, 0, millions)
		case "wide": // today's file, on many cores
			storage.Wide, table.WideRound = 16*n, n*(16<<20)
			fmt.Println("wide:", n)
		case "cached":
			*cached = n == 1
			fmt.Println("cached:", *cached)
		case "checksum":
			f, h := &file{f: must(os.Open(filepath.Join(*dir, "snap")))}, xxh3.New()
			must(io.CopyBuffer(h, f, make([]byte, 1<<20)))
			f.drop(false)
			f.f.Close()
			fmt.Printf("the file hashes to %x\n", h.Sum64())
		case "print":
			fmt.Printf("index %d, chain %x, digest %v\n", l.m.Index(), l.m.Chain(), l.m.Digest())
		case "digest":
			for range 1000 {
				l.m.Digest()
			}
			fmt.Printf("digest     %v", time.Since(began)/1000)
			began = time.Now()
			s := l.m.Snapshot()
			fmt.Printf("; taking a view %v\n", time.Since(began))
			s.Close()
		case "view": // at n MB a second
			s, done, pace := l.m.Snapshot(), make(chan error, 1), &loggedPace{l: l, rate: float64(n) * 1e6, began: l.now.Load()}
			go func() { _, err := s.WriteTo(pace); s.Close(); done <- err }()
			l.serve(step, usual, 0, func(int) bool { return len(done) > 0 })
			fmt.Printf("           wrote %.1f GB: %v\n", float64(pace.bytes)/1e9, <-done)
		case "rehearse": // with no calls meanwhile
			staging := upgradeCommands("v3", 1)
			for _, c := range staging[:len(staging)-1] {
				l.apply([][]byte{c})
			}
			l.serve("serve", usual, 0, func(done int) bool { return done > 0 })
			host := rehearsal.Host{Loader: compiler, Cores: *workers, Workers: *workers, Aside: func(work func()) { work() }}
			p, began := rehearsal.NewParticipant(context.Background(), host, machine.ID{1}), time.Now()
			p.Show(l.past.Scene(l.m, p.Cue()))
			index, since, err := p.Await()
			check(err)
			must(p.Run(rehearsal.Request{Module: protocol.HashOf(module("v3")), Replaces: 1, Since: since}))
			tried, _ := p.Progress()
			fmt.Printf("rehearse   %.1f s; remembered %d calls, tried %d records\n", time.Since(began).Seconds(), index-since, tried)
			p.Leave()
		case "upgrade":
			for _, c := range upgradeCommands("v3", 1) {
				l.apply([][]byte{c})
			}
		case "rewrite": // a record swept for each call, for n million calls at most
			l.serve(name, usual, 4000, func(done int) bool { return done >= n || l.m.Catalog().Migration == nil })
		case "rewrite-slow": // one for two
			l.serve(name, usual, 2000, func(done int) bool { return done >= n || l.m.Catalog().Migration == nil })
		case "save", "encode":
			s := l.m.Snapshot()
			check(save(target("snap"), &raw, &packed, func(w io.Writer) error { _, err := s.WriteTo(w); return err }))
			s.Close()
			report()
		case "load":
			check(open("snap", func(r io.Reader) error { l.adopt(must(machine.Restore(r, options))); return nil }))
			report()
		case "save-pieces", "encode-pieces":
			s := l.m.Snapshot()
			var all errgroup.Group
			all.SetLimit(n)
			write := s.Pieces()
			for i := range machine.Pieces {
				all.Go(func() error {
					return save(target(fmt.Sprint("snap", i)), &raw, &packed, func(w io.Writer) error { return write(i, w) })
				})
			}
			check(all.Wait())
			s.Close()
			report()
		case "load-pieces":
			var receipts, records atomic.Int64
			check(open("snap0", func(r io.Reader) error {
				l.adopt(must(machine.RestorePieces(r, options, func(load func(int, io.Reader) error) error {
					var all errgroup.Group
					all.SetLimit(n)
					for i := 1; i < machine.Pieces; i++ {
						all.Go(func() error {
							err, ended := open(fmt.Sprint("snap", i), func(r io.Reader) error { return load(i, r) }), &records
							if i == 1 {
								ended = &receipts
							}
							ended.Store(int64(time.Since(began)))
							return err
						})
					}
					return all.Wait()
				})))
				return nil
			}))
			report()
			fmt.Printf("           the records were done after %.1f s, the receipts after %.1f s\n", float64(records.Load())/1e9, float64(receipts.Load())/1e9)
		default:
			panic(step)
		}
	}
}
