package build

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
)

// A Cache returns the module that was made from a recipe, and calls compile if it has none.
type Cache func(recipe []byte, compile func() ([]byte, error)) ([]byte, error)

// keptModules is nil except in some tests.
var keptModules Cache

// KeepModules has the process look for a module in a cache before it builds one.
// It is for the start of tests: see internal/proof/cache.
func KeepModules(cache Cache) { keptModules = cache }

// recipe is all that decides a module's bytes.
func recipe(t toolchain, sources []Package) []byte {
	all := fmt.Appendln(nil, t.GOVERSION, flags, cuts, additions)
	for _, p := range sources {
		requirements, _ := os.ReadFile(p.Module.GoMod) // the build explains any trouble
		all = fmt.Appendln(all, p.ImportPath, string(requirements))
		for _, name := range slices.Concat(p.GoFiles, p.EmbedFiles) {
			content, _ := os.ReadFile(filepath.Join(p.Dir, name))
			all = fmt.Appendln(all, name, len(content), string(content))
		}
	}
	return all
}
