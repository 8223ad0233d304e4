package lint

import (
	"bytes"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
)

const module = "example.com/rulebook/"

// file is what one source file depends on.
type file struct {
	path    string
	pkg     string   // its folder in the repository
	imports []string // ours without the module's prefix, and the rest in full
	ours    []string // the imports from this repository
	uses    []string // names from imported packages, such as time.Now
	starts  bool     // it has a go statement
}

// read parses the source files of a tree, leaving out tests, their data, and what only their builds include.
func read(t *testing.T, tree fs.FS) (files []file) {
	t.Helper()
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && (entry.Name() == "testdata" || entry.Name()[0] == '.'):
			return fs.SkipDir
		case !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(tree, name)
		if err != nil || bytes.HasPrefix(source, []byte("//go:build cached\n")) {
			return err
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		if err == nil {
			files = append(files, summarise(name, syntax))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func repository(t *testing.T) []file { return read(t, os.DirFS("../../..")) }

func summarise(name string, syntax *ast.File) file {
	f := file{path: name, pkg: path.Dir(name)}
	imported := map[string]string{} // by the name that the file gives it
	for _, spec := range syntax.Imports {
		full, _ := strconv.Unquote(spec.Path.Value)
		short, ours := strings.CutPrefix(full, module)
		if f.imports = append(f.imports, short); ours {
			f.ours = append(f.ours, short)
		}
		usual := path.Base(strings.TrimSuffix(full, "/v2"))
		if spec.Name != nil {
			imported[spec.Name.Name] = usual
		} else {
			imported[usual] = usual
		}
	}
	ast.Inspect(syntax, func(node ast.Node) bool {
		switch node := node.(type) {
		case *ast.GoStmt:
			f.starts = true
		case *ast.SelectorExpr:
			if x, ok := node.X.(*ast.Ident); ok && imported[x.Name] != "" {
				f.uses = append(f.uses, imported[x.Name]+"."+node.Sel.Name)
			}
		}
		return true
	})
	return f
}

// within reports whether a package is one of the roots, or lies below one.
func within(pkg string, roots ...string) bool {
	return slices.ContainsFunc(roots, func(root string) bool { return pkg == root || strings.HasPrefix(pkg, root+"/") })
}

func standard(f file, pkg string) bool {
	first, _, _ := strings.Cut(pkg, "/")
	return !strings.Contains(first, ".") && !slices.Contains(f.ours, pkg)
}

// reach returns our packages that the root depends on, itself included.
func reach(files []file, root string) []string {
	reached := []string{root}
	for i := 0; i < len(reached); i++ {
		for _, f := range files {
			for _, pkg := range f.ours {
				if f.pkg == reached[i] && !slices.Contains(reached, pkg) {
					reached = append(reached, pkg)
				}
			}
		}
	}
	return reached
}
