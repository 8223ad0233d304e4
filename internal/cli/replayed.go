package cli

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api/feed"
	"example.com/rulebook/internal/cli/batch"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/rerate"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/words"
)

// replayReport sums up what a replay has found.
type replayReport struct {
	First      uint64 `json:"first_index"`
	Last       uint64 `json:"last_index"`
	Calls      uint64 `json:"calls"` // that ran again
	NewlyOK    uint64 `json:"newly_ok"`
	NewlyNotOK uint64 `json:"newly_not_ok"`
	Paid       uint64 `json:"refunds_paid"` // before this replay

	Keys    uint64                       `json:"keys"` // that would differ
	InDoubt uint64                       `json:"in_doubt"`
	Totals  map[string]*totalDifferences `json:"totals"`
	Flows   []replayedFlow               `json:"flows,omitempty"`
	Refunds *keysAmount                  `json:"refunds,omitempty"`
	Seconds float64                      `json:"seconds"`

	totals, doubts []string
	by, file       string
}

// totalDifferences divides the keys by what they would have of one total. The first two leave out those in doubt.
type totalDifferences struct {
	Higher  keysAmount `json:"higher"`
	Lower   keysAmount `json:"lower"`
	InDoubt keysAmount `json:"in_doubt"`
}

type keysAmount struct {
	Keys   uint64  `json:"keys"`
	Amount big.Int `json:"amount"`
}

func (k *keysAmount) add(amount *big.Int) {
	k.Keys++
	k.Amount.Add(&k.Amount, amount)
}

type replayedFlow struct {
	Cause string          `json:"cause"`
	By    json.RawMessage `json:"by,omitempty"`
	Runs  uint64          `json:"runs"`
	Total string          `json:"total"`
	Was   *big.Int        `json:"was"`
	Would *big.Int        `json:"would"`
}

// writtenByReplay matches the start of either kind of file.
var writtenByReplay = regexp.MustCompile(`^$|^\{"key":".*","totals":\{|^\{"account":".*,"incident":"version-`)

// checkFiles fails before a long replay could end in files that cannot be written.
func (c *replayCommand) checkFiles() error {
	if c.Output != "" && filepath.Clean(c.Output) == filepath.Clean(c.Refunds) {
		return errors.New("-o and --refunds name the same file")
	}
	for _, path := range []string{c.Output, c.Refunds} {
		if path == "" {
			continue
		}
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return err
		}
		if info, err := os.Stat(path); err == nil && (!info.Mode().IsRegular() || !writtenByReplay.Match(startOf(path))) {
			return fmt.Errorf("%s exists, and no replay wrote it, so it was left as it is: choose another name", path)
		}
	}
	return nil
}

func startOf(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return []byte(err.Error())
	}
	defer file.Close()
	start, _ := io.ReadAll(io.LimitReader(file, 4096))
	return start
}

// shownDoubts is how many keys in doubt are named on the terminal.
const shownDoubts = 10

func (c *replayCommand) report(out *output, found *rerate.Report, history string, took time.Duration) error {
	r := &replayReport{
		First: found.First, Last: found.Last, Calls: found.Calls, NewlyOK: found.NewlyOK, NewlyNotOK: found.NewlyNotOK, Paid: found.Refunds,
		Keys: uint64(len(found.Differences)), Totals: map[string]*totalDifferences{}, Seconds: took.Seconds(), totals: found.Totals, by: c.By, file: c.Refunds,
	}
	for _, name := range found.Totals {
		r.Totals[name] = new(totalDifferences)
	}
	for _, d := range found.Differences {
		r.count(&d, found.Total)
	}
	for _, f := range found.Flows {
		for i, name := range found.FlowTotals {
			r.Flows = append(r.Flows, replayedFlow{f.Cause, json.RawMessage(f.By), f.Runs, name, &f.Was[i], &f.Would[i]})
		}
	}
	out.warn(c.cautions(found))
	if c.Output != "" {
		if err := writeLines(c.Output, found, func(line []byte, d *rerate.Difference) []byte { return appendDifference(line, d, found.Totals) }); err != nil {
			return err
		}
	}
	if c.Refunds != "" {
		if err := c.writeRefunds(r, found, history); err != nil {
			return fmt.Errorf("%s was not written: %w", c.Refunds, err)
		}
	}
	return out.result(r, r.show)
}

func (r *replayReport) count(d *rerate.Difference, paid int) {
	if d.Doubt != "" {
		if r.InDoubt++; r.InDoubt <= shownDoubts {
			r.doubts = append(r.doubts, fmt.Sprintf("%q: %s", d.Key, d.Doubt))
		}
	}
	for i, name := range r.totals {
		switch t, amount := r.Totals[name], &d.Totals[i]; {
		case d.Doubt != "" && i == paid:
			t.InDoubt.add(new(big.Int).Add(amount, &d.Moved))
		case d.Doubt != "":
			t.InDoubt.add(amount)
		case amount.Sign() > 0:
			t.Higher.add(amount)
		case amount.Sign() < 0:
			t.Lower.add(amount)
		}
	}
}

