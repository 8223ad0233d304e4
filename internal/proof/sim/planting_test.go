package sim

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// One program holds all the mutants, since a build for each would cost far more than catching it.
// A function that a mutant edits begins with a branch to an edited copy of itself:
//
//	func f() int { if plantedBug == "name" { return func() int { ...edited... }() }; ...original... }

// plantVariable names, in that program's environment, the mutant that is switched on.
const plantVariable = "RULEBOOK_PLANTED_BUG"

// source is a file that mutants edit.
type source struct {
	text    string
	syntax  *ast.File
	changes map[int]change // by offset
}

// change replaces so many bytes.
type change struct {
	length int
	text   string
}

func offset(p token.Pos) int { return int(p) - 1 } // each file is the first of its set

func readSource(path string) (*source, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	syntax, err := parser.ParseFile(token.NewFileSet(), path, text, parser.SkipObjectResolution)
	return &source{string(text), syntax, map[int]change{}}, err
}

func (s *source) textOf(n ast.Node) string { return s.text[offset(n.Pos()):offset(n.End())] }

// functionAt returns the function that holds an offset, or nil.
func (s *source) functionAt(at int) *ast.FuncDecl {
	for _, d := range s.syntax.Decls {
		if f, ok := d.(*ast.FuncDecl); ok && offset(f.Pos()) <= at && at < offset(f.End()) {
			return f
		}
	}
	return nil
}

// plant takes a mutant's edits of this file.
func (s *source) plant(name string, edits []edit) error {
	edited := map[*ast.FuncDecl]string{}
	for _, e := range edits {
		if n := strings.Count(s.text, e.old); n != 1 {
			return fmt.Errorf("%s holds %q %d times, and not once", e.file, e.old, n)
		}
		at := strings.Index(s.text, e.old)
		f := s.functionAt(at)
		if f == nil {
			if !strings.HasPrefix(e.old, "type ") {
				return fmt.Errorf("%q in %s is in no function, and declares no type", e.old, e.file)
			}
			s.changes[at] = change{len(e.old), e.new}
			continue
		}
		if edited[f] == "" {
			edited[f] = s.textOf(f)
		}
		if !strings.Contains(edited[f], e.old) {
			return fmt.Errorf("%q in %s reaches beyond its function, or into another edit", e.old, e.file)
		}
		edited[f] = strings.Replace(edited[f], e.old, e.new, 1)
	}
	for f, text := range edited {
		s.branch(f, name, text[f.Body.Pos()-f.Pos():])
	}
	return nil
}

// branch has a function run another body while a mutant is switched on.
func (s *source) branch(f *ast.FuncDecl, name, body string) {
	call := fmt.Sprintf("func() %s(); return", body)
	if f.Type.Results != nil {
		call = fmt.Sprintf("return func() %s %s()", s.textOf(f.Type.Results), body)
	}
	at := offset(f.Body.Lbrace) + 1
	s.changes[at] = change{0, s.changes[at].text + fmt.Sprintf("if plantedBug == %q { %s };", name, call)}
}

func (s *source) changed() string {
	text := s.text
	for _, at := range slices.Backward(slices.Sorted(maps.Keys(s.changes))) {
		text = text[:at] + s.changes[at].text + text[at+s.changes[at].length:]
	}
	return text
}

// plantAll returns the files that make the program with all the mutants, by their paths.
func plantAll(t *testing.T) map[string]string {
	sources := map[string]*source{}
	for _, m := range mutants {
		byFile := map[string][]edit{}
		for _, e := range m.edits {
			path := must(filepath.Abs("../../" + e.file))
			byFile[path] = append(byFile[path], e)
		}
		for path, edits := range byFile {
			var err error
			if sources[path] == nil {
				sources[path], err = readSource(path)
			}
			if err != nil {
				t.Fatalf("bring the mutant %s up to date: %v", m.name, err)
			}
			if err := sources[path].plant(m.name, edits); err != nil {
				t.Errorf("bring the mutant %s up to date: %v", m.name, err)
			}
		}
	}
	files := map[string]string{}
	for path, s := range sources {
		files[path] = s.changed()
		files[filepath.Join(filepath.Dir(path), "plantedbug.go")] = fmt.Sprintf(
			"package %s; import \"os\"; var plantedBug = os.Getenv(%q)", s.syntax.Name.Name, plantVariable)
	}
	return files
}

// searched reports whether a random search must catch the mutant, and not a story.
func (m mutant) searched() bool { return strings.HasPrefix(m.story, "Test") }

// TestMutants is too slow for every change. This says at once that the code or a story has moved from under it.
func TestEveryPlantedBugApplies(t *testing.T) {
	t.Parallel()
	plantAll(t)
	for _, m := range mutants {
		if _, err := os.Stat("stories/" + m.story + ".txt"); err != nil && !m.searched() {
			t.Errorf("the mutant %s has lost its story: %v", m.name, err)
		}
	}
}
