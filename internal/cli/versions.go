package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/words"
)

var errIndexZero = errors.New("--at takes a command's index, and the first is 1")

type versionsCommand struct {
	At *uint64 `placeholder:"INDEX" help:"Show only the version that ran the command at this index."`
	target
}

func (*versionsCommand) Help() string {
	return `Every call runs under exactly one version: the one whose indexes include its own. An operator's upgrade or rollback takes the index between two ranges, which --json and --at count to the earlier. Below the list is what came of each rehearsal and probation, and any scheduled upgrade.

	rulebook versions
	rulebook versions --at 81`
}

func (c *versionsCommand) Run(ctx context.Context, out *output) error {
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var number uint32
	if c.At != nil {
		if _, number, err = describeAt(ctx, cluster, *c.At); err != nil {
			return err
		}
	}
	versions, err := cluster.Versions(ctx)
	if err != nil {
		return err
	}
	if c.At != nil {
		return out.result(versions[number-1], func(w io.Writer) { showVersions(w, versions[number-1:number], versions) })
	}
	o, err := cluster.Outlook(ctx)
	if err != nil {
		return err
	}
	return out.result(map[string]any{"versions": versions, "schedule": o.Schedule}, func(w io.Writer) {
		showVersions(w, versions, versions)
		showSchedule(w, o.Schedule)
	})
}

func describeAt(ctx context.Context, cluster *client.Client, index uint64) (*client.Description, uint32, error) {
	if index == 0 {
		return nil, 0, errIndexZero
	}
	return cluster.DescribeAt(ctx, index)
}

// indexesOf leaves out an operator's command that ended a version, since a restore to that index has the next one's rules.
// A schedule takes no index, and a probation ends at a call.
func indexesOf(v client.Version, all []client.Version) string {
	if int(v.Number) == len(all) {
		return count(v.First) + " to now"
	}
	if why := protocol.Why(all[v.Number].Why); why != protocol.BySchedule && why != protocol.ByProbation {
		v.Last--
	}
	if v.Last < v.First {
		return "none"
	}
	return count(v.First) + " to " + count(v.Last)
}

func showVersions(w io.Writer, versions, all []client.Version) {
	fmt.Fprintln(w, "VERSION\tRULES\tLAYOUT\tINDEXES\tMIGRATED AT\tACTIVATED (UTC)\tBY\tMODULE\tWHY")
	for _, v := range versions {
		title, migrated, activated, by := words.Title(v.Name, v.Label), "-", "-", "-"
		if v.Repair {
			title += " (repair)"
		}
		if v.Migrated != 0 {
			migrated = count(v.Migrated)
		}
		if v.Number > 1 { // no command activated the first
			activated, by = v.ActivatedAt.Format(time.DateTime), cmp.Or(v.By, by)
		}
		fmt.Fprintf(w, "%d\t%s\t%d\t%s\t%s\t%s\t%s\t%.12s\t%s\n",
			v.Number, title, v.Layout, indexesOf(v, all), migrated, activated, by, v.Module, why(v))
	}
	gap := "\n"
	for _, v := range versions {
		for _, note := range notesOn(v) {
			fmt.Fprintf(w, "%sVersion %d, %s\n", gap, v.Number, note)
			gap = ""
		}
	}
}

func why(v client.Version) string {
	if v.Restores != 0 {
		return fmt.Sprintf("%s, back to %d", v.Why, v.Restores)
	}
	return v.Why
}

