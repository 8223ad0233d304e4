package command

import (
	"example.com/rulebook/internal/machine/codec"
)

// A Call runs a method of the rules. Its method follows its sender in the encoding, so the two compress as one phrase.
type Call struct {
	Method string
	Args   []byte
}

func (Call) Kind() Kind { return KindCall }

func (c Call) appendTo(e codec.Encoder) codec.Encoder {
	e.String(c.Method)
	return append(e, c.Args...)
}

// A Ping orders nothing but itself, so its receipt is a barrier for reads.
type Ping struct{}

func (Ping) Kind() Kind { return KindPing }

func (Ping) appendTo(e codec.Encoder) codec.Encoder { return e }

// A Wake runs the steps that are due for one key, as a call that does nothing would. It needs level 4.
type Wake struct{ Key []byte }

func (Wake) Kind() Kind { return KindWake }

func (c Wake) appendTo(e codec.Encoder) codec.Encoder { return append(e, c.Key...) }
