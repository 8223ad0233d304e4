package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/sandbox"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/words"
)

type buildCommand struct {
	Rules  string `arg:"" help:"A Go package folder, or a .wasm file to check."`
	Output string `short:"o" placeholder:"FILE" help:"Where to write the module (default NAME-LABEL.wasm)."`
	sheetFiles
}

func (*buildCommand) Help() string {
	return `It checks the module as a replica would. The same sources and version of Go always give the same bytes. init, dev and upgrade build a folder themselves, so this is for machines without Go, and for review.

	rulebook build examples/lanterna/v2 -o v2.wasm`
}

func (c *buildCommand) Run(ctx context.Context, out *output) error {
	module, err := c.buildRules(ctx, out, c.Rules)
	if err != nil {
		return err
	}
	d, err := describeModule(module)
	if err != nil {
		return err
	}
	path := cmp.Or(c.Output, filepath.Base(d.Name+"-"+d.Label+".wasm"))
	if err := writeModule(path, module); err != nil {
		return err
	}
	hash := protocol.HashOf(module)
	report := map[string]any{"file": path, "name": d.Name, "label": d.Label, "layout": d.Layout, "module": hash, "size": len(module)}
	return out.result(report, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s: %s, layout %d, %s bytes.\nIts SHA-256 is %v.\n", path, words.Title(d.Name, d.Label), d.Layout, count(uint64(len(module))), hash)
	})
}

// buildRules returns the module for rules, with its sheets, and warns of any pitfalls in their source.
func (sheets *sheetFiles) buildRules(ctx context.Context, out *output, rules string) ([]byte, error) {
	out.warn(build.Warnings(build.Sources(ctx, rules)))
	module, err := build.Module(ctx, rules)
	if err != nil || !sheets.concern(module) {
		return module, err
	}
	d, err := describeModule(module)
	if err != nil {
		return nil, err
	}
	module, warnings, err := sheets.fill(module, d, nil)
	out.warn(warnings)
	return module, err
}

func writeModule(path string, module []byte) error {
	if exists(path) && !replaceable(path) {
		return fmt.Errorf("%s exists, and is no module, so it was left as it is: choose another name with -o", path)
	}
	return durable.OS.WriteFile(path, module, 0o644)
}

// replaceable reports whether a file is a module, or empty.
func replaceable(path string) bool {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return false
	}
	old, err := os.ReadFile(path)
	return err == nil && (len(old) == 0 || bytes.HasPrefix(old, []byte("\x00asm")))
}

func describeModule(module []byte) (*schema.Description, error) {
	program, err := sandbox.Load(module, sandbox.Options{})
	if err != nil {
		return nil, fmt.Errorf("a replica would not run these rules: %w", err)
	}
	defer program.Close()
	return program.Description(), nil
}
