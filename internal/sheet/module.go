package sheet

import (
	"fmt"
	"strings"

	"example.com/rulebook/internal/sandbox/meter"
	"example.com/rulebook/internal/schema"
)

// sectionPrefix, before a sheet's name, names its section.
const sectionPrefix = "rulebook.sheet."

// Code returns a module without its sheets.
func Code(module []byte) ([]byte, error) {
	code, _, err := meter.CutCustom(module, sectionPrefix)
	return code, err
}

// All returns a module's sheets, in the order of its description. One that has no section is empty.
func All(module []byte, d *schema.Description) ([]*Sheet, error) {
	_, sections, err := meter.CutCustom(module, sectionPrefix)
	if err != nil {
		return nil, err
	}
	sheets := make([]*Sheet, len(d.Sheets))
	for _, section := range sections {
		name := strings.TrimPrefix(section.Name, sectionPrefix)
		i, ok := d.Sheet(name)
		if !ok || sheets[i] != nil {
			return nil, fmt.Errorf("it has a section too many, for the sheet %.80q", name)
		}
		if sheets[i], err = Open(section.Content, d.Sheets[i].Row); err != nil {
			return nil, fmt.Errorf("sheet %s: %w", name, err)
		}
	}
	for i := range sheets {
		if sheets[i] == nil {
			sheets[i] = Empty(d.Sheets[i].Row)
		}
	}
	return sheets, nil
}

// With returns a module that has these sheets in place of its own. They are in the order of its description.
func With(module []byte, d *schema.Description, sheets []*Sheet) ([]byte, error) {
	module, err := Code(module)
	if err != nil {
		return nil, err
	}
	code := len(module)
	for i, s := range sheets {
		if s.Len() > 0 {
			module = meter.Custom{Name: sectionPrefix + d.Sheets[i].Name, Content: s.section}.AppendTo(module)
		}
	}
	if len(module) > meter.MaxModuleSize {
		return nil, fmt.Errorf("the sheets take %d bytes and the code takes %d, and a module holds %d in all: drop rows, or fields of text",
			len(module)-code, code, meter.MaxModuleSize)
	}
	return module, nil
}
