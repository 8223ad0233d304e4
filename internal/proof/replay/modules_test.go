package replay

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
)

// prebuilt names a folder of modules to use instead of building them.
const prebuilt = "REPLAY_MODULES"

// Building and compiling take longer than any history, so all tests share the results.
var (
	modules     = map[string][]byte{}
	compiler    = &loader{}
	interpreter = &loader{options: sandbox.Options{Interpreter: true}}
)

// module returns the module with a label such as "v3" or "v3-bad".
func module(t testing.TB, label string) []byte {
	t.Helper()
	if modules[label] == nil {
		modules[label] = must(build.Module(t.Context(), rulesOf(label)))(t)
	}
	return modules[label]
}

func rulesOf(label string) string {
	const lanterna = "../../../examples/lanterna"
	if folder := os.Getenv(prebuilt); folder != "" {
		return filepath.Join(folder, label+".wasm")
	}
	switch version, bad := strings.CutSuffix(label, "-bad"); {
	case !bad:
		return filepath.Join(lanterna, version)
	case version == "v1":
		return filepath.Join(lanterna, "bad")
	default:
		return filepath.Join(lanterna, "bad", version)
	}
}

func program(t testing.TB, label string) *sandbox.Program {
	t.Helper()
	wasm := module(t, label)
	return must(compiler.Load(protocol.HashOf(wasm), wasm))(t)
}

func method(d *schema.Description, name string) *schema.Method {
	if i, ok := d.Method(name); ok {
		return &d.Methods[i]
	}
	return nil
}

type loader struct {
	options  sandbox.Options
	programs map[protocol.Hash]*sandbox.Program
}

func (l *loader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	if l.programs == nil {
		l.programs = map[protocol.Hash]*sandbox.Program{}
	}
	if p := l.programs[h]; p != nil {
		return p, nil
	}
	p, err := sandbox.Load(wasm, l.options)
	l.programs[h] = p
	return p, err
}

const voters = 3

// upgradeCommands stage a module, have a majority vote for it, and activate it.
func upgradeCommands(wasm []byte, replaces uint32) []command.Command {
	return upgradeOnTerms(wasm, command.Activate{Replaces: replaces})
}

func upgradeOnTerms(wasm []byte, activate command.Activate) []command.Command {
	var commands []command.Command
	hash := protocol.HashOf(wasm)
	for at := 0; at < len(wasm); at += protocol.ChunkSize {
		chunk := wasm[at:min(at+protocol.ChunkSize, len(wasm))]
		commands = append(commands, command.Command{Body: command.Stage{Module: hash, Size: uint32(len(wasm)), Offset: uint32(at), Chunk: chunk}})
	}
	activate.Module = hash
	return append(commands,
		command.Command{Body: command.Ready{Module: hash, Voter: 1}},
		command.Command{Body: command.Ready{Module: hash, Voter: 3}},
		command.Command{By: "a test", Body: activate})
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](v T, err error) func(testing.TB) T {
	return func(t testing.TB) T {
		t.Helper()
		check(t, err)
		return v
	}
}
