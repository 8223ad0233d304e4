package story

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"

	"example.com/rulebook/internal/cluster"
)

type brokersKey struct{}

// brokers are those that a script has started, by address.
type brokers map[string]*kfake.Cluster

// [!] broker ADDRESS [CREDENTIALS] starts franz-go's Kafka broker for tests, or stops it. Its records outlast that.
// With a replica's credentials, it wants mutual TLS under their authority, and the user ann with the password secret.
func broker(ts *testscript.TestScript, negated bool, args []string) {
	all := ts.Value(brokersKey{}).(brokers)
	if negated {
		all[args[0]].Close()
		return
	}
	options := []kfake.Opt{
		kfake.NumBrokers(1), kfake.DefaultNumPartitions(4), kfake.DataDir(ts.MkAbs("broker-" + args[0])),
		kfake.ListenFn(func(network, _ string) (net.Listener, error) { return net.Listen(network, args[0]) }),
	}
	if len(args) > 1 {
		own, err := cluster.LoadCredentials(ts.MkAbs(args[1]))
		ts.Check(err)
		options = append(options, kfake.TLS(own.ServerTLS()), kfake.EnableSASL(), kfake.Superuser("SCRAM-SHA-512", "ann", "secret"))
	}
	b, err := kfake.NewCluster(options...)
	ts.Check(err)
	all[args[0]] = b
	ts.Defer(b.Close)
}

// delivered ADDRESS TOPIC FILE waits until a topic holds every line of a file of the feed, and checks that it holds
// nothing else. It joins pieces and drops repeats as docs/kafka.md tells consumers to, so each partition must be in order of index.
func delivered(ts *testscript.TestScript, _ bool, args []string) {
	consumer, err := kgo.NewClient(kgo.SeedBrokers(args[0]), kgo.ConsumeTopics(args[1]))
	ts.Check(err)
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	var want []string
	for line := range strings.Lines(ts.ReadFile(args[2])) {
		want = append(want, byKey(ts, line)...)
	}
	lines, highest, partitions, repeats := map[string]string{}, map[int32]string{}, map[string]int32{}, 0
	pieces := map[int32][]byte{}
	for len(lines) < len(want) {
		fetched := consumer.PollFetches(ctx)
		if ctx.Err() != nil {
			ts.Fatalf("only %d of %d writes were delivered", len(lines), len(want))
		}
		for _, r := range fetched.Records() {
			if len(r.Headers) > 2 && r.Headers[2].Key == "piece" {
				n, of, _ := strings.Cut(string(r.Headers[2].Value), "/")
				if n == "1" {
					pieces[r.Partition] = nil
				}
				if pieces[r.Partition] = append(pieces[r.Partition], r.Headers[3].Value...); n != of {
					continue
				}
				r.Value = pieces[r.Partition]
			}
			var w struct {
				Index uint64
				Keys  []string
				Steps []struct{ Key string }
			}
			ts.Check(json.Unmarshal(r.Value, &w))
			for _, step := range w.Steps {
				w.Keys = append(w.Keys, step.Key)
			}
			key, line := string(r.Key), string(r.Value)+"\n"
			partition, known := partitions[key]
			id := strings.Split(string(r.Headers[0].Value)+":1", ":") // its history, its index, and its part of the line
			place := fmt.Sprintf("%020d:%010s", w.Index, id[2])
			switch partitions[key] = r.Partition; {
			case key != cmp.Or(w.Keys...) || id[1] != fmt.Sprint(w.Index):
				ts.Fatalf("%s has the key %q and the id %s", line, key, r.Headers[0].Value)
			case known && key != "" && partition != r.Partition:
				ts.Fatalf("key %q is in two partitions", key)
			case place > highest[r.Partition]:
				lines[place], highest[r.Partition] = line, place
			case lines[place] != line:
				ts.Fatalf("%s comes late, and is no repeat", line)
			default:
				repeats++
			}
		}
	}
	for i, place := range slices.Sorted(maps.Keys(lines)) {
		if i == len(want) || lines[place] != want[i] {
			ts.Fatalf("the topic has %s, which is not line %d of %s", lines[place], i+1, args[2])
		}
	}
	fmt.Fprintf(ts.Stdout(), "%d writes, %d repeats\n", len(lines), repeats)
}

// byKey gives a line that has only steps as one for each of their keys.
func byKey(ts *testscript.TestScript, line string) (lines []string) {
	var w struct {
		Method string
		Steps  []json.RawMessage
	}
	if ts.Check(json.Unmarshal([]byte(line), &w)); w.Method != "" {
		return []string{line}
	}
	head, _, _ := strings.Cut(line, `"steps":`)
	places := map[string]int{}
	for _, text := range w.Steps {
		var step struct{ Key string }
		ts.Check(json.Unmarshal(text, &step))
		if at, seen := places[step.Key]; seen {
			lines[at] = fmt.Sprintf("%s,%s]}\n", strings.TrimSuffix(lines[at], "]}\n"), text)
		} else {
			places[step.Key], lines = len(lines), append(lines, fmt.Sprintf("%s\"steps\":[%s]}\n", head, text))
		}
	}
	return lines
}

// announced ADDRESS TOPIC FILE waits until a topic of events holds all those in a file of the feed. A consumer that drops
// repeats as docs/kafka.md says must then have had each key's events once, in their order, and no others.
func announced(ts *testscript.TestScript, _ bool, args []string) {
	want, got, missing := notices{}, notices{}, 0
	for text := range strings.Lines(ts.ReadFile(args[2])) {
		var line struct {
			emitter
			Index uint64
			Steps []emitter
		}
		ts.Check(json.Unmarshal([]byte(text), &line))
		for _, by := range append(line.Steps, line.emitter) {
			for _, n := range by.Events {
				want.add(notice{line.Index, cmp.Or(by.Key, n.Key), by.Time, n.Name, n.Value})
				missing++
			}
		}
	}
	fmt.Fprintf(ts.Stdout(), "%d events\n", missing)
	consumer, err := kgo.NewClient(kgo.SeedBrokers(args[0]), kgo.ConsumeTopics(args[1]))
	ts.Check(err)
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(context.Background(), Patience)
	defer cancel()
	for highest := (map[string]string{}); missing > 0 && ctx.Err() == nil; {
		for r := range consumer.PollFetches(ctx).RecordsAll() {
			var n notice
			if ts.Check(json.Unmarshal(r.Value, &n)); n.Key != string(r.Key) {
				ts.Fatalf("%s has the key %q", r.Value, r.Key)
			}
			if order := string(r.Headers[1].Value); order > highest[n.Key] {
				highest[n.Key] = order
				got.add(n)
				missing--
			}
		}
	}
	for key := range want {
		if got[key] != want[key] || missing != 0 {
			ts.Fatalf("with %d events missing, the key %q has had\n%sand not\n%s", missing, key, got[key], want[key])
		}
	}
}

// An emitter is a write or a step.
type emitter struct {
	Key, Time string
	Events    []notice
}

type notice struct {
	Index           uint64
	Key, Time, Name string
	Value           json.RawMessage
}

// notices has a line for each event, by key.
type notices map[string]string

func (all notices) add(n notice) {
	all[n.Key] += fmt.Sprintf("%d %s %s %s\n", n.Index, n.Time, n.Name, n.Value)
}