// notesOn tells how a version was tried, before its activation and after.
func notesOn(v client.Version) (notes []string) {
	if v.Rehearsal != "" {
		notes = append(notes, "rehearsal: "+strings.Join(strings.Fields(v.Rehearsal), " "))
	}
	switch p := v.Probation; p.Verdict {
	case "":
	case protocol.ProbationRunning:
		notes = append(notes, "probation: running")
	default:
		notes = append(notes, fmt.Sprintf("probation: %s, with %s in %s", p.Verdict, counted(uint64(p.Failures), "failure"), counted(uint64(p.Calls), "call")))
	}
	if jump := v.Probation.Jump; jump.Method != "" {
		notes = append(notes, "probation: it "+jump.String())
	}
	if p := v.Probation; p.Inconclusive {
		notes = append(notes, "probation: inconclusive at a call of "+p.TrippedBy+", since one caller or an old flaw may be why")
	}
	if methods := v.Probation.ExpectedRises; methods != "" {
		notes = append(notes, "probation: a rise was expected in "+methods)
	}
	return notes
}

type describeCommand struct {
	Method  string  `arg:"" optional:"" help:"Describe only this method."`
	Version uint32  `placeholder:"N" xor:"which" help:"Describe this version, not the active one."`
	At      *uint64 `placeholder:"INDEX" xor:"which" help:"Describe the version that ran the command at this index."`
	target
}

func (*describeCommand) Help() string {
	return `The names are those that JSON arguments and replies use.

	rulebook describe
	rulebook describe topup
	rulebook describe --version 1 --json`
}

func (c *describeCommand) Run(ctx context.Context, out *output) error {
	cluster, err := c.connectToCall(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	var d *client.Description
	var number uint32
	if c.At != nil {
		d, number, err = describeAt(ctx, cluster, *c.At)
	} else {
		d, number, err = cluster.Describe(ctx, c.Version)
	}
	if err != nil {
		return err
	}
	report := descriptionReport{Version: number, Name: d.Name, Label: d.Label, Layout: d.Layout, Record: d.Record.String()}
	for _, m := range d.Methods {
		if c.Method == "" || c.Method == m.Name {
			report.Methods = append(report.Methods, methodReport{m.Name, m.Doc, m.ReadOnly, m.Args.String(), m.Args.RequiredPaths(), m.Reply.String()})
		}
	}
	if len(report.Methods) == 0 {
		return &client.Error{Code: protocol.UnknownMethod, Message: fmt.Sprintf("version %d has no method %q: leave out the name to list them all", number, c.Method)}
	}
	if c.Method == "" {
		report.Parts = partsOf(d)
	}
	return out.result(report, report.show)
}

type descriptionReport struct {
	Version uint32         `json:"version"`
	Name    string         `json:"name"`
	Label   string         `json:"label"`
	Layout  uint32         `json:"layout"`
	Record  string         `json:"record"`
	Methods []methodReport `json:"methods"`
	Parts   []partReport   `json:"parts,omitempty"`
}

type methodReport struct {
	Name      string   `json:"name"`
	Doc       string   `json:"doc"`
	ReadOnly  bool     `json:"read_only"`
	Arguments string   `json:"arguments"`
	Required  []string `json:"required,omitempty"`
	Reply     string   `json:"reply"`
}

func showArguments(w io.Writer, arguments string, required []string) {
	fmt.Fprintf(w, "  takes  %s\n", arguments)
	if len(required) > 0 {
		fmt.Fprintf(w, "  needs  %s\n", strings.Join(required, ", "))
	}
}

func (d descriptionReport) show(w io.Writer) {
	fmt.Fprintf(w, "Version %d is %s, with records of layout %d.\n  each is  %s\n", d.Version, words.Title(d.Name, d.Label), d.Layout, d.Record)
	for _, m := range d.Methods {
		fmt.Fprintf(w, "\n%s", m.Name)
		if m.ReadOnly {
			fmt.Fprint(w, " (read-only)")
		}
		if m.Doc != "" {
			fmt.Fprintf(w, ": %s", m.Doc)
		}
		fmt.Fprintln(w)
		showArguments(w, m.Arguments, m.Required)
		fmt.Fprintf(w, "  gives  %s\n", m.Reply)
	}
	for _, p := range d.Parts {
		p.show(w)
	}
}
