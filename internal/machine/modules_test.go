package machine

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/sandbox"
)

var buildRules = sync.OnceValues(func() ([]byte, error) { return build.Module(context.Background(), "testdata/rules") })

// variant returns the module for one variant of testdata/rules.
func variant(t testing.TB, name string) []byte {
	t.Helper()
	wasm, err := buildRules()
	if err != nil {
		t.Fatal(err)
	}
	const padding = "________________"
	return bytes.Replace(wasm, []byte("variant="+padding), []byte("variant="+name+strings.Repeat("_", len(padding)-len(name))), 1)
}

// programs holds every module that the tests have loaded: a func() (*sandbox.Program, error) for each Hash.
var programs sync.Map

// mayInterpret spares a short run the compiling of every variant, which takes long with an empty cache.
var mayInterpret = true

// loader is a host that can run every module but those it is told that it cannot.
type loader struct{ cannot map[protocol.Hash]bool }

func (l *loader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	if l.cannot[h] {
		return nil, errors.New("it needs a newer host")
	}
	load, _ := programs.LoadOrStore(h, sync.OnceValues(func() (*sandbox.Program, error) {
		return sandbox.Load(wasm, sandbox.Options{Interpreter: testing.Short() && mayInterpret})
	}))
	return load.(func() (*sandbox.Program, error))()
}

// compiledPrograms is like programs, for a compilingLoader.
var compiledPrograms sync.Map

// compilingLoader never interprets. It is for tests that make so many calls that compiling is always quicker.
type compilingLoader struct{}

func (compilingLoader) Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	load, _ := compiledPrograms.LoadOrStore(h, sync.OnceValues(func() (*sandbox.Program, error) { return sandbox.Load(wasm, sandbox.Options{}) }))
	return load.(func() (*sandbox.Program, error))()
}

func chunksOf(module []byte) []command.Command {
	var chunks []command.Command
	hash := protocol.HashOf(module)
	for at := 0; at < len(module); at += protocol.ChunkSize {
		chunk := module[at:min(at+protocol.ChunkSize, len(module))]
		chunks = append(chunks, command.Command{Body: command.Stage{Module: hash, Size: uint32(len(module)), Offset: uint32(at), Chunk: chunk}})
	}
	return chunks
}

func save(t testing.TB, s *Snapshot) []byte {
	t.Helper()
	defer s.Close()
	var b bytes.Buffer
	if n, err := s.WriteTo(&b); err != nil || n != int64(b.Len()) {
		t.Fatalf("WriteTo = %d, %v, and wrote %d bytes", n, err, b.Len())
	}
	return b.Bytes()
}

func restore(t testing.TB, saved []byte, o Options) *Machine {
	t.Helper()
	m, err := Restore(bytes.NewReader(saved), o)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

// outside is all that can be seen of a machine from outside.
type outside struct {
	Index      uint64
	Time       int64
	Digest     protocol.Digest
	Chain      [16]byte
	Checkpoint Checkpoint
	Usage      Usage
	Catalog    string
}

func observe(m *Machine) outside {
	return outside{m.Index(), m.Time(), m.Digest(), m.Chain(), m.Checkpoint(), m.Usage(), describe(m.Catalog())}
}

func describe(c *lifecycle.Catalog) string {
	var b strings.Builder
	for _, v := range c.Versions {
		label := v.Description.Label
		v.Description = nil
		fmt.Fprintf(&b, "%s %+v\n", label, v)
	}
	for _, s := range c.Staged {
		fmt.Fprintln(&b, s.Module, s.Size, s.Received, s.Complete, s.Votes)
	}
	fmt.Fprintf(&b, "%+v %+v %+v", c.Migration, c.Schedule, c.Limits)
	return b.String()
}

const second = 1_000_000_000

// moduleOf returns the hash of the module that some commands begin to stage.
func moduleOf(chunks []command.Command) protocol.Hash { return chunks[0].Body.(command.Stage).Module }

// amend changes the body of a command.
func amend[B command.Body](c *command.Command, change func(*B)) {
	body := c.Body.(B)
	change(&body)
	c.Body = body
}

func argsOf(c command.Command) []byte { return c.Body.(command.Call).Args }

// methodOf is empty for a command that is no call.
func methodOf(c command.Command) string {
	call, _ := c.Body.(command.Call)
	return call.Method
}

func raisesTooHigh(c command.Command) bool {
	raise, _ := c.Body.(command.RaiseLevel)
	return raise.Level > release.Highest
}

// bare are the commands that have no fields, by the names that scripts give them.
var bare = map[string]command.Body{
	"cancel": command.Cancel{}, "pause": command.Pause{}, "resume": command.Resume{},
	"pause-timers": command.PauseTimers{}, "resume-timers": command.ResumeTimers{},
}
