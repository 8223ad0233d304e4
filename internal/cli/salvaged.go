package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"hash"
	"io"
	"math"
	"os"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/recent"
	"example.com/rulebook/internal/schema"
)

// A salvaged feed is a stream of gobs: the feed.Mark after which it begins, a salvagedWrite for each write, and one that ends it.
// The SHA-256 of them all follows.
// Lines of JSON would not do, since they lack the types that --quoted needs.
type salvagedWrite struct {
	feed.Write                   // without its types
	Rules      []byte            // the description of its version, if that is not the one before's
	StepRules  map[uint32][]byte // those of its steps' versions that the file has not had yet
	Unsure     bool              // it lies after the last final index
	End        bool              // this is no write, and its index is the file's last
}

// feedSaver writes a salvaged feed.
type feedSaver struct {
	file    *bufio.Writer
	gobs    *gob.Encoder // nil until it has begun
	sum     hash.Hash    // of the gobs
	history string
	// It begins after one index, and salvageCommand.bridge takes it through the other.
	after, through uint64
	version        uint32
	described      map[uint32]bool
	err            error
}

func (s *feedSaver) begin(after uint64) {
	s.sum, s.after, s.described = sha256.New(), after, map[uint32]bool{}
	s.gobs = gob.NewEncoder(io.MultiWriter(s.file, s.sum))
	s.err = s.gobs.Encode(feed.Mark{Through: after, History: s.history})
}

// add is called as a command is replayed.
func (s *feedSaver) add(m *machine.Machine, r *machine.Receipt, unsure bool) {
	w := salvagedWrite{Unsure: unsure}
	if !recent.WriteOf(m, r, &w.Write) {
		return
	}
	rules := func(version uint32) []byte {
		s.described[version] = true
		return m.Catalog().Versions[version-1].Description.Bytes()
	}
	if w.Method != "" && w.Version != s.version {
		s.version, w.Rules = w.Version, rules(w.Version)
	}
	w.StepRules = map[uint32][]byte{}
	for version := range w.Versions() {
		if !s.described[version] {
			w.StepRules[version] = rules(version)
		}
	}
	w.Args.Type, w.Reply.Type = nil, nil
	for e := range w.AllEvents() {
		e.Value.Type = nil
	}
	s.err = cmp.Or(s.err, s.gobs.Encode(w))
}

func (s *feedSaver) end(index uint64) error {
	s.err = cmp.Or(s.err, s.gobs.Encode(salvagedWrite{Write: feed.Write{Index: index}, End: true}))
	_, err := s.file.Write(s.sum.Sum(nil))
	return cmp.Or(s.err, err, s.file.Flush())
}

// checkedGobs reads a whole salvaged feed before it gives any of it, since a write that was sent cannot be taken back.
func checkedGobs(file *os.File) (*gob.Decoder, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	size, sum := max(info.Size()-sha256.Size, 0), sha256.New()
	if _, err := io.CopyN(sum, file, size); err != nil {
		return nil, err
	}
	saved, err := io.ReadAll(file)
	if err == nil && !bytes.Equal(saved, sum.Sum(nil)) {
		err = fmt.Errorf("%s is damaged or cut short, or is neither an archive nor the FILE.feed of a salvage. Nothing was read from it: copy it again, or salvage again", file.Name())
	}
	return gob.NewDecoder(io.NewSectionReader(file, 0, size)), err
}

// readSalvaged sends the parts of a salvaged feed that a query asks for. FromNow means from its beginning.
func readSalvaged(ctx context.Context, path string, q client.FeedQuery, send func(client.FeedPart)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	gobs, err := checkedGobs(file)
	if err != nil {
		return err
	}
	var begins feed.Mark
	until := cmp.Or(q.Until, math.MaxUint64)
	if err := gobs.Decode(&begins); err != nil {
		return fmt.Errorf("%s is neither an archive nor the FILE.feed of a salvage: %w", path, err)
	}
	switch {
	case q.History != begins.History && (q.History != "" || q.After > 0):
		return fmt.Errorf("%s holds history %s, which --history or the exporter's cursor must name", path, begins.History)
	case q.FromNow:
		q.After = begins.Through
	case q.After < begins.Through:
		return fmt.Errorf("%s begins after index %d, and not %d: first read on to there from the old archive. If that ends earlier, salvage again with --archive", path, begins.Through, q.After)
	}
	if until < q.After {
		return fmt.Errorf("--until %d lies before index %d, after which the feed would begin", until, q.After)
	}
	part := client.FeedPart{Mark: begins}
	rules := map[uint32]*schema.Description{}
	for ctx.Err() == nil {
		var w salvagedWrite
		if err = gobs.Decode(&w); err == nil && !w.End {
			err = w.retype(rules)
		}
		switch {
		case err != nil:
			return fmt.Errorf("%s is damaged or cut short: %w", path, err)
		case w.End && w.Index < max(q.After, q.Until):
			return fmt.Errorf("%s ends at index %d, before %d", path, w.Index, max(q.After, q.Until))
		case w.End || w.Index > until:
			part.Through = min(w.Index, until)
			send(part)
			return nil
		case w.Index <= q.After && w.Unsure:
			return fmt.Errorf("the write at index %d of %s was not final, so the one that you have read there may be another. Reverse what you have read after final_index, and begin after that, with --reset for an exporter", w.Index, path)
		case w.Index > q.After && q.Match(&w.Write):
			if part.Writes, part.Through = append(part.Writes, w.Write), w.Index; len(part.Writes) == partWrites {
				send(part)
				part.Writes = nil
			}
		}
	}
	return context.Cause(ctx)
}

// retype adds the write's descriptions to those that came before, and gives it its types.
func (w *salvagedWrite) retype(rules map[uint32]*schema.Description) (err error) {
	if w.Rules != nil {
		if rules[w.Version], err = schema.Parse(w.Rules); err != nil {
			return err
		}
	}
	for version, encoded := range w.StepRules {
		if rules[version], err = schema.Parse(encoded); err != nil {
			return err
		}
	}
	return w.SetTypes(func(version uint32) *schema.Description { return rules[version] })
}
