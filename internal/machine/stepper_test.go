package machine

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/schema"
)

var buildSteps = sync.OnceValues(func() ([]byte, error) { return build.Module(context.Background(), "testdata/steps") })

// stepModules holds each variant of testdata/steps, by name.
var stepModules sync.Map

// stepsModule returns a variant of testdata/steps, or one of two of the bank of host level 1.
func stepsModule(t testing.TB, name string) []byte {
	t.Helper()
	if name == "whole" || name == "tenths" {
		return variant(t, name)
	}
	if module, ok := stepModules.Load(name); ok {
		return module.([]byte)
	}
	wasm, err := buildSteps()
	if err != nil {
		t.Fatal(err)
	}
	module := bytes.Replace(wasm, []byte("variant="+strings.Repeat("_", len(name))), []byte("variant="+name), 1)
	stepModules.Store(name, module)
	return module
}

// words are a line of a script: a verb, and then bare words and NAME=VALUE pairs.
type words []string

func (w words) has(word string) bool { return slices.Contains(w, word) }

func (w words) text(name string) string {
	for _, word := range w {
		if value, ok := strings.CutPrefix(word, name+"="); ok {
			return value
		}
	}
	return ""
}

func (w words) number(name string) int64 {
	n, _ := strconv.ParseInt(w.text(name), 10, 64)
	return n
}

// wire encodes the pairs that a type has fields for.
func (w words) wire(t testing.TB, of *schema.Type) []byte {
	fields := map[string]any{}
	for _, f := range of.Fields {
		if fields[f.Name] = w.number(f.Name); f.Type.Kind == schema.String {
			fields[f.Name] = w.text(f.Name)
		}
	}
	text, _ := json.Marshal(fields)
	wire, err := of.FromJSON(nil, text)
	if err != nil {
		t.Fatal(err)
	}
	return wire
}

// commandsFor turns a line of a script into commands for a machine. The last one's receipt is the line's.
func commandsFor(t testing.TB, m *Machine, w words) []command.Command {
	active := m.Catalog().Active()
	if body, ok := bare[w[0]]; ok {
		return []command.Command{{Body: body}}
	}
	switch w[0] {
	case "rollback":
		return []command.Command{{Body: command.Rollback{Replaces: active.Number, VoidsSchedule: true}}}
	case "sweep":
		return []command.Command{{Body: command.Sweep{Records: uint32(w.number("records"))}}}
	case "wake":
		return []command.Command{{Body: command.Wake{Key: []byte(w[1])}}}
	case "drop":
		return []command.Command{{Body: command.DropTable{Name: w[1]}}}
	case "quota":
		return []command.Command{{Body: command.SetQuotas{Quotas: settings.Quotas{Records: w.number("records")}}}}
	case "ceiling":
		return []command.Command{{Body: command.SetCeiling{Ceiling: settings.Ceiling{Quotas: settings.Quotas{Records: w.number("records")}, NewRecords: w.number("records")}}}}
	case "raise":
		return []command.Command{{Body: command.RaiseLevel{Level: uint32(w.number("level"))}}}
	case "job":
		c := command.Job{Name: w[1], JobID: w.text("id"), Args: []byte(w.text("raw"))}
		if i, ok := active.Description.Job(c.Name); ok && len(c.Args) == 0 {
			c.Args = w.wire(t, active.Description.Jobs[i].Args)
		}
		return []command.Command{{Body: c}}
	case "retry":
		return []command.Command{{Body: command.Job{JobID: w[1]}}}
	case "vote":
		return []command.Command{{Body: command.Ready{Module: m.Catalog().Schedule.Module, Voter: uint8(w.number("voter")), Refusal: w.text("refusal")}}}
	case "upgrade":
		return upgradeCommands(m, stepsModule(t, w[1]), w)
	}
	c := command.Command{Body: command.Call{Method: w[0], Args: append(w, "key="+w[1]).wire(t, active.Description.Find(w[0]).Args)}}
	if copy(c.ID[:], w.text("id")) > 0 {
		c.Deadline = 300 * second
	}
	return []command.Command{c}
}

func upgradeCommands(m *Machine, module []byte, w words) []command.Command {
	commands := chunksOf(module)
	hash := moduleOf(commands)
	if m.Catalog().ModuleWithHash(hash) != nil {
		commands = []command.Command{{Body: command.Stage{Module: hash, Size: uint32(len(module))}}}
	}
	for voter := range m.Catalog().Founders/2 + 1 {
		commands = append(commands, command.Command{Body: command.Ready{Module: hash, Voter: uint8(voter + 1)}})
	}
	activate := command.Activate{
		Module: hash, Replaces: m.Catalog().Active().Number, Repair: w.has("repair"), KeepOld: w.has("keep-old"), At: w.number("at") * second,
		VoidsSchedule: true, Probation: protocol.Terms{Window: uint32(w.number("window"))},
	}
	if w.has("rises") {
		activate.Rises = outcomes.UsualRises(activate.Probation, "")
	}
	return append(commands, command.Command{Body: activate})
}

func encodeAll(commands []command.Command) (encoded [][]byte) {
	for _, c := range commands {
		encoded = append(encoded, c.Append(nil))
	}
	return encoded
}

var jsonField = regexp.MustCompile(`"(\w+)":"?([^",}]*)`)

// brief returns a flat value's fields that are not zero, as NAME=VALUE.
func brief(of *schema.Type, wire []byte) (fields []string) {
	text, _ := of.ToJSON(nil, wire)
	for _, f := range jsonField.FindAllStringSubmatch(string(text), -1) {
		if f[2] != "0" && f[2] != "" {
			fields = append(fields, fmt.Sprintf("%s=%.12s", f[1], f[2]))
		}
	}
	return fields
}

// answerText describes a receipt, without its index, which depends on what the background has done.
func answerText(m *Machine, method string, r *Receipt) string {
	text := []string{r.Outcome.String(), r.Reason}
	if r.Retryable {
		text = append(text, "(retryable)")
	}
	if found := m.Catalog().Versions[r.Version-1].Description.Find(method); found != nil {
		text = append(text, brief(found.Reply, r.Reply)...)
	}
	return strings.Join(strings.Fields(strings.Join(text, " ")), " ")
}

// logLines has a line for each step of a log, and for each event of the call itself. Each begins with its key.
func logLines(c *lifecycle.Catalog, version uint32, log entry.Log) (lines []string) {
	event := func(version uint32, e entry.Event) string {
		return "{" + strings.Join(brief(c.Versions[version-1].Description.Events[e.Position].Value, e.Value), " ") + "}"
	}
	for s := range log.Steps() {
		line := fmt.Sprintf("%s %s v%d t=%d", s.Key, s.Name(c.Versions[s.Version-1].Description), s.Version, s.Time/second)
		if len(s.Reason) > 0 {
			line += " failed " + string(s.Reason)
		}
		for e := range s.Events.All() {
			line += " " + event(s.Version, e)
		}
		lines = append(lines, line)
	}
	for e := range log.Events().All() {
		lines = append(lines, fmt.Sprintf("%s event %s", e.Key, event(version, e)))
	}
	return lines
}
