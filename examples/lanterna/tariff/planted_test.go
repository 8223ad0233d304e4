//go:build mutants

package tariff_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// The search must catch each of these faults, which replaces text that stands once in a file.
var planted = map[string]struct{ file, old, new string }{
	"a service is granted beside its group":       {"grant.go", "rivals &= own | g.wholeGroup", "rivals &= own"},
	"a list is granted":                           {"grant.go", "if d.isList() {", "if false {"},
	"more is restated than is covered":            {"grant.go", "min(d.Want, rival.cover(d.size))", "d.Want"},
	"an overtaken request draws on a later grant": {"quota.go", "if g.Number <= q.number && (", "if true && ("},
	"an ended grant covers later requests":        {"quota.go", "q.number <= g.EndedBy", "true"},
	"a service takes its neighbour's grant":       {"report.go", "sources = whole & inForce", "sources = ofGroup & inForce"},
	"a report pays another price":                 {"report.go", "w.cost(g.Rate, bought)", "w.cost(g.Rate/2, bought)"},
	"an overtaken report loses its cover":         {"report.go", "s.awaits(g.Number, g.EndedBy)", "false"},
	"a termination releases nothing":              {"report.go", "if s.Closed {", "if false {"},
	"a released grant's octets are lost":          {"report.go", "			a.past.Spare += g.Spare\n", ""},
	"an expired grant's octets are lost":          {"account.go", "a.Past[0].Spare += spare", ""},
	"excess takes a reserved bundle":              {"report.go", "min(excess, a.free(r, aside))", "min(excess, a.free(r, aside)+aside.bundled[service])"},
	"money is granted twice":                      {"usage.go", "a.availableBeside(aside.held)*1000", "a.balance()*1000"},
}

func TestMutantsOfTheRulesAreCaughtByTheSearch(t *testing.T) {
	for title, fault := range planted {
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			folder := copyOfTheRules(t)
			file := filepath.Join(folder, "tariff", fault.file)
			source, err := os.ReadFile(file)
			if err != nil || strings.Count(string(source), fault.old) != 1 {
				t.Fatalf("%q does not stand once in %s: %v", fault.old, fault.file, err)
			}
			if err := os.WriteFile(file, []byte(strings.Replace(string(source), fault.old, fault.new, 1)), 0o600); err != nil {
				t.Fatal(err)
			}
			for _, kind := range []string{"voice does it all", "data does it all"} {
				if err := search(t, folder, "v3", networks[kind]); err != nil {
					t.Log(strings.SplitN(err.Error(), "\n", 2)[0])
					return
				}
			}
			t.Error("no history caught it")
		})
	}
}

// copyOfTheRules returns a folder like Lanterna's, in a module that has all that v3 is built from.
func copyOfTheRules(t *testing.T) string {
	root := t.TempDir()
	tar := exec.Command("sh", "-c", `tar -c go.mod go.sum sdk internal/schema examples/lanterna/tariff examples/lanterna/v3 | tar -x -C "$0"`, root)
	tar.Dir = "../../.."
	if output, err := tar.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return filepath.Join(root, "examples", "lanterna")
}
