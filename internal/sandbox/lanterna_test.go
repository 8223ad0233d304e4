package sandbox

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/internal/build"
)

var lanternaV1, lanternaV3 = buildOnce("../../examples/lanterna/v1"), buildOnce("../../examples/lanterna/v3")

func buildOnce(folder string) func(testing.TB) []byte {
	built := sync.OnceValues(func() ([]byte, error) { return build.Module(context.Background(), folder) })
	return func(t testing.TB) []byte {
		t.Helper()
		return must(built())(t)
	}
}

// must takes a function's results, and returns the first unless the second is an error.
func must[T any](value T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}

// loaded keeps programs from one test to the next, since each takes a second to load.
var loaded = map[loadedKey]*Program{}

type loadedKey struct {
	wasm                        *byte
	interpreter, profile, plain bool
}

func startInstance(t testing.TB, wasm []byte, o Options) *Instance {
	t.Helper()
	key := loadedKey{&wasm[0], o.Interpreter, o.Profile, o.plain}
	if loaded[key] == nil {
		loaded[key] = must(Load(wasm, o))(t)
	}
	in := must(loaded[key].NewInstance())(t)
	t.Cleanup(in.Close)
	return in
}

// A shelf holds records. While it is frozen it drops writes.
type shelf struct {
	records map[string][]byte
	frozen  bool
}

func (s *shelf) Get(key []byte) ([]byte, bool, error) {
	value, found := s.records[string(key)]
	return value, found, nil
}

func (s *shelf) Put(key, value []byte) error {
	if !s.frozen {
		s.records[string(key)] = append([]byte{}, value...)
	}
	return nil
}

func (s *shelf) Delete(key []byte) error {
	delete(s.records, string(key))
	return nil
}

type request struct {
	method int
	args   []byte
}

const (
	noon     = 1_800_000_000e9
	accounts = 32
)

func newRequest(t testing.TB, in *Instance, method, format string, args ...any) request {
	t.Helper()
	d := in.program.Description()
	i, ok := d.Method(method)
	if !ok {
		t.Fatalf("no method %s", method)
	}
	return request{i, must(d.Methods[i].Args.FromJSON(nil, fmt.Appendf(nil, format, args...)))(t)}
}

func provision(t testing.TB, in *Instance) *shelf {
	s := &shelf{records: map[string][]byte{}}
	r := newRequest(t, in, "provision", `{"count": %d, "seed": 1}`, accounts)
	if result := must(in.Call(r.method, nil, r.args, noon, s))(t); result.Outcome != OK {
		t.Fatalf("provision: %s %s", result.Reason, result.Printed)
	}
	return s
}

// traffic returns commands in roughly the mix that Lanterna sees.
func traffic(t testing.TB, in *Instance, n int) (requests []request) {
	random := rand.New(rand.NewPCG(1, 2))
	for range n {
		account, service := random.IntN(accounts), []string{"voice", "data"}[random.IntN(2)]
		var r request
		switch roll := random.IntN(100); {
		case roll < 70:
			r = newRequest(t, in, "usage", `{"account": "%d", "id": 1, "service": %q, "want": 60, "zone": "home"}`, account, service)
		case roll < 90:
			r = newRequest(t, in, "charge", `{"account": "%d", "service": %q, "units": 5, "zone": "home"}`, account, service)
		case roll < 93:
			r = newRequest(t, in, "topup", `{"account": "%d", "amount": 5000000}`, account)
		default:
			r = newRequest(t, in, "balance", `{"account": "%d"}`, account)
		}
		requests = append(requests, r)
	}
	return requests
}

func BenchmarkLanternaCommand(b *testing.B) { benchmarkCommand(b, Options{}) }

func BenchmarkLanternaCommandWithoutDetours(b *testing.B) { benchmarkCommand(b, Options{plain: true}) }

func benchmarkCommand(b *testing.B, o Options) {
	in := startInstance(b, lanternaV1(b), o)
	s, requests := provision(b, in), traffic(b, in, 1000)
	s.frozen = true
	var fuel int64
	for i := 0; b.Loop(); i++ {
		r := &requests[i%len(requests)]
		result, err := in.Call(r.method, nil, r.args, noon, s)
		if err != nil || result.Outcome != OK {
			b.Fatal(result.Reason, err)
		}
		fuel += result.Fuel
	}
	b.ReportMetric(float64(fuel)/float64(b.N), "fuel/op")
}

func BenchmarkLanternaConversion(b *testing.B) {
	old := provision(b, startInstance(b, lanternaV1(b), Options{})).records["7"]
	in, key := startInstance(b, lanternaV3(b), Options{}), []byte("7")
	for b.Loop() {
		if result, err := in.Convert(key, old, noon); err != nil || result.Outcome != OK {
			b.Fatal(result.Reason, err)
		}
	}
}

func BenchmarkLoad(b *testing.B) {
	wasm := lanternaV3(b)
	for _, c := range []struct{ replicas, workers int }{{1, 1}, {1, 4}, {7, 4}} {
		b.Run(fmt.Sprintf("replicas=%d/workers=%d", c.replicas, c.workers), func(b *testing.B) {
			before := processorTime(b)
			for b.Loop() {
				var loading errgroup.Group
				for range c.replicas {
					loading.Go(func() error {
						p, err := Load(wasm, Options{Workers: c.workers, Later: never})
						if err == nil {
							p.Close()
						}
						return err
					})
				}
				if err := loading.Wait(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric((processorTime(b)-before).Seconds()*1000/float64(b.N), "cpu-ms/op")
		})
	}
}

func processorTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkNewInstance includes the instance's first call, which it also reports apart.
func BenchmarkNewInstance(b *testing.B) {
	used := startInstance(b, lanternaV1(b), Options{})
	s, r := provision(b, used), traffic(b, used, 1)[0]
	s.frozen = true
	var calling time.Duration
	for b.Loop() {
		in := must(used.program.NewInstance())(b)
		began := time.Now()
		must(in.Call(r.method, nil, r.args, noon, s))(b)
		calling += time.Since(began)
		in.Close()
	}
	b.ReportMetric(float64(calling)/float64(b.N), "ns/first-call")
}
