package build

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/sheet"
	"example.com/rulebook/internal/text"
)

// Sheets say where a module's sheets get their rows. Each has those of its file, or else those
// that the module came with, or else those of the version that it is to replace. None of this needs Go.
type Sheets struct {
	Files    map[string]string // paths, by the name of the sheet
	Replaced sheet.Set
}

// Fill returns the module with those rows, and any warnings about them.
func (s Sheets) Fill(module []byte, d *schema.Description) (_ []byte, warnings []string, err error) {
	set, err := sheet.In(module, d)
	if err != nil {
		return nil, nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(s.Files)) {
		if set[name] == nil {
			return nil, nil, fmt.Errorf("the rules %w", set.Lacks(name))
		}
	}
	for _, declared := range d.Sheets {
		name, replaced := declared.Name, s.Replaced[declared.Name]
		switch path, given := s.Files[name]; {
		case given:
			var unused []string
			if set[name], unused, err = readSheet(path, declared.Row, replaced); err != nil {
				return nil, nil, fmt.Errorf("sheet %s: %w", name, err)
			}
			if len(unused) > 0 {
				warnings = append(warnings, fmt.Sprintf("sheet %s is keyed by %s, and has no field for these columns of %s: %s", name, set[name].KeyColumn, path, strings.Join(unused, ", ")))
			}
		case !set[name].Missing || replaced.Len() == 0:
		case schema.SameRecord(replaced.Row, declared.Row) != nil:
			return nil, nil, fmt.Errorf("the rows of sheet %s cannot carry over, since they are %v and the rules need %v: pass --sheet %[1]s=FILE. `rulebook sheets %[1]s` gives the present ones",
				name, replaced.Row, declared.Row)
		default:
			set[name] = replaced
		}
		if set[name].Len() == 0 {
			warnings = append(warnings, fmt.Sprintf("sheet %s has no rows, so every look-up in it finds nothing. Give it some with --sheet %[1]s=FILE", name))
		}
	}
	module, err = set.Into(module, d)
	return module, warnings, err
}

func readSheet(path string, row *schema.Type, replaced *sheet.Sheet) (s *sheet.Sheet, unused []string, err error) {
	file, err := text.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if err = checkText(file); err == nil {
		s, unused, err = sheet.Read(file, row)
	}
	if err == nil && replaced.Len() > 0 && replaced.KeyHasMoved(s, unused) {
		err = fmt.Errorf("its first column is %s, and the sheet's keys are in %s; put that column first", s.KeyColumn, replaced.KeyColumn)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, unused, nil
}

func checkText(file []byte) error {
	if bytes.HasPrefix(file, []byte("PK\x03\x04")) {
		return errors.New("it is a workbook or an archive: save the sheet as CSV")
	}
	number := 0
	for line := range bytes.Lines(file) {
		number++
		if err := text.Check(line); err != nil {
			return fmt.Errorf("row %d %w", number, err)
		}
	}
	return nil
}
