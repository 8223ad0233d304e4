// Package feedcheck holds the feed to what the clients were told, command for command.
//
// While the load runs, a Recording keeps a few hashes of each write that a reader gets. Afterwards the
// history is replayed beside it. Every answered write must be there, once and in order, with the same
// receipt and arguments, and the keys of its accounts. Anything else in the feed must have the
// arguments of a write whose client never learned its fate.
//
// It also collects the steps and events, for package check to hold to the model's.
package feedcheck

import (
	"bufio"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/zeebo/xxh3"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/drill/figures"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

const kind = "feed"

// entry is what is kept of a write. The parts are hashed apart, so that a violation can say which is wrong.
type entry [4]uint64

const (
	index = iota
	receipt
	call
	keys // all of them if it succeeded, or else only the first; 0 for none
)

// Recording is the feed as one reader got it. Its file has no name, so it vanishes with the process.
type Recording struct {
	Lag   figures.Histogram // from each write's logged time
	Steps *Steps            // or nil, if the rules have none

	violations *check.Violations
	file       *os.File
	writer     *bufio.Writer
	through    uint64
	text       []byte
}

// Record begins a recording after an index, in the folder dir.
func Record(dir string, after uint64, violations *check.Violations) (*Recording, error) {
	file, err := os.CreateTemp(dir, "feed")
	if err != nil {
		return nil, err
	}
	return &Recording{violations: violations, file: file, writer: bufio.NewWriterSize(file, 1<<20), through: after}, os.Remove(file.Name())
}

// Close discards the recording.
func (rec *Recording) Close() error { return rec.file.Close() }

var fates = map[feed.Outcome]history.Fate{feed.OK: history.OK, feed.Declined: history.Declined, feed.Failed: history.Failed}

// Add takes the next part.
func (rec *Recording) Add(part *client.FeedPart) {
	for i := range part.Writes {
		w := &part.Writes[i]
		if w.Index <= rec.through {
			rec.violations.Addf(kind, "%s sent index %d when the feed was already through %d", part.Replica, w.Index, rec.through)
			continue
		}
		rec.through = w.Index
		if rec.Steps != nil {
			rec.Steps.add(w, rec.violations)
			if w.Method == "" || w.Method == "enrol" { // neither is part of the load
				continue
			}
		}
		rec.Lag.Add(part.Now.Sub(w.Time))
		told := history.Receipt{Fate: fates[w.Outcome], Version: w.Version, Time: w.Time.UnixNano(), Reason: []byte(w.Reason), Reply: w.Reply.Wire}
		e := entry{w.Index, rec.hashReceipt(&told), rec.hashCall(w.Method, w.Args.Wire), rec.hashKeys(accountsOf(w), told.Fate)}
		rec.text, _ = binary.Append(rec.text[:0], binary.LittleEndian, e[:])
		rec.writer.Write(rec.text) // Check hears of any error.
	}
	if part.Through < rec.through {
		rec.violations.Addf(kind, "%s sent a mark at %d when the feed was already through %d", part.Replica, part.Through, rec.through)
	}
	rec.through = max(rec.through, part.Through)
}

// accountsOf leaves out the keys that are IMSIs.
func accountsOf(w *feed.Write) [][]byte {
	if w.Method == "swap_sim" {
		return w.Keys[:min(1, len(w.Keys))]
	}
	return w.Keys
}

func (rec *Recording) hashReceipt(r *history.Receipt) uint64 {
	b := binary.AppendVarint(binary.AppendUvarint(append(rec.text[:0], byte(r.Fate)), uint64(r.Version)), r.Time)
	rec.text = append(append(append(b, r.Reason...), 0), r.Reply...)
	return xxh3.Hash(rec.text)
}

func (rec *Recording) hashCall(method string, args []byte) uint64 {
	rec.text = append(append(append(rec.text[:0], method...), 0), args...)
	return xxh3.Hash(rec.text)
}

// hashKeys allows for a call that stops early, and so does not touch all its accounts.
func (rec *Recording) hashKeys(list [][]byte, fate history.Fate) (hash uint64) {
	for _, key := range list {
		if hash = xxh3.HashSeed(key, hash); fate != history.OK {
			break
		}
	}
	return hash
}

// Check compares the recording with a history, given the description of the last version. It returns the writes that matched.
func (rec *Recording) Check(ctx context.Context, log *history.Log, people workload.Population, rules *client.Description) (matched int, err error) {
	if err := rec.writer.Flush(); err != nil {
		return 0, fmt.Errorf("saving the feed: %w", err)
	}
	c := comparison{Recording: rec, people: people, rules: rules, unknown: map[uint64]int{}}
	c.reader = bufio.NewReaderSize(io.NewSectionReader(rec.file, 0, math.MaxInt64), 1<<20)
	if err := log.Scan(ctx, c.noteUnknown); err != nil {
		return 0, err
	}
	c.advance()
	if err := log.Replay(ctx, c.compare); err != nil {
		return 0, err
	}
	c.passUnanswered(math.MaxUint64)
	return c.matched, c.err
}

type comparison struct {
	*Recording
	people  workload.Population
	rules   *client.Description
	unknown map[uint64]int // writes whose fate is, by the hash of their call

	reader  *bufio.Reader
	next    entry // past the end, its index is the highest there is
	args    []byte
	matched int
	err     error
}

func (c *comparison) advance() {
	if err := binary.Read(c.reader, binary.LittleEndian, c.next[:]); err != nil {
		if c.next[index] = math.MaxUint64; err != io.EOF {
			c.err = fmt.Errorf("reading the feed back: %w", err)
		}
	}
}

// callOf encodes by the last version, since an argument never changes its number or its kind.
func (c *comparison) callOf(op workload.Op) uint64 {
	args := c.people.Args(op)
	if method := c.rules.Find(args.Method()); method != nil {
		c.args, _ = method.Args.Marshal(c.args[:0], args) // if they do not fit, the hash will differ
	}
	return c.hashCall(args.Method(), c.args)
}

func (c *comparison) noteUnknown(r *history.Record) {
	if r.Fate == history.Unknown && !r.Op.Kind.ReadOnly() {
		c.unknown[c.callOf(r.Op)]++
	}
}

// passUnanswered accounts for the feed's writes before an index, of which no client was told.
func (c *comparison) passUnanswered(before uint64) {
	for ; c.next[index] < before; c.advance() {
		if c.unknown[c.next[call]]--; c.unknown[c.next[call]] < 0 {
			c.violations.Addf(kind, "it has a write at index %d that no client was told of, and none can have sent unawares", c.next[index])
		}
	}
}

func (c *comparison) compare(r *history.Record) {
	if r.Op.Kind.ReadOnly() {
		return
	}
	var accounts [][]byte
	for account := range r.Op.Accounts {
		accounts = append(accounts, []byte(c.people.Name(account)))
	}
	c.passUnanswered(r.Index)
	got, wrong := c.next, ""
	switch {
	case got[index] != r.Index:
		wrong = "lacks it"
	case got[receipt] != c.hashReceipt(&r.Receipt):
		wrong = "has another receipt"
	case got[call] != c.callOf(r.Op):
		wrong = "has another method or other arguments"
	case got[keys] != c.hashKeys(accounts, r.Fate) && (r.Fate == history.OK || got[keys] != 0):
		wrong = "has other keys"
	default:
		c.matched++
	}
	if wrong != "" {
		args := c.people.Args(r.Op)
		c.violations.Addf(kind, "%s %+v got %v, and the feed %s", args.Method(), args, &r.Receipt, wrong)
	}
	if got[index] == r.Index {
		c.advance()
	}
}
