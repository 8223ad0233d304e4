package load

import (
	"flag"
	"log/slog"
	"net"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/replica/order"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestACommandSentTwiceBecomesOneRecord(t *testing.T) {
	answered := func(index uint64) Result { return Result{Receipt: history.Receipt{Fate: history.OK, Index: index}} }
	unknown := Failed(&client.Error{Code: api.CodeTimeout, Retryable: true, Unknown: true})
	refused := Failed(&client.Error{Code: api.CodeOverloaded, Retryable: true})
	shed := Result{Receipt: history.Receipt{Fate: history.Shed}, Failure: refused.Failure}
	reused := Failed(&client.Error{Code: protocol.IDReused})
	for name, c := range map[string]struct {
		first, second Result
		fate          history.Fate
		compared      bool
	}{
		"both answered":               {answered(1), answered(2), history.OK, true},
		"the copy is turned away":     {answered(1), reused, history.OK, true},
		"the copy is lost":            {answered(1), unknown, history.OK, false},
		"the copy settles a doubt":    {unknown, answered(1), history.OK, false},
		"the copy raises a doubt":     {refused, unknown, history.Unknown, false},
		"the doubt stays":             {unknown, refused, history.Unknown, false},
		"a shed copy settles nothing": {unknown, shed, history.Unknown, false},
		"the copy of a shed one runs": {shed, answered(1), history.OK, false},
		"neither ran":                 {refused, refused, history.NotRun, false},
	} {
		log, err := history.Create(t.TempDir())
		must(t, err)
		r := newRecorder((&workload.File{Accounts: 1}).Population(), time.Now(), 0, log.Append)
		r.begin(workload.Op{Kind: workload.Topup}, 0).endPair(c.first, c.second)
		must(t, r.close())
		var records []history.Record
		must(t, log.Scan(t.Context(), func(r *history.Record) { records = append(records, *r) }))
		if len(records) != 1 || records[0].Fate != c.fate || records[0].Resent != c.compared {
			t.Errorf("%s: got %+v", name, records)
		}
		must(t, log.Close())
	}
}

var rate = flag.Float64("rate", 500_000, "commands a second that BenchmarkOffer offers")

// instant stands where a replica would, and answers at once, so that only the drill and the sockets are measured.
type instant struct {
	server.Backend // for what calls do not use
	index          atomic.Uint64
	catalog        *lifecycle.Catalog
}

func (b *instant) Submit(_ []byte, done func(machine.Receipt, error)) {
	done(machine.Receipt{Index: b.index.Add(1), Version: 1, Time: time.Now().UnixNano(), Reply: make([]byte, 12)}, nil)
}

func (b *instant) SubmitAll(calls order.Bundle) { servertest.OneByOne(calls, b.Submit) }

func (b *instant) History() string             { return "" }
func (b *instant) Index() uint64               { return b.index.Load() }
func (b *instant) Now() time.Time              { return time.Now() }
func (b *instant) Catalog() *lifecycle.Catalog { return b.catalog }
func (b *instant) Status() status.Status       { return status.Status{State: status.Serving} }

func serveInstantly(b *testing.B) client.Config {
	module, err := build.Module(b.Context(), "../../../../examples/lanterna/v1")
	must(b, err)
	program, err := sandbox.Load(module, sandbox.Options{})
	must(b, err)
	defer program.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(b, err)
	file, err := cluster.New([]cluster.Replica{{Name: "a1", Site: "A", Client: listener.Addr().String(), Peer: "127.0.0.1:1"}})
	must(b, err)
	dir := b.TempDir()
	must(b, cluster.Init(dir, file))
	credentials, err := cluster.LoadCredentials(filepath.Join(dir, "a1"))
	must(b, err)
	catalog := &lifecycle.Catalog{
		Versions: []lifecycle.Version{{Number: 1, First: 1, Description: program.Description()}},
		Settings: settings.Settings{Limits: settings.Limits{ArgsBytes: 1 << 10, LongLife: int64(time.Hour)}},
	}
	s := server.New(server.Config{Backend: &instant{catalog: catalog}, Credentials: credentials, Log: slog.New(slog.DiscardHandler)})
	go s.Serve(listener)
	b.Cleanup(s.Stop)
	config, err := client.Load(filepath.Join(dir, "caller"))
	must(b, err)
	return config
}

// BenchmarkOffer runs 10 s of load from 1,000 clients over TLS. Its cores include the server's.
func BenchmarkOffer(b *testing.B) {
	file, err := workload.Read("../../../../workloads/rewrite-30m.json")
	must(b, err)
	file.Duration, file.Rate[0].PerSecond = 10, *rate
	config, configs := serveInstantly(b), map[int]client.Config{}
	for number := range file.Clients {
		configs[number] = config
	}
	defer PrepareHeap(file, 1, 4<<30)()
	l, err := Connect(b.Context(), file, new(GoClient), configs)
	must(b, err)
	defer l.Close()
	for b.Loop() {
		log, err := history.Create(b.TempDir())
		must(b, err)
		var bytes atomic.Int64
		cpu, start := cpuTime(), time.Now().Add(100*time.Millisecond)
		must(b, l.Run(b.Context(), start, 0, func(block history.Block) error {
			bytes.Add(int64(len(block.Bytes)))
			return log.Append(block)
		}))
		b.ReportMetric((cpuTime()-cpu).Seconds()/time.Since(start).Seconds(), "cores")
		tally := figures.NewTally(file.Duration.Duration())
		must(b, log.Scan(b.Context(), tally.Add))
		must(b, log.Close())
		if tally.Unanswered > 0 {
			b.Fatalf("%d commands were not answered: %v", tally.Unanswered, tally.Refusals)
		}
		b.ReportMetric(float64(tally.Commands)/float64(file.Duration), "answers/s")
		b.ReportMetric(float64(bytes.Load())/float64(tally.Commands), "B/record")
		b.ReportMetric(tally.Lag.Percentile(99).Seconds()*1000, "p99-lag-ms")
		b.ReportMetric(tally.Between(0, figures.Forever).All().Percentile(99).Seconds()*1000, "p99-wait-ms")
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
