package lifecycle

import (
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/table"
)

// The catalog's encodings name each module, description and chunk by its hash. A snapshot carries their bytes apart, as attachments.

// An Attachment passes its bytes to write. It hashes them afresh first, and fails with ErrDamaged if memory has spoilt them.
// Any goroutine may call it.
type Attachment func(write func([]byte)) error

// PlainAttachments returns each description and chunk once.
func (c *Catalog) PlainAttachments() (all []Attachment) {
	for _, b := range c.blobs() {
		all = append(all, func(write func([]byte)) error {
			if newBlob(b.bytes).sum != b.sum {
				return ErrDamaged
			}
			write(b.bytes)
			return nil
		})
	}
	return all
}

// PackedAttachments returns each module once, compressed.
func (c *Catalog) PackedAttachments() (all []Attachment) {
	codes, wanted := c.codes()
	for _, code := range codes {
		all = append(all, func(write func([]byte)) error { return code.writePacked(wanted[code.sum], write) })
	}
	return all
}

// Attachments are those that have been read from a snapshot, by their hashes.
type Attachments struct {
	plain map[table.Sum][]byte
	codes map[table.Sum]*code
}

// NewAttachments returns none.
func NewAttachments() Attachments { return Attachments{map[table.Sum][]byte{}, map[table.Sum]*code{}} }

// AddPlain takes what one of the PlainAttachments wrote.
func (a Attachments) AddPlain(b []byte) { a.plain[newBlob(b).sum] = b }

// AddPacked takes what one of the PackedAttachments wrote.
func (a Attachments) AddPacked(b []byte) error {
	c, err := unpackCode(b)
	if err == nil {
		a.codes[c.sum] = c
	}
	return err
}

// decode reads a blob's hash. The zero hash stands for no blob.
func (a Attachments) decode(d *codec.Decoder) blob {
	sum := d.Sum()
	bytes, ok := a.plain[sum]
	d.Require(ok || sum == table.Sum{})
	return blob{bytes, sum}
}

// decodeCode reads a module's hash. The zero hash stands for none.
func (a Attachments) decodeCode(d *codec.Decoder) *code {
	sum := d.Sum()
	d.Require(a.codes[sum] != nil || sum == table.Sum{})
	return a.codes[sum]
}

// blobs returns each description and chunk that the encodings name, once.
func (c *Catalog) blobs() []blob {
	var all []blob
	seen := map[table.Sum]bool{{}: true}
	add := func(blobs ...blob) {
		for _, b := range blobs {
			if !seen[b.sum] {
				seen[b.sum], all = true, append(all, b)
			}
		}
	}
	for _, mod := range c.modules {
		add(mod.description)
	}
	for i := range c.Staged {
		add(c.Staged[i].chunks...)
	}
	return all
}

// codes returns each module once, and which of them a command may soon need.
func (catalog *Catalog) codes() (all []*code, wanted map[table.Sum]bool) {
	wanted = map[table.Sum]bool{}
	seen := map[*code]bool{nil: true}
	add := func(c *code) {
		if !seen[c] {
			seen[c], all = true, append(all, c)
		}
	}
	for _, mod := range catalog.modules {
		add(mod.code)
	}
	for i := range catalog.Staged {
		add(catalog.Staged[i].code)
	}
	for _, m := range append(catalog.Needed(0, 0), catalog.Complete()...) {
		wanted[m.code.sum] = true
	}
	return all, wanted
}
