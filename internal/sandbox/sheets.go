package sandbox

import "example.com/rulebook/internal/sheet"

// probeFuel is for each length of key that a look-up in a sheet tries.
const probeFuel = 100

// Sheet returns the module's sheet of some name, or nil.
func (p *Program) Sheet(name string) *sheet.Sheet {
	if i, ok := p.description.Sheet(name); ok {
		return p.sheets[i]
	}
	return nil
}

func (p *Program) openSheets(wasm []byte) error {
	set, err := sheet.In(wasm, p.description)
	if err != nil {
		return refusef("%v", err)
	}
	for _, declared := range p.description.Sheets {
		p.sheets = append(p.sheets, set[declared.Name])
	}
	return nil
}

func (in *Instance) sheetRow(stack []uint64) {
	s, key := in.sheet(stack)
	in.charge(probeFuel)
	value, found := s.Get(key)
	stack[0] = in.place(s.Row, reading{value: value, found: found})
}

func (in *Instance) sheetLongest(stack []uint64) {
	s, key := in.sheet(stack)
	value, found, tried := s.Longest(key)
	in.charge(int64(tried) * probeFuel)
	stack[0] = in.place(s.Row, reading{value: value, found: found})
}

// sheet admits a look-up. There are none while the module starts, so its image does not depend on its sheets.
func (in *Instance) sheet(stack []uint64) (_ *sheet.Sheet, key []byte) {
	s := in.program.sheets[in.position(stack[2], len(in.program.sheets))]
	key = in.read(low(stack[0]), low(stack[1]))
	in.charge(int64(len(key)))
	return s, key
}
