package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/rig"
)

// shelf is an archive, and the two processes that write it.
type shelf struct {
	credentials string
	folder      string // or a place in S3
	archivers   []*rig.Process
	from        uint64 // it must hold every later index
	history     string // in which from counts, if an override came before: a reader must then name it
}

func (a *audit) startArchive() *shelf { return a.startArchiveAt(must(os.MkdirTemp(*dir, "archive-"))) }

func (a *audit) startArchiveAt(place string) *shelf { return a.startArchiveBy(a.Binary, place) }

// startArchivers returns once both are ready.
func (a *audit) startArchivers(program, place string) *shelf {
	s := &shelf{folder: place}
	_, credentials := a.admit("--archiver")
	s.credentials = credentials
	for n := range 2 {
		p := a.Program(fmt.Sprint(credentials, ".archiver", n), program, "archive", "--to", s.folder, "--snapshot-every", "15s", "--credentials", credentials)
		check(p.Start(2))
		s.archivers = append(s.archivers, p)
	}
	for _, p := range s.archivers {
		if !eventually(patience, func() bool { return strings.Contains(string(must(os.ReadFile(p.Log()))), "ready") }) {
			a.fail("archive", "%s never says ready", p.Log())
		}
	}
	return s
}

func (a *audit) startArchiveBy(program, place string) *shelf {
	s := a.startArchivers(program, place)
	a.mustServe("an archive has begun")
	s.from = a.highest.Load()
	if len(a.history.Overrides) > 0 {
		s.history = a.latestHistory()
	}
	return s
}

// bounce kills a program and starts it again. It must not have ended by itself.
func (a *audit) bounce(what string, p *rig.Process) {
	if !p.Running() {
		a.fail(what, "it ended by itself: see %s", p.Log())
	}
	a.did("kill " + what)
	rig.Crash(p)
	check(p.Start(2))
}

// export writes every record, and keeps them for the check.
func (a *audit) export(flags ...string) history.Export {
	x, err := a.tryExport(flags...)
	if err != nil {
		a.fail("export", "%v: %v", flags, err)
	}
	return x
}

// tryExport is an export that may be refused.
func (a *audit) tryExport(flags ...string) (x history.Export, _ error) {
	var told struct {
		Index   uint64
		Version uint32
		Records int
		Totals  struct{ Money int64 }
	}
	file := filepath.Join(*dir, "export.jsonl")
	defer os.Remove(file)
	if err := a.cli(&told, append([]string{"export", file}, flags...)...); err != nil {
		return x, err
	}
	x = history.Export{Via: fmt.Sprint("export ", flags), Index: told.Index, Version: told.Version, Money: told.Totals.Money, Records: map[string]history.Record{}}
	text := must(os.ReadFile(file))
	for line := range bytes.Lines(text) {
		var one struct {
			Key    string
			Record struct {
				history.Record
				Notes []byte // zeros, which end the record, so that flip_bit hits them
			}
		}
		check(json.Unmarshal(line, &one))
		if r := one.Record; !bytes.Equal(r.Notes, make([]byte, history.NotesIn(r.Layout))) {
			a.fail("export", "%s has spoilt notes: %s", x.Via, line)
		}
		x.Records[one.Key] = one.Record.Record
	}
	if lines := bytes.Count(text, []byte("\n")); lines != len(x.Records) || lines != told.Records {
		a.fail("export", "%s has %d lines and %d keys, and claims %d", x.Via, lines, len(x.Records), told.Records)
	}
	a.say("  %s: %d records at index %d", x.Via, len(x.Records), x.Index)
	a.history.Exports = append(a.history.Exports, x)
	return x, nil
}

// archive keeps an archive through rewrites and faults, while its archivers are killed in turn, and exports the live state in a sweep.
func (a *audit) archive() {
	var waits []func() error
	s := a.startArchive()
	for round := range 4 {
		a.sweeping(&waits)
		if answered := a.highest.Load(); round%2 == 0 && a.export("--timeout", "1m").Index < answered {
			a.fail("export", "it lacks index %d, which had been answered", answered)
		}
		a.strike(a.lineup())
		a.linger(time.Second)
		a.bounce("archive", s.archivers[round%2])
		a.mustRecover("a fault beside an archive")
	}
	a.mustAllSucceed(waits)
	index := a.checkArchive(s)
	a.mustRestore(s, index)
}

