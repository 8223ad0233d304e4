package sdk_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/sandbox"
)

// load builds source as an author would, in a Go module of its own, and loads it.
func load(t *testing.T, source string) (*sandbox.Program, error) {
	t.Helper()
	root, err := filepath.Abs("..")
	if err != nil {
		t.Fatal(err)
	}
	folder := t.TempDir()
	for name, text := range map[string]string{
		"go.mod":  "module rules\ngo 1.26.0\nrequire example.com/rulebook v0.0.0\nreplace example.com/rulebook => " + root,
		"main.go": "package main\nimport \"example.com/rulebook/sdk\"\n" + source + "\nfunc main() {}" + helpers,
	} {
		if err := os.WriteFile(filepath.Join(folder, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	wasm, err := build.Module(t.Context(), folder)
	if err != nil {
		t.Fatal(err)
	}
	p, err := sandbox.Load(wasm, sandbox.Options{Interpreter: true})
	if err == nil {
		t.Cleanup(p.Close)
	}
	return p, err
}

const helpers = `
type None struct{}
func get[R any](sdk.View[R], None) (None, error) { return None{}, nil }
func register[R any](more ...sdk.Method[R]) {
	sdk.Register(sdk.Rules[R]{Name: "test", Layout: 1, Methods: append(more, sdk.Read("get", "Says \"hi\".\n", get[R]))})
}
func registerParts(parts ...sdk.Part) {
	sdk.Register(sdk.Rules[None]{Name: "test", Layout: 1, Methods: []sdk.Method[None]{sdk.Read("get", "", get[None])}, Parts: parts})
}`

func TestTheDescription(t *testing.T) {
	t.Parallel()
	p, err := load(t, `
		type Money int64
		type base struct{ SMSUsed int; Owner string `+"`json:\"who,omitempty\"`"+` }
		type Record struct {
			base
			Balance Money
			Cache   map[string]int `+"`json:\"-\"`"+`
			Digest  []byte
			Days    [7]struct{ Open bool; Rates []float64 }
		}
		func init() { register[Record]() }`)
	if err != nil {
		t.Fatal(err)
	}
	d := p.Description()
	const want = "{sms_used int64, who string, balance int64, digest bytes, days [7]{open bool, rates []float64}}"
	if d.Record.String() != want {
		t.Errorf("the record is %v", d.Record)
	}
	if m := d.Methods[0]; d.Name != "test" || d.Previous != nil || !m.ReadOnly || m.Doc != "Says \"hi\".\n" {
		t.Errorf("the description is %s", d.Bytes())
	}
}

// These packages link calls on files and sockets, whether or not anything makes them.
func TestPackagesThatKnowOfFilesWork(t *testing.T) {
	t.Parallel()
	_, err := load(t, `
		import ("net"; "net/mail"; "os"; "strings"; "text/template")
		func init() {
			to, _ := mail.ParseAddress("Ada <ada@example.net>")
			var letter strings.Builder
			template.Must(template.New("").Parse("Dear {{.Name}}")).Execute(&letter, to)
			if letter.String() != "Dear Ada" || !net.ParseIP("::1").IsLoopback() {
				panic(letter.String())
			}
			_, noFile := os.ReadFile("prices")
			_, noRoot := os.OpenRoot(".")
			if noFile == nil || noRoot == nil || os.RemoveAll("/prices") == nil || os.Rename("a", "b") == nil || os.Stdout.Sync() == nil {
				panic("there are files")
			}
			register[None]()
		}`)
	if err != nil {
		t.Error(err)
	}
}

func TestMistakesAreRefusedInPlainWords(t *testing.T) {
	mistakes := []struct{ name, source, want string }{
		{"a map", `type R struct{ Tags map[string]int }; func init() { register[R]() }`,
			"field Tags of main.R has the type map[string]int, which cannot be stored: use a slice of structs"},
		{"a time", `import "time"; type R struct{ At time.Time }; func init() { register[R]() }`,
			"field At of main.R is a time.Time, which cannot be stored: use an int64"},
		{"a big number", `import "math/big"; type R struct{ Owed big.Int }; func init() { register[R]() }`,
			"field Owed of main.R is a big.Int, whose field neg is not exported, so it would be lost: use an int64"},
		{"an unexported field", `type R struct{ balance int64 }; func init() { register[R]() }`,
			"field balance of main.R is not exported, so it would be lost"},
		{"a type inside itself", `type R struct{ Children []R }; func init() { register[R]() }`,
			"field Children of main.R makes main.R contain itself"},
		{"a list of lists", `type R struct{ Rates [3][4]int64 }; func init() { register[R]() }`,
			"the record: rates is a list of lists: put the inner list in a struct"},
		{"bare arguments", `func init() { register(sdk.Read("n", "", func(sdk.View[None], int) (None, error) { return None{}, nil })) }`,
			"the arguments of n must be a struct, not int"},
		{"a misspelt tag", `type R struct{ N int "rulebook:\"requierd\"" }; func init() { register[R]() }`,
			`field N of main.R has the tag rulebook:"requierd", and the only such tag is rulebook:"required"`},
		{"a required field with no name", `type R struct{ None "rulebook:\"required\"" }; func init() { register[R]() }`,
			"field None of main.R cannot be required"},
		{"a duplicate method", `func init() { register(sdk.Read("get", "", get[None])) }`, `two methods are named "get"`},
		{"no function", `func init() { register(sdk.Write[None, None, None]("n", "", nil)) }`, `method "n" has no function`},
		{"two tables of one name", `func init() { registerParts(sdk.NewTable[None]("sim", 1), sdk.NewTable[struct{ N int }]("sim", 1)) }`, `two tables are named "sim"`},
		{"two functions for a timer", `func init() { t, f := sdk.Records[None]().Timer("t"), func(sdk.Entry) {}; registerParts(t.Runs(f), t.Runs(f)) }`,
			`timer "t" is in the rules twice`},
		{"a total twice", `func init() { t := sdk.NewTable[None]("sim", 1).Total("n", func(*None) int64 { return 1 }); registerParts(t, t) }`,
			`the total "n" of table "sim" is in the rules twice`},
		{"a total of old rows", `func init() { registerParts(sdk.Former[None]("sim", 1).Total("n", nil)) }`, "count in no total"},
		{"a bare event", `func init() { registerParts(sdk.NewEvent[int]("low")) }`, `the value of event "low" must be a struct, not int`},
		{"other records", `type R struct{}; func init() { registerParts(sdk.Records[R]()) }`, "Records was given the type main.R, and the rules' records are main.None"},
		{"a sheet in init", `func init() { s := sdk.NewSheet[None]("s"); registerParts(s); s.Get("k") }`, "cannot be used while the module starts, as from init"},
		{"no Register", ``, "the rules never call sdk.Register"},
		{"two Registers", `func init() { register[None](); register[None]() }`, "sdk.Register was called twice"},
		{"a panic in init", `func init() { panic("no prices") }`, "panic: no prices"},
		{"an exit", `import "os"; func init() { os.Exit(0) }`, "the rules exited, as by os.Exit"},
		{"a long init", `func init() { for {} }`, "init and the package's variables may use 30 million fuel and 16 MiB"},
	}
	if testing.Short() {
		mistakes = mistakes[:2] // each is a build and a load
	}
	for _, c := range mistakes {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			_, err := load(t, c.source)
			if refusal, ok := errors.AsType[*sandbox.Refusal](err); !ok || !strings.Contains(refusal.Reason, c.want) {
				t.Errorf("got %v, want a refusal with %q", err, c.want)
			}
		})
	}
}
