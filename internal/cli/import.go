package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/export"
	"example.com/rulebook/internal/importer"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/schema"
)

// importing is what init and dev share: the file whose entries a new cluster starts with.
type importing struct {
	Import  string   `placeholder:"FILE" help:"Start with the entries of an export, or of JSON lines or CSV. A name that ends in .gz or .zst is decompressed."`
	Expect  []string `sep:"none" placeholder:"TOTAL=N" help:"Make no cluster unless the imported entries have just this total. Give one for each."`
	Layout  []string `placeholder:"[TABLE=]N" help:"The layout of a table's rows in the file, or of its records, if its lines do not say. Exports of release 1.4.0 and before do not."`
	Discard []string `placeholder:"NAME" help:"Leave out old rows that a migration had kept, as TABLE@N, or a TABLE or timers.NAME that the rules lack."`
	Rejects string   `placeholder:"FILE" help:"Write each bad row here, with its line and reason, and import the rest. Otherwise a bad row leaves no cluster."`

	expected map[string]*big.Int
	layouts  map[string]uint32
	summary  *importer.Summary
}

// shownRejects is how many are printed.
const shownRejects = 10

// filler checks the flags, and returns nil if there is nothing to import.
func (c *importing) filler(ctx context.Context, out *output, pause bool) (node.Filler, error) {
	if c.Import == "" {
		if len(c.Expect)+len(c.Layout)+len(c.Discard) > 0 || c.Rejects != "" {
			return nil, errors.New("--expect, --layout, --discard and --rejects go with --import")
		}
		return nil, nil
	}
	c.expected = map[string]*big.Int{}
	for _, text := range c.Expect {
		name, digits, _ := strings.Cut(text, "=")
		total, ok := new(big.Int).SetString(digits, 10)
		if !ok || c.expected[name] != nil {
			return nil, fmt.Errorf("--expect %s: give each total once, as a whole number in the rules' unit, such as money=5000000", text)
		}
		c.expected[name] = total
	}
	c.layouts = map[string]uint32{}
	for _, text := range c.Layout {
		table, digits, named := strings.Cut(text, "=")
		if !named {
			table, digits = schema.RecordTable, text
		}
		layout, err := strconv.ParseUint(digits, 10, 32)
		if _, given := c.layouts[table]; err != nil || given {
			return nil, fmt.Errorf("--layout %s: give each table's once, such as 2 for the records, or plan=1", text)
		}
		c.layouts[table] = uint32(layout)
	}
	from, err := os.Stat(c.Import)
	if err != nil {
		return nil, err
	}
	if to, err := os.Stat(c.Rejects); err == nil && (os.SameFile(from, to) || !to.Mode().IsRegular()) {
		return nil, fmt.Errorf("--rejects would replace %s: name another file", c.Rejects)
	}
	return func(m *machine.Machine, loader lifecycle.Loader) error {
		if pause {
			defer m.PauseBackground()
		}
		if err := c.fill(ctx, out, m, loader, pause); err != nil {
			return fmt.Errorf("%s was not imported, and no cluster was made: %w", c.Import, err)
		}
		return nil
	}, nil
}

func (c *importing) fill(ctx context.Context, out *output, m *machine.Machine, loader lifecycle.Loader, pause bool) (err error) {
	totals := m.Catalog().Active().Description.Totals
	for _, name := range slices.Sorted(maps.Keys(c.expected)) {
		if !slices.Contains(totals, name) {
			return fmt.Errorf("the rules have no total %q: theirs are %q", name, totals)
		}
	}
	out.say("Importing %s.", c.Import)
	if c.Rejects == "" {
		err = c.read(ctx, out, m, loader, io.Discard)
	} else {
		removeDrafts(c.Rejects)
		err = durable.OS.Replace(c.Rejects, 0o600, func(file *os.File) error {
			rejects := bufio.NewWriter(file)
			return errors.Join(c.read(ctx, out, m, loader, rejects), rejects.Flush())
		})
	}
	if errors.Is(err, machine.ErrOverQuota) {
		return fmt.Errorf("%w: give a larger one with `rulebook init --records`", err)
	} else if err != nil {
		return err
	}
	c.show(out, pause)
	return c.verdict()
}

