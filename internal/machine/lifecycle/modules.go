package lifecycle

import (
	"cmp"
	"fmt"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/table"
	"example.com/rulebook/internal/sandbox"
)

// Loader compiles modules. It blocks, caches, and owns the programs. While the machine is open,
// it may close them only through Unload. The machine asks again if it needs a program again.
type Loader interface {
	Load(h protocol.Hash, wasm []byte) (*sandbox.Program, error)
}

// LoadAt returns the program that runs a module at a format level.
func LoadAt(l Loader, level int, h protocol.Hash, wasm []byte) (*sandbox.Program, error) {
	program, err := l.Load(h, wasm)
	if err != nil {
		return nil, err
	}
	return program.At(level)
}

// Vet loads a module that is offered at a format level, and says why it should not become a version.
// Only votes, which are logged, and new clusters depend on it. A replay must not.
func Vet(l Loader, level int, h protocol.Hash, wasm []byte) error {
	program, err := LoadAt(l, level, h, wasm)
	if err != nil {
		return err
	}
	return program.Flaw(level)
}

// blob is bytes that never change, with the hash that stands for them in the digest.
type blob struct {
	bytes []byte
	sum   table.Sum
}

func newBlob(b []byte) blob { return blob{b, table.Hash(b, 0)} }

// module is what the state keeps of a version. Versions of the same module share it.
type module struct {
	code        *code
	description blob
}

// retained returns the module with a hash, if some version has used it.
func (c *Catalog) retained(h protocol.Hash) (module, bool) {
	for i := len(c.Versions) - 1; i >= 0; i-- {
		if c.Versions[i].Module == h {
			return c.modules[i], true
		}
	}
	return module{}, false
}

// Module returns the module of a version, or nil if it is damaged. The caller must not change it.
func (c *Catalog) Module(number uint32) []byte { return c.modules[number-1].code.bytes() }

// Keeps reports whether a module is staged, or some version has used it.
func (c *Catalog) Keeps(module protocol.Hash) bool {
	_, retained := c.retained(module)
	return retained || c.Find(module) != nil
}

// entryOverhead is about what a version or a job takes, beside its texts.
const entryOverhead = 128

// Bytes returns what the versions, the staged modules and the jobs take. No quota counts them.
// A module takes less once a snapshot has packed it, so replicas may differ.
func (c *Catalog) Bytes() (bytes int64) {
	codes, _ := c.codes()
	for _, code := range codes {
		bytes += cmp.Or(code.packedBytes.Load(), int64(code.size))
	}
	for _, b := range c.blobs() {
		bytes += int64(len(b.bytes))
	}
	for i := range c.Versions {
		bytes += int64(entryOverhead + len(c.Versions[i].By) + len(c.Versions[i].Rehearsal))
	}
	for i := range c.Jobs {
		bytes += int64(entryOverhead + len(c.Jobs[i].ID) + len(c.Jobs[i].By) + len(c.Jobs[i].Args))
	}
	return bytes
}

// ModuleWithHash returns a module that is completely staged or that some version has used,
// or nil. The bytes never change, and the caller must not change them.
func (c *Catalog) ModuleWithHash(h protocol.Hash) []byte {
	if s := c.Find(h); s != nil {
		return s.code.bytes()
	}
	mod, _ := c.retained(h)
	return mod.code.bytes()
}

// A LoadFunc returns the program that runs a module at a format level. An error is the host's trouble.
type LoadFunc func(m Module, level int) (*sandbox.Program, error)

func (load LoadFunc) version(number uint32, m Module, level int) (*sandbox.Program, error) {
	program, err := load(m, level)
	if err != nil {
		return nil, fmt.Errorf("this host cannot run version %d: %w", number, err)
	}
	return program, nil
}

// Program loads the module of a version.
func (c *Catalog) Program(number uint32, load LoadFunc) (*sandbox.Program, error) {
	return load.version(number, Module{c.Versions[number-1].Module, c.modules[number-1].code}, c.Level)
}
