package lifecycle

import (
	"example.com/rulebook/internal/machine/pages"
)

// Forms returns the two forms of a version's module, either of which may be absent.
func (c *Catalog) Forms(version uint32) (plain []byte, packed *pages.Sealed) {
	code := c.modules[version-1].code
	return code.plain, code.packed
}
