package command

import (
	"example.com/rulebook/internal/machine/codec"
)

// Sweep takes the next entries through the running pass.
type Sweep struct {
	Records uint32 // at most this many, unless it is 0; the limits bound a step too
}

func (Sweep) Kind() Kind { return KindSweep }

func (c Sweep) appendTo(e codec.Encoder) codec.Encoder {
	e.Uint32(c.Records)
	return e
}

func decodeSweep(d *codec.Decoder) Body { return Sweep{d.Uint32()} }

// Pause stops the sweep.
type Pause struct{}

func (Pause) Kind() Kind { return KindPause }

func (Pause) appendTo(e codec.Encoder) codec.Encoder { return e }

// Resume lets the sweep go on, and overrules a failed probation.
type Resume struct{}

func (Resume) Kind() Kind { return KindResume }

func (Resume) appendTo(e codec.Encoder) codec.Encoder { return e }

// Job starts a job. It needs level 4.
type Job struct {
	JobID    string // the operator chooses it, and it is kept for ever
	Name     string // of the job in the rules; empty to retry the job with that id
	Args     []byte
	Replaces uint32 // unless it is 0, the version that must be active
}

func (Job) Kind() Kind { return KindJob }

func (c Job) appendTo(e codec.Encoder) codec.Encoder {
	e.Uint32(c.Replaces)
	e.String(c.JobID)
	e.String(c.Name)
	return append(e, c.Args...)
}

func decodeJob(d *codec.Decoder) Body {
	return Job{Replaces: d.Uint32(), JobID: d.String(), Name: d.String(), Args: d.All()}
}

// DropTable removes the old rows that an upgrade kept under a name such as record@1. It needs level 4.
type DropTable struct{ Name string }

func (DropTable) Kind() Kind { return KindDropTable }

func (c DropTable) appendTo(e codec.Encoder) codec.Encoder { return append(e, c.Name...) }

func decodeDropTable(d *codec.Decoder) Body { return DropTable{string(d.All())} }

// PauseTimers has wakes refused. It needs level 4.
type PauseTimers struct{}

func (PauseTimers) Kind() Kind { return KindPauseTimers }

func (PauseTimers) appendTo(e codec.Encoder) codec.Encoder { return e }

// ResumeTimers lets wakes run again. It needs level 4.
type ResumeTimers struct{}

func (ResumeTimers) Kind() Kind { return KindResumeTimers }

func (ResumeTimers) appendTo(e codec.Encoder) codec.Encoder { return e }
