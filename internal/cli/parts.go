package cli

import (
	"fmt"
	"io"

	"example.com/rulebook/client"
)

// partReport is what `rulebook describe` says of a table, a list, a timer, a job or an event.
type partReport struct {
	Kind     string   `json:"kind"`
	Name     string   `json:"name"`
	Table    string   `json:"table,omitempty"` // that it belongs to
	Layout   uint32   `json:"layout,omitempty"`
	Doc      string   `json:"doc,omitempty"`
	Type     string   `json:"type,omitempty"`     // of a row, of a job's arguments, or of an event
	Required []string `json:"required,omitempty"` // of a job's arguments
}

func partsOf(d *client.Description) (parts []partReport) {
	for _, t := range d.Tables[1:] {
		part := partReport{Kind: "table", Name: t.Name, Table: t.Parent, Layout: t.Layout, Type: t.Row.String()}
		if t.Parent != "" {
			part.Kind, part.Type = "list", t.Row.Fields[0].Type.String()
		}
		parts = append(parts, part)
	}
	for _, t := range d.Timers {
		parts = append(parts, partReport{Kind: "timer", Name: t.Name, Table: t.Table})
	}
	for _, j := range d.Jobs {
		parts = append(parts, partReport{
			Kind: "job", Name: j.Name, Table: j.Table, Doc: j.Doc, Type: j.Args.String(), Required: j.Args.RequiredPaths(),
		})
	}
	for _, e := range d.Events {
		parts = append(parts, partReport{Kind: "event", Name: e.Name, Type: e.Value.String()})
	}
	for _, s := range d.Sheets {
		parts = append(parts, partReport{Kind: "sheet", Name: s.Name, Type: s.Row.String()})
	}
	return parts
}

func (p partReport) show(w io.Writer) {
	fmt.Fprintf(w, "\n%s %s", p.Kind, p.Name)
	if p.Table != "" {
		fmt.Fprintf(w, ", of the table %s", p.Table)
	}
	if p.Layout != 0 {
		fmt.Fprintf(w, ", in layout %d", p.Layout)
	}
	if p.Doc != "" {
		fmt.Fprintf(w, ": %s", p.Doc)
	}
	fmt.Fprintln(w)
	if p.Kind == "job" {
		showArguments(w, p.Type, p.Required)
	} else if p.Type != "" {
		fmt.Fprintf(w, "  each is  %s\n", p.Type)
	}
}