// removeDrafts removes what killed imports have left of a file of rejects, which holds subscribers' data.
func removeDrafts(path string) {
	folder := filepath.Dir(path)
	names, _ := durable.OS.FS.List(folder) // Writing the file will fail in the same way.
	for _, name := range names {
		if strings.HasPrefix(name, filepath.Base(path)+durable.Unfinished+"-") {
			os.Remove(filepath.Join(folder, name))
		}
	}
}

func (c *importing) read(ctx context.Context, out *output, m *machine.Machine, loader lifecycle.Loader, rejects io.Writer) error {
	file, err := openUnlessEnded(ctx, c.Import)
	if err != nil {
		return err
	}
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })() // which ends a wait for a pipe
	text, err := export.CompressionOf(c.Import).Open(file)
	if err != nil {
		return err
	}
	defer text.Close()
	lines, shown, shownAt := json.NewEncoder(rejects), 0, time.Now()
	lines.SetEscapeHTML(false)
	c.summary, err = importer.Read(ctx, m, text, importer.Options{
		Loader: loader, Now: time.Now(), Layouts: c.layouts, Discard: trimmed(c.Discard),
		Reject: func(r importer.Reject) error {
			if shown++; shown <= shownRejects {
				out.say("line %d: %s", r.Line, r.Reason)
			} else if c.Rejects == "" {
				return fmt.Errorf("over %d rows are bad. Mend them, or pass --rejects FILE to list them all and import the rest", shownRejects)
			}
			return lines.Encode(r)
		},
		Progress: func(rows uint64) {
			if time.Since(shownAt) >= logEvery {
				out.say("read %s", counted(rows, "row"))
				shownAt = time.Now()
			}
		},
	})
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	} else if errors.Is(err, io.ErrUnexpectedEOF) {
		return errors.New("it ends too soon, as if it had been cut short: copy it again")
	}
	return err
}

// openUnlessEnded gives up when the context ends. Opening a pipe waits for its writer, and nothing else interrupts that.
func openUnlessEnded(ctx context.Context, path string) (*os.File, error) {
	var file *os.File
	opened := make(chan error, 1)
	go func() {
		var err error
		file, err = os.Open(path)
		opened <- err
	}()
	select {
	case err := <-opened:
		return file, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (c *importing) show(out *output, pause bool) {
	s := c.summary
	out.say("Read %s: %s good, and %s rejected.", counted(s.Entries+s.Rejected, "row"), count(s.Entries), count(s.Rejected))
	for _, name := range slices.Sorted(maps.Keys(s.Totals)) {
		out.say("Total %s: %v", name, s.Totals[name])
	}
	if len(s.Missing) > 0 {
		out.say("Fields that were left out are zero or empty: %s.", listCounts(s.Missing))
	}
	if len(s.OldRows) > 0 {
		out.say("The rows and timers that were discarded stay only in the file: %s.", listCounts(s.OldRows))
	}
	switch {
	case pause:
		out.say("The timers wait for `rulebook timers resume`. A call still runs those of its keys. Overdue: %s.", listCounts(s.Overdue))
	case len(s.Overdue) > 0:
		out.say("Overdue timers will run as soon as the cluster starts, unless you import with --pause: %s.", listCounts(s.Overdue))
	}
}

func listCounts(counts map[string]uint64) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprintf("%s (%s)", name, count(counts[name])))
	}
	if len(parts) == 0 {
		return "none"
	}
	return strings.Join(parts, ", ")
}

func (c *importing) verdict() error {
	s := c.summary
	switch {
	case s.Rejected > 0 && c.Rejects == "":
		return errors.New("it has bad rows. Mend them, or pass --rejects FILE to import the rest")
	case s.Entries == 0:
		return errors.New("it has no good row")
	}
	for _, name := range slices.Sorted(maps.Keys(c.expected)) {
		if got, want := s.Totals[name], c.expected[name]; got.Cmp(want) != 0 {
			return fmt.Errorf("the total %s is %v, and you expected %v, a difference of %v", name, got, want, new(big.Int).Sub(got, want))
		}
	}
	return nil
}