// closeArchive requires an archive to reach an index and to be whole, and ends its archivers.
func (a *audit) closeArchive(s *shelf, last uint64) {
	if !eventually(patience, func() bool {
		list := a.account(voters[a.random.IntN(len(voters))]).Archives
		return slices.ContainsFunc(list, func(x status.Archive) bool { return x.Name == s.folder && x.Index >= last })
	}) {
		a.fail("archive", "it does not reach index %d: %+v", last, a.account(voters[0]).Archives)
	}
	for _, p := range s.archivers {
		if !p.Running() {
			a.fail("archive", "it ended by itself: see %s", p.Log())
		}
	}
	rig.Crash(s.archivers...)
	if _, err := a.Run("verify", s.folder, "--json"); err != nil {
		a.fail("archive", "%v", err)
	}
}

// retireArchive lets the replicas drop the log that they keep for an archive.
func (a *audit) retireArchive(s *shelf) {
	a.mustRecover("an archive")
	if err := a.cli(nil, "archive", "--to", s.folder, "--retire"); err != nil {
		a.fail("archive", "%v", err)
	}
}

// checkArchive requires an archive to catch up and to be whole. It takes the feed and some states from it, and returns the index of one.
func (a *audit) checkArchive(s *shelf) (index uint64) {
	last := a.highest.Load()
	a.closeArchive(s, last)
	r := history.Reading{Via: "the archive", After: s.from, Through: s.from}
	text, err := a.Run("feed", "--archive", s.folder, "--after", fmt.Sprint(s.from), "--until", fmt.Sprint(last), "--history="+s.history)
	if a.scan(&r, "", bytes.NewReader(text)); err != nil {
		a.fail("archive", "%v", err)
	} else {
		r.Through = last
	}
	a.keepReading(r)

	indexes := []uint64{last, s.from + a.random.Uint64N(last-s.from+1), s.from + a.random.Uint64N(last-s.from+1)}
	if v := a.active(); v.First > s.from+1 && v.First+500 < last {
		indexes = append(indexes, v.First-1, v.First+a.random.Uint64N(500))
		if x := a.export("--from", s.folder, "--before-version", fmt.Sprint(v.Number)); x.Version != v.Number-1 || x.Index >= v.First {
			a.fail("export", "before version %+v came index %d of version %d", v, x.Index, x.Version)
		}
	}
	for _, index = range indexes {
		if x := a.export("--from", s.folder, "--until-index", fmt.Sprint(index)); x.Index != index {
			a.fail("export", "index %d was asked for, and %d was given", index, x.Index)
		}
	}
	if _, err := a.Run("export", filepath.Join(*dir, "future.jsonl"), "--from", s.folder, "--until-index", fmt.Sprint(last+10_000_000)); err == nil {
		a.fail("export", "it gave an index that the archive lacks")
	}
	return index
}

// mustRestore serves an archive's state as another cluster, with the state on one disk. Its records must be those of that index,
// and a write from before it must get its first answer.
func (a *audit) mustRestore(s *shelf, index uint64) {
	b, end := a.annex("restore", s.folder, "--credentials", a.home+"/operator", "--until-index", fmt.Sprint(index), "--state-on", roster[a.random.IntN(len(voters))])
	defer end()
	if x := b.export("--timeout", "1m"); x.Index > 0 {
		x.Via, x.Index = "a restored cluster", index // only reads and sweeps have run since
		a.history.Exports = append(a.history.Exports, x)
	}
	a.mu.Lock()
	var earlier []history.Command
	for _, c := range slices.Backward(a.history.Commands) {
		if answer := c.Answer(); keyed(c) && !c.Foreign && answer != nil && answer.Index <= index && len(earlier) < 200 {
			earlier = append(earlier, *c)
		}
	}
	a.mu.Unlock()
	b.deadline = a.deadline
	for _, c := range earlier {
		first := *c.Answer()
		if c.Attempts = nil; !b.insistOn(voters, &c, patience) || *c.Answer() != first {
			a.fail("restore", "%+v was answered %+v before the restore", c, first)
			break
		}
	}
	if b.status(0).History == a.latestHistory() {
		a.fail("history", "a restore kept the name %s", a.latestHistory())
	}
	a.violations = append(a.violations, b.violations...)
}

