package command

import (
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/outcomes"
)

// Stage uploads one chunk of a module. Chunks may come in any order, and more than once.
// An empty chunk only announces the module, which is all it takes if some version has used it.
type Stage struct {
	Module       protocol.Hash
	Size, Offset uint32
	Chunk        []byte
}

func (Stage) Kind() Kind { return KindStage }

func (c Stage) appendTo(e codec.Encoder) codec.Encoder {
	e.Hash(c.Module)
	e.Uint32(c.Size)
	e.Uint32(c.Offset)
	return append(e, c.Chunk...)
}

func decodeStage(d *codec.Decoder) Body {
	return Stage{Module: d.Hash(), Size: d.Uint32(), Offset: d.Uint32(), Chunk: d.All()}
}

// Ready is a voter's vote on a staged module. It replaces that voter's earlier votes.
type Ready struct {
	Module    protocol.Hash
	Voter     uint8  // from 1
	Refusal   string // why the voter cannot run the module; empty if it can
	Incapable bool   // the fault lies with the voter's host, not with the module
}

func (Ready) Kind() Kind { return KindReady }

func (c Ready) appendTo(e codec.Encoder) codec.Encoder {
	e.Hash(c.Module)
	e = append(e, c.Voter, codec.Flag(c.Incapable))
	return append(e, c.Refusal...)
}

func decodeReady(d *codec.Decoder) Body {
	return Ready{Module: d.Hash(), Voter: d.Byte(), Incapable: d.Flag(), Refusal: string(d.All())}
}

// These are the bits of one byte of an activation.
const repairs, keepsOld, voidsSchedule = 1, 2, 4

// Activate makes a staged module the next version, or schedules that.
type Activate struct {
	Module    protocol.Hash
	Replaces  uint32 // the version that must be active
	Repair    bool   // replace the code of every outstanding step, and retry the stuck records
	KeepOld   bool   // keep each row that is converted, as it was; from level 4 on
	Rehearsal string // what came of a rehearsal, in a line; empty if there was none
	Probation protocol.Terms
	Rises     outcomes.Rises
	At        int64 // if not 0, the logged time for which it is scheduled
	// VoidsSchedule lets it go ahead although a scheduled activation could then never come. Below level 5 it always may.
	VoidsSchedule bool
}

func (Activate) Kind() Kind { return KindActivate }

func (c Activate) appendTo(e codec.Encoder) codec.Encoder {
	e.Hash(c.Module)
	e.Uint32(c.Replaces)
	e = append(e, codec.Flag(c.Repair)*repairs|codec.Flag(c.KeepOld)*keepsOld|codec.Flag(c.VoidsSchedule)*voidsSchedule)
	e.Int64(c.At)
	e.Terms(c.Probation)
	e.String(c.Rehearsal)
	if c.Rises != (outcomes.Rises{}) {
		c.Rises.Encode(&e)
	}
	return e
}

func decodeActivate(d *codec.Decoder) Body {
	c := Activate{Module: d.Hash(), Replaces: d.Uint32()}
	bits := d.Byte()
	d.Require(bits <= repairs|keepsOld|voidsSchedule)
	c.Repair, c.KeepOld, c.VoidsSchedule = bits&repairs != 0, bits&keepsOld != 0, bits&voidsSchedule != 0
	c.At, c.Probation, c.Rehearsal = d.Int64(), d.Terms(), d.String()
	if len(d.Rest) > 0 {
		c.Rises = outcomes.DecodeRises(d)
		d.Require(c.Rises != outcomes.Rises{})
	}
	return c
}

// Rollback brings back the previous rules, as the next version. Its fields mean what those of Activate do.
type Rollback struct {
	Replaces      uint32
	VoidsSchedule bool
}

func (Rollback) Kind() Kind { return KindRollback }

func (c Rollback) appendTo(e codec.Encoder) codec.Encoder {
	e.Uint32(c.Replaces)
	if c.VoidsSchedule {
		e = append(e, voidsSchedule)
	}
	return e
}

func decodeRollback(d *codec.Decoder) Body {
	c := Rollback{Replaces: d.Uint32()}
	c.VoidsSchedule = len(d.Rest) > 0
	d.Require(!c.VoidsSchedule || d.Byte() == voidsSchedule)
	return c
}

// Cancel drops the scheduled activation.
type Cancel struct{}

func (Cancel) Kind() Kind { return KindCancel }

func (Cancel) appendTo(e codec.Encoder) codec.Encoder { return e }
