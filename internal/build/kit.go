package build

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/version"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strconv"

	"example.com/rulebook/internal/release"
)

// A project has its own copy of the SDK, its kit, which may be older than the program that builds it.

const (
	// requiredSince is the first release whose SDK reads the tag rulebook:"required".
	requiredSince = "1.5.0"
	renewKit      = "renew it by running, in the project: rulebook new ../fresh && rm -r kit && mv ../fresh/kit . && rm -r ../fresh && go mod tidy"
)

var releaseLine = regexp.MustCompile(`(?m)^const Version = "(.+)"`)

// kitBefore returns the release of the rules' kit, if that is earlier than another.
func kitBefore(packages []Package, other string) (own string, earlier bool) {
	i := slices.IndexFunc(packages, func(p Package) bool { return p.ImportPath == "example.com/rulebook/sdk" })
	if i < 0 {
		return "", false
	}
	source, _ := os.ReadFile(filepath.Join(packages[i].Dir, "../internal/release/release.go")) // A vendored SDK does not say.
	found := releaseLine.FindSubmatch(source)
	if found == nil {
		return "", false
	}
	own = string(found[1])
	return own, version.Compare("go"+own, "go"+other) < 0
}

func kitWarnings(packages []Package) []string {
	if own, earlier := kitBefore(packages, release.Version); earlier {
		return []string{fmt.Sprintf("the project's kit is from release %s, so its tests and its client lack what %s has: %s", own, release.Version, renewKit)}
	}
	return nil
}

// checkKit refuses rules with a tag that their SDK would pass over in silence.
func checkKit(packages []Package) error {
	own, earlier := kitBefore(packages, requiredSince)
	if !earlier {
		return nil
	}
	files := token.NewFileSet()
	for _, p := range packages {
		for _, name := range p.GoFiles {
			file, err := parser.ParseFile(files, filepath.Join(p.Dir, name), nil, parser.SkipObjectResolution)
			if err != nil {
				continue // The build explains it.
			}
			for node := range ast.Preorder(file) {
				if field, ok := node.(*ast.Field); ok && hasOurTag(field) {
					return fmt.Errorf(`%s: the project's kit is from release %s, and would ignore the tag rulebook:"required": %s`,
						files.Position(field.Pos()), own, renewKit)
				}
			}
		}
	}
	return nil
}

func hasOurTag(field *ast.Field) bool {
	if field.Tag == nil {
		return false
	}
	tag, _ := strconv.Unquote(field.Tag.Value) // it has parsed
	_, tagged := reflect.StructTag(tag).Lookup("rulebook")
	return tagged
}
