package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/sheet"
)

// sheetFiles is the flag that gives sheets their rows.
type sheetFiles struct {
	Sheets []string `name:"sheet" sep:"none" placeholder:"NAME=FILE" help:"Give a sheet of the rules the rows of a CSV file. Repeat it for other sheets."`
}

func (sheets *sheetFiles) files() (map[string]string, error) {
	files := map[string]string{}
	for _, flag := range sheets.Sheets {
		name, path, _ := strings.Cut(flag, "=")
		if name == "" || path == "" {
			return nil, fmt.Errorf("--sheet takes a sheet's name and a file, as in --sheet rates=rates.csv, and not %q", flag)
		}
		if files[name] != "" {
			return nil, fmt.Errorf("--sheet names %s twice, and a sheet has one file", name)
		}
		files[name] = path
	}
	return files, nil
}

// concern reports whether a module has to be loaded here for the sake of sheets.
func (sheets *sheetFiles) concern(module []byte) bool {
	level, _ := sandbox.NeededLevel(module) // Whoever loads it says what is wrong.
	return len(sheets.Sheets) > 0 || level > 1
}

// fill gives a module its sheets: see [build.Sheets].
func (sheets *sheetFiles) fill(module []byte, d *schema.Description, replaced sheet.Set) (_ []byte, warnings []string, err error) {
	files, err := sheets.files()
	if err != nil {
		return nil, nil, err
	}
	return build.Sheets{Files: files, Replaced: replaced}.Fill(module, d)
}

// versionSheets are those of one version.
type versionSheets struct {
	sheet.Set
	number      uint32
	description *schema.Description
	module      []byte // nil if it has none
}

// fetchSheets takes version 0 for the active one.
func fetchSheets(ctx context.Context, cluster *client.Client, version uint32) (v versionSheets, err error) {
	if v.description, v.number, err = cluster.Describe(ctx, version); err != nil || len(v.description.Sheets) == 0 {
		return v, err
	}
	if v.module, err = cluster.Download(ctx, v.number); err == nil {
		v.Set, err = sheet.In(v.module, v.description)
	}
	return v, err
}

// nextModule returns what an upgrade stages. If that depends on the active version, it sets c.Replaces, so that no other operator's change is lost.
func (c *upgradeCommand) nextModule(ctx context.Context, cluster *client.Client) (module []byte, warnings []string, err error) {
	if c.Rules != "" {
		warnings = build.Warnings(build.Sources(ctx, c.Rules))
		if module, err = build.Module(ctx, c.Rules); err != nil || !c.concern(module) {
			return module, warnings, err
		}
	}
	active, err := fetchSheets(ctx, cluster, 0)
	if err != nil {
		return nil, nil, err
	}
	d := active.description
	if c.Rules == "" {
		module = active.module
	} else if d, err = describeModule(module); err != nil {
		return nil, nil, err
	}
	if len(d.Sheets) > 0 && c.Replaces > active.number {
		return nil, nil, fmt.Errorf("version %d is still to come, so its sheets cannot carry over: run this again once it is active", c.Replaces)
	}
	if len(d.Sheets) > 0 && c.Replaces == 0 {
		c.Replaces = active.number
	}
	module, more, err := c.fill(module, d, active.Set)
	return module, append(warnings, more...), err
}

// Validate is called by the parser.
func (c *upgradeCommand) Validate() error {
	if c.Rules == "" && len(c.Sheets) == 0 {
		return errors.New(`expected "<rules>", or --sheet NAME=FILE`)
	}
	if c.MaxEffect != nil && c.SkipRehearsal {
		return errors.New("--max-effect is judged by the rehearsal, so it cannot go with --skip-rehearsal")
	}
	return nil
}

// shownRows is how many of a sheet's added, removed or changed rows a plan prints. Its JSON lists more.
const shownRows = 20

func (w planWriter) sheets(sheets []plan.Sheet) {
	for _, s := range sheets {
		if s.Added.Count+s.Removed.Count+s.Changed.Count == 0 {
			w.line("Sheet", "%s: %s, unchanged", s.Name, counted(s.Rows, "row"))
			continue
		}
		w.line("Sheet", "%s: %s; %s added, %s removed, %s changed", s.Name, counted(s.Rows, "row"), count(s.Added.Count), count(s.Removed.Count), count(s.Changed.Count))
		w.sheetRows("added", plan.Added, s.Added)
		w.sheetRows("removed", plan.Removed, s.Removed)
		w.sheetRows("changed", plan.Kept, s.Changed)
	}
}

func (w planWriter) sheetRows(verb string, kind plan.FieldKind, rows plan.SheetRows) {
	shown := rows.Listed[:min(len(rows.Listed), shownRows)]
	for _, row := range shown {
		w.line("", "  %s %q: %s", verb, row.Key, changeText(kind, row))
	}
	if more := rows.Count - uint64(len(shown)); more > 0 {
		w.line("", "  and %s more %s", count(more), verb)
	}
}

type sheetsCommand struct {
	Name    string `arg:"" optional:"" help:"The sheet to print. Without it, they are listed."`
	Version uint32 `placeholder:"N" help:"Any version that the cluster has had (default: the active one)."`
	target
}

func (*sheetsCommand) Help() string {
	return `A sheet is a table of prices or the like, which the rules declare. Edit the CSV, and load it with "rulebook upgrade --sheet".

Text that a spreadsheet would take for a number, a date or a formula has an apostrophe before it, as in '0044. That is dropped when the file is read.

	rulebook sheets
	rulebook sheets rates > rates.csv
	rulebook sheets rates --version 3`
}

func (c *sheetsCommand) Run(ctx context.Context, out *output) error {
	cluster, err := c.connectToCall(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	v, sheets, err := c.download(ctx, cluster)
	s, found := sheets[c.Name]
	switch {
	case err != nil:
		return err
	case c.Name == "":
		return v.list(out, sheets)
	case !found:
		names := sheet.Set{}
		for name := range sheets {
			names[name] = nil
		}
		return fmt.Errorf("the rules of version %d %w", v.number, names.Lacks(c.Name))
	}
	if out.json {
		return out.result(map[string]any{"version": v.number, "name": c.Name, "rows": s.rows, "csv": string(s.csv)}, nil)
	}
	var to io.Writer = os.Stdout
	if isTerminal(os.Stdout) {
		to = harmless{to}
	}
	_, err = to.Write(s.csv)
	return err
}

func (v versionSheets) list(out *output, sheets map[string]downloadedSheet) error {
	listed := []map[string]any{}
	for _, s := range v.description.Sheets {
		listed = append(listed, map[string]any{"name": s.Name, "rows": sheets[s.Name].rows, "key": sheets[s.Name].key, "row": s.Row.String()})
	}
	return out.result(map[string]any{"version": v.number, "sheets": listed}, func(w io.Writer) {
		if len(listed) == 0 {
			fmt.Fprintf(w, "The rules of version %d have no sheets.\n", v.number)
			return
		}
		fmt.Fprintln(w, "SHEET\tROWS\tKEY\tFIELDS")
		for _, s := range v.description.Sheets {
			fmt.Fprintf(w, "%s\t%s\t%s\t%v\n", s.Name, count(uint64(sheets[s.Name].rows)), sheets[s.Name].key, s.Row)
		}
	})
}
