package build

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A Package is one that rules are built from, outside the standard library.
type Package struct {
	Dir, ImportPath     string
	GoFiles, EmbedFiles []string
	Imports             []string
	Deps                []string // all that it imports, however indirectly
	Module              struct {
		Main  bool // whether it is the author's own, and not a library's
		GoMod string
	}
}

// Sources lists the packages of the rules in a folder. Of a .wasm file there are none.
func Sources(ctx context.Context, rules string) (packages []Package) {
	listed, _ := toolchain{}.command(ctx, rules, "list", "-deps", "-json=Dir,ImportPath,GoFiles,EmbedFiles,Imports,Deps,Module,Standard").Output() // the build explains any trouble
	for decoder := json.NewDecoder(bytes.NewReader(listed)); ; {
		var p struct {
			Package
			Standard bool
		}
		if decoder.Decode(&p) != nil {
			return packages
		}
		if !p.Standard {
			packages = append(packages, p.Package)
		}
	}
}

// pitfalls are the parts of the standard library that compile, and then do not do what their caller expects.
var pitfalls = []struct{ packages, names, why string }{
	{"time", "Now Since Until", "sees a clock that stands still in 1970: use tx.Now()"},
	{"time", "Sleep After AfterFunc Tick NewTicker NewTimer", "waits for a clock that stands still, until the fuel is gone: keep a time in the record, and compare it with tx.Now()"},
	{"time", "LoadLocation", noZones},
	{"crypto/rand", "Read Reader Text Int Prime", notRandom},
	{"math/rand math/rand/v2", "N Int Intn IntN Int31 Int31n Int32 Int32N Int63 Int63n Int64 Int64N Uint UintN Uint32 Uint32N Uint64 Uint64N " +
		"Float32 Float64 NormFloat64 ExpFloat64 Perm Shuffle Read", notRandom},
	{"os", "Getenv LookupEnv Open OpenFile Create ReadFile WriteFile ReadDir Stat", "finds no files and no environment: use a constant, or go:embed"},
	{"net net/http os/exec database/sql", "Dial Get Post Client DefaultClient Command Open", "cannot reach outside the sandbox: let the caller do that, and pass the result as an argument"},
}

const (
	notRandom = "gives the same values in every command: let the caller pass random ones as arguments"
	noZones   = `finds no time zones: use time.FixedZone, or import _ "time/tzdata"`
)

// Warnings names each place where the author's own packages meet a pitfall, and each library that wants randomness, and an old kit.
// They are only advice: the sandbox gives the same answer on every replica, whatever rules do.
func Warnings(packages []Package) (warnings []string) {
	warnings = kitWarnings(packages)
	files := token.NewFileSet()
	zones := slices.ContainsFunc(packages, func(p Package) bool { return slices.Contains(p.Deps, "time/tzdata") })
	for _, p := range packages {
		if !p.Module.Main {
			if slices.Contains(p.Imports, "crypto/rand") { // as for a UUID
				warnings = append(warnings, fmt.Sprintf("%s imports crypto/rand, which %s", p.ImportPath, notRandom))
			}
			continue
		}
		for _, name := range p.GoFiles {
			file, err := parser.ParseFile(files, filepath.Join(p.Dir, name), nil, 0)
			if err != nil {
				continue
			}
			for node := range ast.Preorder(file) {
				if use, why := pitfall(file, node); why != "" && (why != noZones || !zones) {
					warnings = append(warnings, fmt.Sprintf("%s/%s:%d: %s %s", filepath.Base(p.Dir), name, files.Position(node.Pos()).Line, use, why))
				}
			}
		}
	}
	return slices.Compact(warnings)
}

// pitfall returns how a node names one, and why it is one, or nothing.
func pitfall(file *ast.File, node ast.Node) (use, why string) {
	selector, ok := node.(*ast.SelectorExpr)
	if !ok {
		return "", ""
	}
	qualifier, ok := selector.X.(*ast.Ident)
	if !ok || qualifier.Obj != nil { // a variable may hide a package's name
		return "", ""
	}
	imported := importedAs(file, qualifier.Name)
	for _, p := range pitfalls {
		if slices.Contains(strings.Fields(p.packages), imported) && slices.Contains(strings.Fields(p.names), selector.Sel.Name) {
			return qualifier.Name + "." + selector.Sel.Name, p.why
		}
	}
	return "", ""
}

// importedAs returns the path of the package that a file knows by a name.
func importedAs(file *ast.File, name string) string {
	for _, spec := range file.Imports {
		path, _ := strconv.Unquote(spec.Path.Value) // it has parsed
		known := filepath.Base(strings.TrimSuffix(path, "/v2"))
		if spec.Name != nil {
			known = spec.Name.Name
		}
		if known == name {
			return path
		}
	}
	return ""
}