// kafka kills the exporter, the replicas and the brokers' connections. Every write must reach the topic, with the same id and text each time,
// and one account's must first arrive in order.
func (a *audit) kafka() {
	s := a.startArchive()
	defer rig.Crash(s.archivers...)
	brokers := must(kfake.NewCluster(kfake.NumBrokers(3), kfake.DefaultNumPartitions(4)))
	defer brokers.Close()
	_, credentials := a.admit("--read", "feed")
	exporter := a.Program(s.folder+".kafka", a.Binary, "kafka", "--brokers", strings.Join(brokers.ListenAddrs(), ","),
		"--after", fmt.Sprint(s.from), "--history", a.latestHistory(), "--archive", s.folder, "--credentials", credentials)
	check(exporter.Start(2))
	defer rig.Crash(exporter)
	var waits []func() error
	for round := range 5 {
		a.sweeping(&waits)
		a.linger(2 * time.Second)
		for range 3 {
			brokers.ControlKey(int16(kmsg.Produce), func(kmsg.Request) (kmsg.Response, error, bool) { return nil, os.ErrClosed, true })
		}
		brokers.ShufflePartitionLeaders()
		a.linger(time.Second)
		a.bounce("kafka", exporter)
		if round == 3 { // so that it needs the archive
			rig.Crash(exporter)
			time.Sleep(2 * time.Second)
			a.startSnapshots(members...)()
			a.kill(members...)
			a.start(members...)
			a.mustRecover("a power cut")
			check(exporter.Start(2))
		}
		a.strike(a.lineup())
		a.mustRecover("a fault beside the exporter")
	}
	a.mustAllSucceed(waits)
	last := a.command("topup", history.Args{Account: "a0", Amount: 1})
	a.insistAll([]*history.Command{last})
	a.keepReading(a.consume(brokers.ListenAddrs(), s.from, last.Answer().Index))
}

// consume reads the topic until every partition has passed an index, and returns the writes up to it.
func (a *audit) consume(brokers []string, after, through uint64) history.Reading {
	consumer := must(kgo.NewClient(kgo.SeedBrokers(brokers...), kgo.ConsumeTopics("rulebook")))
	defer consumer.Close()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	r := history.Reading{Via: "Kafka", After: after, Through: through}
	texts, latest, passed, repeats := map[uint64]string{}, map[string]uint64{}, map[int32]bool{}, 0
	for len(passed) < 4 && ctx.Err() == nil {
		for _, record := range consumer.PollFetches(ctx).Records() {
			var l line
			check(json.Unmarshal(record.Value, &l))
			text, key := fmt.Sprint(record.Headers, string(record.Value)), string(record.Key)
			switch id := fmt.Sprint(a.latestHistory(), ":", l.Index); {
			case l.Index > through:
				passed[record.Partition] = true
			case texts[l.Index] == text:
				repeats++
			case texts[l.Index] != "" || l.Index < latest[key] || key != l.Args.Account || len(record.Headers) == 0 || string(record.Headers[0].Value) != id:
				a.fail("kafka", "after index %d, key %s has %s, and had %q", latest[key], key, text, texts[l.Index])
				return history.Reading{}
			default:
				texts[l.Index], latest[key], r.Writes = text, l.Index, append(r.Writes, l.write())
			}
		}
	}
	a.say("  Kafka has %d writes and %d repeats", len(r.Writes), repeats)
	slices.SortFunc(r.Writes, func(v, w history.Write) int { return cmp.Compare(v.Index, w.Index) })
	return r
}
