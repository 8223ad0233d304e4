package sandbox

import "fmt"

// A step is a timer, a job or a conversion. It has the fuel of a call, and may use only the entry under its own key.
// Its outcome is OK or Failed. Unless it is OK, the caller must discard its writes and events.
// An error means what it does for [Instance.Call].

// RunTimer runs the timer at a position in the description. The caller has unset it, so that it may set itself again.
func (in *Instance) RunTimer(timer int, key []byte, due int64, e Entries) (result Result, err error) {
	if timer < 0 || timer >= len(in.program.description.Timers) {
		return Result{}, fmt.Errorf("the module has no timer %d", timer)
	}
	err = in.perform(&result, e, in.stepOn(key, due), func() {
		in.enterStep(timerStep, timer, 0)
	})
	return result, err
}

// RunJob runs the job at a position in the description on one entry. Its arguments are in the wire form.
func (in *Instance) RunJob(job int, key, args []byte, started int64, e Entries) (result Result, err error) {
	jobs := in.program.description.Jobs
	if job < 0 || job >= len(jobs) {
		return Result{}, fmt.Errorf("the module has no job %d", job)
	}
	err = in.perform(&result, e, in.stepOn(key, started), func() {
		in.enterStep(jobStep, job, in.decode(jobs[job].Args, args))
	})
	return result, err
}

// ConvertRow turns a table's row of the previous layout into one of this layout, which is the result's Reply.
// For a module of host level 1 it is [Instance.Convert], and e is not used.
//
// Only the caller knows which tables are being converted, so e must refuse those, with a [Failure] whose code is NotAllowed.
func (in *Instance) ConvertRow(table int, key, old []byte, started int64, e Entries) (result Result, err error) {
	tables := in.program.description.Tables
	if table < 0 || table >= len(tables) || tables[table].Previous == nil {
		return Result{}, fmt.Errorf("the module has no conversion for table %d", table)
	}
	if in.program.hostLevel == 1 {
		return in.Convert(key, old, started)
	}
	t := &tables[table]
	err = in.perform(&result, e, in.stepOn(key, started), func() {
		result.Reply = in.pack(t.Row, in.enterStep(conversionStep, table, in.unpack(t.Previous, old)))
	})
	return result, err
}

// stepOn returns the scope of a step on one key.
func (in *Instance) stepOn(key []byte, now int64) scope {
	in.stepKey = key
	return scope{step: true, now: now}
}

// The kinds of step, as the guest knows them.
const (
	conversionStep = iota
	timerStep
	jobStep
	sharesStep // which may not use its entry
)

func (in *Instance) enterStep(kind uint64, position int, input uint64) uint64 {
	keyAt, err := in.codec().Write(in.stepKey)
	in.settle(err)
	return in.enter(stepEntry, kind, uint64(position), uint64(keyAt), uint64(len(in.stepKey)), input, uint64(in.scope.now))
}