func (c *replayCommand) cautions(found *rerate.Report) (warnings []string) {
	versions, active := found.Catalog.Versions, found.Catalog.Active()
	for _, later := range versions[c.Version[0]:] {
		repeats := func(v uint32) bool { return v < later.Number && versions[v-1].Module == later.Module }
		if !c.AsSent && later.Restores == 0 && !slices.Contains(c.Version, later.Number) && slices.ContainsFunc(c.Version, repeats) {
			warnings = append(warnings, fmt.Sprintf("version %d has the same module, and was left as it is. If it was wrong too, add it to --version", later.Number))
		}
	}
	if c.Refunds != "" && found.Ongoing && found.CheckRefunds() == nil {
		warnings = append(warnings, fmt.Sprintf("those rules are still active at index %s. Pay this file before you replay the rest of their calls", count(found.Last)))
	}
	if c.Refunds != "" && found.Partial {
		warnings = append(warnings, fmt.Sprintf("the calls before index %s are not refunded. "+
			"If another archive has them, pay its file first, and then replay this one again", count(found.First)))
	}
	if len(found.Totals) == 0 {
		warnings = append(warnings, fmt.Sprintf("version %d declares no totals, so no difference has an amount: see sdk.Sum", active.Number))
	}
	if c.Refunds != "" && active.Description.Find(rerate.RefundMethod) == nil {
		warnings = append(warnings, fmt.Sprintf("version %d has no method %s. Add it before you pay: see docs/replay.md", active.Number, rerate.RefundMethod))
	}
	return warnings
}

func (c *replayCommand) writeRefunds(r *replayReport, found *rerate.Report, history string) error {
	if err := found.CheckRefunds(); err != nil {
		return err
	}
	r.Refunds = new(keysAmount)
	return writeLines(c.Refunds, found, func(line []byte, d *rerate.Difference) []byte {
		refund, owed := found.Refund(d)
		if !owed {
			return line
		}
		r.Refunds.add(refund.Amount)
		text, _ := json.Marshal(refund) // It has only strings and a number.
		return append(batch.AsOf{History: history, Index: found.Last}.Mark(append(line, text...)), '\n')
	})
}

func appendDifference(line []byte, d *rerate.Difference, totals []string) []byte {
	line = append(feed.AppendKey(append(line, '{'), []byte(d.Key)), `,"totals":{`...)
	for i, name := range totals {
		if i > 0 {
			line = append(line, ',')
		}
		line = d.Totals[i].Append(append(schema.AppendString(line, []byte(name)), ':'), 10)
	}
	if line = append(line, '}'); d.Moved.Sign() != 0 {
		line = d.Moved.Append(append(line, `,"moved":`...), 10)
	}
	if d.Doubt != "" {
		line = schema.AppendString(append(line, `,"doubt":`...), []byte(d.Doubt))
	}
	return append(line, "}\n"...)
}

// writeLines gives a file its name only once it is whole.
func writeLines(path string, found *rerate.Report, appendLine func([]byte, *rerate.Difference) []byte) error {
	return durable.OS.Replace(path, 0o600, func(f *os.File) error {
		w := bufio.NewWriterSize(f, 1<<20)
		for i := range found.Differences {
			w.Write(appendLine(w.AvailableBuffer(), &found.Differences[i])) // Flush reports any failure.
		}
		return w.Flush()
	})
}

func (r *replayReport) show(w io.Writer) {
	fmt.Fprintf(w, "%s ran again, from index %s to %s, in %.1f s.\n", counted(r.Calls, "call"), count(r.First), count(r.Last), r.Seconds)
	if r.NewlyOK+r.NewlyNotOK > 0 {
		fmt.Fprintf(w, "%s of them would newly be declined or fail, and %s would newly be ok.\n", count(r.NewlyNotOK), count(r.NewlyOK))
	}
	if r.Paid > 0 {
		fmt.Fprintf(w, "What has been paid for this is taken off: %s.\n", counted(r.Paid, "refund"))
	}
	if r.Keys == 0 {
		fmt.Fprintln(w, "No key would differ in any byte.")
	} else {
		fmt.Fprintf(w, "%s would differ, with %s in doubt.\n", counted(r.Keys, "key"), count(r.InDoubt))
		r.showTotals(w)
	}
	if len(r.Flows) > 0 {
		r.showFlows(w)
	}
	if len(r.doubts) > 0 {
		fmt.Fprintf(w, "\nIn doubt:\n  %s\n", strings.Join(r.doubts, "\n  "))
	}
	if r.InDoubt > shownDoubts {
		fmt.Fprintf(w, "  and %s more, which -o lists\n", count(r.InDoubt-shownDoubts))
	}
	if r.Refunds != nil && r.Refunds.Keys == 0 {
		fmt.Fprintf(w, "\nNo refund is due, so %s is empty.\n", r.file)
	} else if r.Refunds != nil {
		fmt.Fprintf(w, "\n%s has %s, of %s in all. To pay them: rulebook call %s --batch %[1]s\n",
			r.file, counted(r.Refunds.Keys, "refund"), words.Count(&r.Refunds.Amount), rerate.RefundMethod)
	}
}

func (r *replayReport) showTotals(w io.Writer) {
	if len(r.totals) > 0 {
		fmt.Fprintln(w, "\nTOTAL\tWOULD BE\tKEYS\tAMOUNT")
	}
	for _, name := range r.totals {
		row := func(how string, k *keysAmount) {
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", name, how, count(k.Keys), words.Signed(&k.Amount))
		}
		row("higher", &r.Totals[name].Higher)
		row("lower", &r.Totals[name].Lower)
		row("in doubt", &r.Totals[name].InDoubt)
	}
}

func (r *replayReport) showFlows(w io.Writer) {
	by := func(text string) string {
		if r.by == "" {
			return ""
		}
		return cmp.Or(text, "-") + "\t"
	}
	fmt.Fprintf(w, "\nCAUSE\t%sRUNS\tTOTAL\tMOVED BY\tWOULD MOVE BY\n", by(strings.ToUpper(r.by)))
	for _, f := range r.Flows {
		fmt.Fprintf(w, "%s\t%s%s\t%s\t%s\t%s\n", f.Cause, by(string(f.By)), count(f.Runs), f.Total, words.Signed(f.Was), words.Signed(f.Would))
	}
}
