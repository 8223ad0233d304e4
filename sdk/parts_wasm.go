package sdk

import "unsafe"

// This file is the guest's end of what host level 2 adds to docs/module-interface.md.
// Package build marks a module with that level if it links one of these imports.

//go:wasmimport rulebook describe_parts
//go:noescape
func hostDescribeParts(description string, arena unsafe.Pointer, arenaSize uint32)

//go:wasmimport rulebook get_row
//go:noescape
func getRow(key string, table uint32) uint32

//go:wasmimport rulebook put_row
//go:noescape
func putRow(key string, table uint32, row unsafe.Pointer)

//go:wasmimport rulebook delete_row
//go:noescape
func deleteRow(key string, table uint32)

//go:wasmimport rulebook get_kept
//go:noescape
func getKept(key string, former uint32) uint32

//go:wasmimport rulebook get_timer
//go:noescape
func getTimer(key string, timer uint32) int64

//go:wasmimport rulebook set_timer
//go:noescape
func setTimer(key string, timer uint32, at int64)

//go:wasmimport rulebook emit
//go:noescape
func emit(key string, event uint32, value unsafe.Pointer)

//go:wasmimport rulebook sheet_row
//go:noescape
func sheetRow(key string, sheet uint32) uint32

//go:wasmimport rulebook sheet_longest
//go:noescape
func sheetLongest(key string, sheet uint32) uint32

// sharesStep is the kind by which the host asks for a row's shares.
const sharesStep = 3

//go:wasmexport rulebook_step
func runStep(kind, position uint32, key string, input unsafe.Pointer, now int64) unsafe.Pointer {
	if kind == sharesStep {
		return registered.sharesOf(registered.parts[tableKind][position].totals, input)
	}
	return registered.parts[kind][position].step.run(Entry{Seen{key, now}}, input)
}

// partKeys are the description's keys for each kind: of its list, of a part's type, and of its owner.
var partKeys = [kinds]struct{ list, value, owner string }{
	tableKind:  {"tables", "row", "parent"},
	timerKind:  {"timers", "", "table"},
	jobKind:    {"jobs", "args", "table"},
	formerKind: {"formers", "row", ""},
	eventKind:  {"events", "value", ""},
	sheetKind:  {"sheets", "row", ""},
}

// describeWithParts adds the parts to an unclosed description, and gives it to the host.
func describeWithParts(m *module, begun string) {
	d := describer{text: []byte(begun)}
	for k, parts := range m.parts {
		if kind(k) == tableKind {
			parts = parts[1:] // The records are described already.
		}
		d.write(`,"` + partKeys[k].list + `":[`)
		for _, p := range parts {
			d.comma()
			d.part(p)
		}
		d.write("]")
	}
	if d.write("}"); d.mistake != "" {
		hostRefuse(d.mistake)
	}
	hostDescribeParts(string(d.text), unsafe.Pointer(&room.arena), uint32(unsafe.Sizeof(room.arena)))
}

func (d *describer) part(p *part) {
	keys := &partKeys[p.kind]
	d.quote(`{"name":`, p.name)
	if p.layout != 0 {
		d.number(`,"layout":`, uintptr(p.layout))
	}
	if p.owner != nil {
		d.quote(`,"`+keys.owner+`":`, p.owner.name)
	}
	if p.totals != nil {
		d.write(`,"counted":true`)
	}
	if p.value != nil {
		d.message(`,"`+keys.value+`":`, p.value, "the "+keys.value+" of "+p.title())
	}
	if p.kind == jobKind {
		d.doc(p.doc)
	}
	if p.step.previous != nil {
		d.message(`,"previous":`, p.step.previous, "the previous row of "+p.title())
	}
	d.write("}")
}
