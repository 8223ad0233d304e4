package exporting

import (
	"bufio"
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/story"
)

var port = flag.Int("port", 17500, "the first of a hundred for BenchmarkMidnight")

const accounts, accountsEach, callsPerSecond, calls = 500_000, 100, 60_000, 12 * 60_000

// BenchmarkMidnight renews half a million accounts at one instant, on three real replicas, under 60,000 calls a second.
// It reports those calls' waits with and without two readers of the whole feed, each of which must get every renewal once.
//
//	go test ./cmd/rulebook/exporting -run '^$' -bench Midnight -benchtime 1x
func BenchmarkMidnight(b *testing.B) {
	program := filepath.Join(b.TempDir(), "rulebook")
	check(b, story.Build(program, "./cmd/rulebook"))
	for _, readers := range []map[string]follower{{}, {"http": followHTTP, "grpc": followGRPC}} {
		b.Run(fmt.Sprint("readers=", len(readers)), func(b *testing.B) {
			c := startDev(b, program)
			midnight := time.Now().Add(4 * time.Second)
			openAccounts(b, c, midnight)
			var reading sync.WaitGroup
			for name, follow := range readers {
				reading.Go(func() { read(b, name, follow, midnight) })
			}
			waits := pay(b, c, midnight)
			reading.Wait()
			b.ReportMetric(millis(waits[calls/2]), "p50-ms")
			b.ReportMetric(millis(waits[calls*99/100]), "p99-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

func millis(d time.Duration) float64 { return d.Seconds() * 1000 }

func check(b *testing.B, err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func address(replica int) string { return fmt.Sprint("127.0.0.1:", *port+replica) }

func connect(b *testing.B, replica int) *client.Client {
	c, err := client.New(client.Addresses(address(replica)))
	check(b, err)
	b.Cleanup(c.Close)
	return c
}

func startDev(b *testing.B, program string) *client.Client {
	dev := exec.Command(program, "dev", "--replicas", "3", "--dir", b.TempDir(), "--port", fmt.Sprint(*port), "--rules", "../testdata/plans/v1")
	output, err := dev.StdoutPipe()
	check(b, err)
	check(b, dev.Start())
	b.Cleanup(func() {
		dev.Process.Signal(os.Interrupt)
		dev.Wait()
	})
	_, err = bufio.NewReader(output).ReadString('\n')
	check(b, err)
	return connect(b, 0)
}

func openAccounts(b *testing.B, c *client.Client, midnight time.Time) {
	type opening struct {
		Account   string
		Count, At int64
	}
	var open sync.WaitGroup
	for i := range accounts / accountsEach {
		open.Add(1)
		send(b, c, "open", opening{fmt.Sprint(44770000 + i), accountsEach, midnight.UnixNano()}, open.Done)
	}
	open.Wait()
}

func send(b *testing.B, c *client.Client, method string, args any, done func()) {
	c.Go(client.Command{Method: method, Args: args}, func(a client.Answer, err error) {
		if (err != nil || a.Outcome != client.OK) && !b.Failed() {
			b.Errorf("%s got %+v, %v", method, a, err)
		}
		done()
	})
}

// pay is an open loop. It returns the waits, shortest first.
func pay(b *testing.B, c *client.Client, from time.Time) []time.Duration {
	type payment struct{ Account string }
	waits, busy := make([]time.Duration, calls), rand.NewZipf(rand.New(rand.NewPCG(1, 2)), 1.1, 1, accounts-1)
	var open sync.WaitGroup
	for i := range waits {
		due, n := from.Add(time.Duration(i)*time.Second/callsPerSecond), rand.Uint64N(accounts)
		if i%4 == 0 {
			n = busy.Uint64()
		}
		time.Sleep(time.Until(due))
		open.Add(1)
		send(b, c, "pay", payment{fmt.Sprint(44770000+n/accountsEach, "-", n%accountsEach)}, func() {
			waits[i] = time.Since(due)
			open.Done()
		})
	}
	open.Wait()
	slices.Sort(waits)
	return waits
}

// A follower tells of each line of the feed, with the key that it renews, until hear has had enough.
type follower func(b *testing.B, hear func(logged time.Time, paid bool, renewed []byte) (more bool)) error

func read(b *testing.B, name string, follow follower, midnight time.Time) {
	renewals, payments := make(map[string]bool, accounts), 0
	var lags []time.Duration
	var last time.Time
	err := follow(b, func(logged time.Time, paid bool, renewed []byte) bool {
		if paid {
			payments++
			lags = append(lags, time.Since(logged))
		}
		if renewed != nil && renewals[string(renewed)] {
			b.Errorf("%s renewed twice", renewed)
		} else if renewed != nil {
			renewals[string(renewed)], last = true, logged
		}
		return !b.Failed() && (payments < calls || len(renewals) < accounts)
	})
	if err != nil || b.Failed() {
		b.Errorf("over %s, the feed ended after %d payments and %d renewals: %v", name, payments, len(renewals), err)
		return
	}
	slices.Sort(lags)
	b.Logf("over %s, the lag's p99 is %v and the longest %v; the last renewal was logged after %v", name, lags[calls*99/100], lags[calls-1], last.Sub(midnight))
}

func followGRPC(b *testing.B, hear func(time.Time, bool, []byte) bool) error {
	for part, err := range connect(b, 1).Feed(b.Context(), client.FeedQuery{}) {
		if err != nil {
			return err
		}
		for _, w := range part.Writes {
			var renewed []byte
			for event := range w.AllEvents() {
				renewed = event.Key
			}
			if !hear(w.Time, w.Method == "pay", renewed) {
				return nil
			}
		}
	}
	return nil
}

// followHTTP reads at the replica that answers the calls. It only cuts up each line, or it would measure a parser of JSON.
func followHTTP(_ *testing.B, hear func(time.Time, bool, []byte) bool) error {
	response, err := http.Get("http://" + address(0) + "/v1/feed?after=0")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	lines := bufio.NewScanner(bufio.NewReaderSize(response.Body, 1<<20))
	field := func(start string) []byte {
		_, rest, _ := bytes.Cut(lines.Bytes(), []byte(start))
		text, _, _ := bytes.Cut(rest, []byte(`"`))
		return text
	}
	for lines.Scan() {
		var logged time.Time
		if logged.UnmarshalText(field(`"time":"`)) == nil && !hear(logged, string(field(`"method":"`)) == "pay", field(`"steps":[{"key":"`)) {
			return nil
		}
	}
	return fmt.Errorf("it was cut off: %v", lines.Err())
}
