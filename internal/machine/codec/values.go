package codec

import (
	"strings"

	"example.com/rulebook/api/protocol"
)

// ID takes one byte for the zero id.
func (e *Encoder) ID(id [16]byte) {
	if e.Flag(id != [16]byte{}); id != ([16]byte{}) {
		*e = append(*e, id[:]...)
	}
}

func (d *Decoder) ID() (id [16]byte) {
	if d.Flag() {
		copy(id[:], d.Take(len(id)))
	}
	return id
}

func (e *Encoder) Strings(list []string) {
	e.Count(len(list))
	for _, s := range list {
		e.String(s)
	}
}

func (d *Decoder) Strings() (list []string) {
	for n := d.Count(); n > 0 && !d.Bad; n-- {
		list = append(list, d.String())
	}
	return list
}

func (e *Encoder) Terms(t protocol.Terms) {
	e.Uint32(t.Window)
	e.Uint32(t.Allowed)
}

func (d *Decoder) Terms() protocol.Terms {
	return protocol.Terms{Window: d.Uint32(), Allowed: d.Uint32()}
}

func (e *Encoder) Tally(t protocol.Tally) {
	e.Uint32(t.Calls)
	e.Uint32(t.Failures)
}

func (d *Decoder) Tally() protocol.Tally {
	return protocol.Tally{Calls: d.Uint32(), Failures: d.Uint32()}
}

func (e *Encoder) Outcomes(o protocol.Outcomes) {
	e.Uint32(o.Calls)
	e.Uint32(o.Declined)
	e.Uint32(o.Failed)
}

func (d *Decoder) Outcomes() protocol.Outcomes {
	return protocol.Outcomes{Calls: d.Uint32(), Declined: d.Uint32(), Failed: d.Uint32()}
}

// Clip cuts a text to at most n bytes, of whole characters.
func Clip(text string, n int) string {
	if len(text) <= n {
		return text
	}
	return strings.Clone(strings.ToValidUTF8(text[:n], ""))
}
