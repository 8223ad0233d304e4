package sheet

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/schema"
)

// sectionPrefix, before a sheet's name, names its section. That holds its content as a Zstandard frame,
// which takes a table of prefixes and places to about a quarter. Every module is kept for ever.
const sectionPrefix = "rulebook.sheet."

// A Set is a module's sheets, by name.
type Set map[string]*Sheet

// In returns a sheet for each that a module declares. One that has no section is empty.
func In(module []byte, d *schema.Description) (Set, error) {
	set := Set{}
	if len(d.Sheets) == 0 {
		return set, nil
	}
	_, sections, err := meter.CutCustom(module, sectionPrefix)
	if err != nil {
		return nil, err
	}
	room := MaxBytes
	for _, section := range sections {
		name := strings.TrimPrefix(section.Name, sectionPrefix)
		i, ok := d.Sheet(name)
		if !ok || set[name] != nil {
			return nil, fmt.Errorf("it has a section too many, for the sheet %.80q", name)
		}
		if set[name], err = openSection(section.Content, d.Sheets[i].Row, room); err != nil {
			return nil, fmt.Errorf("sheet %s: %w", name, err)
		}
		room -= len(set[name].content)
	}
	for _, declared := range d.Sheets {
		if set[declared.Name] == nil {
			set[declared.Name], _ = open(begin(declared.Row, defaultKeyColumn), declared.Row) // which has no row to be wrong
			set[declared.Name].Missing = true
		}
	}
	return set, nil
}

func openSection(section []byte, row *schema.Type, room int) (*Sheet, error) {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(MaxBytes)) // It fails only on bad options.
	defer decoder.Close()
	content, err := decoder.DecodeAll(section, nil)
	if err != nil || len(content) > room {
		return nil, fmt.Errorf("%w, or takes the sheets beyond %d bytes", errMalformed, MaxBytes)
	}
	s, err := open(content, row)
	if err == nil {
		s.section = section
	}
	return s, err
}

// Lacks explains that there is no sheet of some name. Its message follows "the rules".
func (set Set) Lacks(name string) error {
	if len(set) == 0 {
		return fmt.Errorf("have no sheet %.80q, nor any other: they declare one with sdk.NewSheet, in Rules.Parts", name)
	}
	return fmt.Errorf("have no sheet %.80q, only %s", name, strings.Join(slices.Sorted(maps.Keys(set)), ", "))
}

// Into returns a module that has these sheets in place of its own. The set has one for each that the module declares.
func (set Set) Into(module []byte, d *schema.Description) ([]byte, error) {
	if len(d.Sheets) == 0 {
		return module, nil
	}
	module, _, err := meter.CutCustom(module, sectionPrefix)
	if err != nil {
		return nil, err
	}
	code, plain := len(module), 0
	for _, declared := range d.Sheets {
		if s := set[declared.Name]; !s.Missing {
			module = meter.Custom{Name: sectionPrefix + declared.Name, Content: s.compressed()}.AppendTo(module)
			plain += len(s.content)
		}
	}
	const advice = "drop rows, or fields of text"
	switch {
	case plain > MaxBytes:
		return nil, fmt.Errorf("the sheets take %d bytes, and the limit is %d: %s", plain, MaxBytes, advice)
	case len(module) > meter.MaxModuleSize:
		return nil, fmt.Errorf("the compressed sheets take %d bytes and the code takes %d, and a module holds %d in all: %s", len(module)-code, code, meter.MaxModuleSize, advice)
	}
	return module, nil
}

// compressed keeps the bytes of a section, so that a module keeps its hash whichever release handles it.
func (s *Sheet) compressed() []byte {
	if s.section != nil {
		return s.section
	}
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1)) // It fails only on bad options.
	return encoder.EncodeAll(s.content, nil)
}
