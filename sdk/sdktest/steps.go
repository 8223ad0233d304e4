package sdktest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/schema"
)

// An Event is one that the feed would publish.
type Event struct {
	Name, Key string
	Time      time.Time // that its call or its step saw
	Value     Value
}

// String returns the name, the key and the value, as in `renewed ada {"minutes":100}`.
func (e Event) String() string { return fmt.Sprintf("%s %s %v", e.Name, e.Key, e.Value) }

// Is requires the event's name, key and whole value.
func (e Event) Is(name, key string, value any) {
	e.Value.t.Helper()
	if e.Name != name || e.Key != key {
		e.Value.t.Fatalf("\nwant %s %s\n got %v", name, key, e)
	}
	e.Value.Is(value)
}

// A Step is a timer or a job that ran on one entry, or a conversion that emitted events.
type Step struct {
	Name    string // such as timer:renew or job:goodwill
	Key     string
	Time    time.Time // that it saw
	Version uint32
	Reason  string // a fixed code if it failed, and otherwise empty
	Detail  string // such as a panic's message
}

// Events returns those that calls and steps have published since it was last called, in order.
func (b *Book) Events() []Event {
	events := b.events
	b.events = nil
	return events
}

// Steps returns those that have run since it was last called, in order.
// A step that failed, and that Steps never returns, fails the test when that ends.
func (b *Book) Steps() []Step {
	steps := b.steps
	b.steps = nil
	return steps
}

func (b *Book) reportUnseenFailure() {
	if i := slices.IndexFunc(b.steps, func(s Step) bool { return s.Reason != "" }); i >= 0 {
		s := b.steps[i]
		b.t.Errorf("%s of %q failed at %v, and wrote nothing. If that is meant, check it with Book.Steps.\n%s: %s", s.Name, s.Key, s.Time, s.Reason, s.Detail)
	}
}

// publish keeps the steps and events of a command, and returns the events of the call itself.
func (b *Book) publish(log entry.Log) []Event {
	catalog := b.machine.Catalog()
	for ran := range log.Steps() {
		d := catalog.Versions[ran.Version-1].Description
		s := Step{Name: ran.Name(d), Key: string(ran.Key), Time: time.Unix(0, ran.Time).UTC(), Version: ran.Version, Reason: string(ran.Reason)}
		if s.Reason != "" {
			s.Detail = b.details[fmt.Sprintf("%s of %q", s.Name, s.Key)]
		}
		b.steps = append(b.steps, s)
		b.publishEvents(ran.Events, d, s.Time)
	}
	return b.publishEvents(log.Events(), catalog.Active().Description, b.now)
}

func (b *Book) publishEvents(emitted entry.Events, d *schema.Description, at time.Time) (events []Event) {
	for e := range emitted.All() {
		declared := d.Events[e.Position]
		events = append(events, Event{declared.Name, string(e.Key), at, Value{b.t, declared.Value, e.Value}})
	}
	b.events = append(b.events, events...)
	return events
}

// PauseTimers leaves the timers that come due to the calls that touch their keys, as when a cluster's background is behind.
func (b *Book) PauseTimers() {
	b.t.Helper()
	b.must(b.order(command.Command{Body: command.PauseTimers{}}))
}

// ResumeTimers ends that, and runs those that are due.
func (b *Book) ResumeTimers() {
	b.t.Helper()
	b.must(b.order(command.Command{Body: command.ResumeTimers{}}))
	b.wake()
}

// wake runs the timers that are due, as a leader would have them run. It takes the keys by their earliest.
func (b *Book) wake() {
	b.t.Helper()
	catalog, due := b.machine.Catalog(), map[string]int64{}
	if catalog.TimersPaused || len(catalog.Timers) == 0 {
		return
	}
	for key := range b.keys {
		stored, found := b.peek(key)
		at, after := entry.Next(stored.Layout, stored.Value)
		if found && (at <= b.now.UnixNano() || after < catalog.Active().Number) && b.machine.MayWake(stored) {
			due[key] = at
		}
	}
	for _, key := range slices.SortedFunc(maps.Keys(due), func(x, y string) int { return cmp.Or(cmp.Compare(due[x], due[y]), cmp.Compare(x, y)) }) {
		for behind := true; behind; {
			receipt := b.apply(command.Command{Body: command.Wake{Key: []byte(key)}})
			behind = receipt.Reason == protocol.CatchingUp
		}
	}
}

// Job runs a job on every row of its table. Nil args are all zero.
func (b *Book) Job(name string, args any) {
	b.t.Helper()
	b.must(b.StartJob(name, args))
	b.Sweep()
}

// StartJob starts a job, or returns the reason why a cluster would refuse it. It reaches a row when a command touches that, or at [Book.Sweep].
func (b *Book) StartJob(name string, args any) error {
	b.t.Helper()
	if err := b.checkHeld(); err != nil {
		return err
	}
	catalog := b.machine.Catalog()
	c := command.Job{JobID: fmt.Sprint(len(catalog.Jobs)), Name: name}
	d := catalog.Active().Description
	if i, ok := d.Job(name); ok {
		c.Args = b.arguments(name, d.Jobs[i].Args, args)
	}
	return b.order(command.Command{Body: c})
}
