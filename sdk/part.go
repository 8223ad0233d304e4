package sdk

import (
	"reflect"
	"unsafe"
)

// A Part is a [Table], a [List], an [Event] or a [Sheet], or what [Timer.Runs], [Job] or [Convert] returns.
// Rules can use those in Rules.Parts, and the tables that those belong to.
type Part interface{ declare(*module) }

type kind uint8

// The host knows the kinds of step by the first three.
const (
	tableKind kind = iota
	timerKind
	jobKind
	formerKind
	eventKind
	sheetKind
	kinds
)

var kindNames = [kinds]string{"table", "timer", "job", "former table", "event", "sheet"}

const recordTable = "record"

// A part is any Part, with its type parameters erased.
type part struct {
	number    uint32 // 1 more than its position among the module's parts of its kind; 0 until that is known
	stored    bool   // it has a number, and is a table or a list
	kind      kind
	name, doc string
	layout    uint32       // 0 for the records, whose layout is the module's
	value     reflect.Type // of a row, an event or a job's arguments
	owner     *part        // the table of a list, a timer or a job
	step      action
	totals    []total // of a table other than the records, in the module's order
}

// earlyRecords are what Records returned before Register, which numbers them so that no call need search.
var earlyRecords []*part

// declareAll is the end of Register.
func (m *module) declareAll(parts []Part) {
	records := &part{number: 1, stored: true, name: recordTable, value: m.record}
	if m.convert != nil {
		records.step = action{previous: m.previous, run: m.convertRecord}
	}
	m.parts[tableKind] = []*part{records}
	for _, p := range earlyRecords {
		m.find(p)
	}
	for _, p := range parts {
		if p == nil {
			m.refuse("Rules.Parts holds a nil")
			return
		}
		p.declare(m)
	}
	m.previous = records.step.previous
}

func (m *module) convertRecord(e Entry, old unsafe.Pointer) unsafe.Pointer {
	record := take(m.recordSize)
	m.convert(e.key, old, record, e.now)
	return record
}

// add returns the module's own copy of a part. Two different ones may get the same name, which is for the host to refuse.
//
// Only a Part leads here. So rules without one link nothing of host level 2.
func (m *module) add(p *part) *part {
	m.describeParts = describeWithParts
	if p.made().owner != nil && m.add(p.owner).kind == formerKind {
		m.refuse(p.title() + " belongs to " + p.owner.title() + ", which can only be read")
	}
	if p.isRecords() {
		p.search()
	}
	if !m.find(p) {
		m.parts[p.kind] = append(m.parts[p.kind], p)
		p.setNumber(uint32(len(m.parts[p.kind])))
	}
	return m.parts[p.kind][p.number-1]
}

// find gives a part the number of the one in the module that was made alike, if there is one.
func (m *module) find(p *part) (found bool) {
	for _, other := range m.parts[p.kind] {
		if p.same(other) {
			p.setNumber(other.number)
			return true
		}
	}
	return false
}

func (p *part) setNumber(number uint32) { p.number, p.stored = number, p.kind == tableKind }

func (p *part) same(other *part) bool {
	if p == nil || other == nil {
		return p == other
	}
	return p.kind == other.kind && p.name == other.name && p.layout == other.layout && p.value == other.value && p.owner.same(other.owner)
}

// position returns what the host knows a part by.
func (p *part) position() uint32 {
	if p == nil || p.number == 0 {
		p.search()
	}
	return p.number - 1
}

func (p *part) search() {
	switch p.made(); {
	case registered == nil:
		panic("sdk: " + p.title() + " was used before sdk.Register: use it from a method, a timer, a job or a conversion")
	case registered.find(p):
	case p.kind == timerKind:
		panic("sdk: " + p.title() + " has no function: add its Runs(...) to Rules.Parts")
	case p.isRecords():
		panic("sdk: Records was given the type " + p.value.String() + ", and the rules' records are " + registered.record.String())
	default:
		panic("sdk: " + p.title() + " is not in Rules.Parts: add it there")
	}
}

func (p *part) isRecords() bool { return p.kind == tableKind && p.name == recordTable && p.layout == 0 }

// made returns p, unless it is that of a zero value.
func (p *part) made() *part {
	if p == nil {
		panic("sdk: a table, list, timer, event or sheet is a zero value: make it with NewTable or the like")
	}
	return p
}

func (p *part) title() string {
	if p.kind == tableKind && p.owner != nil {
		return `list "` + p.name + `"`
	}
	return kindNames[p.kind] + ` "` + p.name + `"`
}
