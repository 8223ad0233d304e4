package importer

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/schema"
)

// The old rows that a migration kept are the only way back from a wrong conversion, so they are imported unless the operator discards them.
// The rules need not know their layout, so each line of an export gives their type, and the first that does so adds their table.

// ErrOldRows says that the file has some that cannot be imported.
var ErrOldRows = errors.New("the old rows that a migration kept cannot be imported")

func oldRowsError(name string, why error) error {
	return fmt.Errorf("%w, of the table %s: %w. If you trust that conversion, pass --discard %[2]s", ErrOldRows, name, why)
}

// heirlooms are the tables of old rows that any parser has met.
type heirlooms struct {
	mu      sync.Mutex
	catalog *lifecycle.Catalog // which has them all
	tables  map[string]heirloom
}

type heirloom struct {
	id     uint8
	quoted string // its type, as the file has it
}

func (h *heirlooms) latest() *lifecycle.Catalog {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.catalog
}

// find adds the table if it is new.
func (h *heirlooms) find(name, quoted string) (heirloom, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if found, there := h.tables[name]; there {
		return found, nil
	}
	text, _ := strconv.Unquote(quoted)
	row, err := schema.ParseRecord(text)
	if err != nil {
		return heirloom{}, fmt.Errorf("%.60s %w", quoted, err)
	}
	old, _ := cutOld(name)
	old.Row = row
	next, err := h.catalog.WithInherited(old)
	if err != nil {
		return heirloom{}, err
	}
	h.catalog, h.tables[name] = next, heirloom{uint8(len(next.Tables) - 1), quoted}
	return h.tables[name], nil
}

// cutOld takes apart a name such as record@1.
func cutOld(name string) (old schema.Former, ok bool) {
	table, digits, _ := strings.Cut(name, "@")
	layout, _ := strconv.ParseUint(digits, 10, 32)
	old = schema.Former{Name: table, Layout: uint32(layout)}
	return old, old.String() == name
}

func (p *parser) isOld(name string) bool {
	old, ok := cutOld(name)
	return ok && p.FindTable(old.Name) >= 0
}

// nameOld takes a member of a line's "layouts" that gives the type of an old row.
func (p *parser) nameOld(name string, quoted []byte) (err error) {
	old, known := p.known[name]
	switch {
	case known:
	case slices.Contains(p.options.Discard, name):
		return nil
	case !p.isOld(name):
		return lacked("table", name, name)
	default:
		if old, err = p.heirlooms.find(name, string(quoted)); err != nil {
			return oldRowsError(name, err)
		}
		p.known[name] = old
		p.use(p.heirlooms.latest())
	}
	if old.quoted != string(quoted) {
		return oldRowsError(name, errors.New("two lines give them different types"))
	}
	p.named = append(p.named, old.id)
	return nil
}

var (
	errNoType = errors.New("this line does not give their type, as no export of release 1.4.0 or before does, so export again with this release")
	// errAllDiscarded is no flaw: the line has nothing else.
	errAllDiscarded = errors.New("all of it was discarded")
)

// discards passes over a row or a timer that the rules lack, if the operator has said so.
func (p *parser) discards(name string) bool {
	if !slices.Contains(p.options.Discard, name) {
		return false
	}
	p.oldRows[name]++
	p.discarded = true
	return true
}

// lacked is the error for a table or a timer that the rules lack. A cluster keeps those that its rules have left out, and exports them.
func lacked(what, name, discard string) error {
	return fmt.Errorf("the rules have no %s %.60q: declare it, or pass --discard %.70s to leave it out", what, name, discard)
}
