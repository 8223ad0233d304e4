package workload

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/examples/lanterna/model"
)

// First returns the version that the cluster starts on.
func (f *File) First() model.Version {
	first, _ := model.ParseVersion(cmp.Or(f.Rules, "v1")) // Validate refuses any other.
	return first
}

// Upgrade is an upgrade event, with what follows from the upgrades before it.
type Upgrade struct {
	Event
	Rules    model.Version
	Label    string // of its module: "v3", or "v3-bad" for a "bad" that follows v3
	Replaces uint32 // the cluster's number for the version before
	Layout   uint32
	Rewrites bool // it changes the layout
}

// Upgrades lists the upgrades in the order in which they activate.
func (f *File) Upgrades() []Upgrade {
	var list []Upgrade
	active := f.First()
	for _, event := range f.Events {
		if event.Upgrade == "" {
			continue
		}
		next := event.after(active)
		list = append(list, Upgrade{
			Event: event, Rules: next, Label: next.String(), Replaces: uint32(1 + len(list)),
			Layout: uint32(next.Layout()), Rewrites: next.Layout() != active.Layout(),
		})
		active = next
	}
	return list
}

// after returns the version that is active after the event.
func (e Event) after(active model.Version) model.Version {
	switch e.Upgrade {
	case "":
		return active
	case "bad":
		return model.Version{Number: active.Number, Bad: true}
	}
	next, _ := model.ParseVersion(e.Upgrade) // Validate refuses any other.
	next.KeepOld = e.KeepOld
	return next
}

// HasSteps reports whether any version has timers, jobs and events.
func (f *File) HasSteps() bool {
	return f.First().HasSteps() || slices.ContainsFunc(f.Upgrades(), func(u Upgrade) bool { return u.Rules.HasSteps() })
}

// Renewal returns the event at which every account's plan comes due, if there is one.
func (f *File) Renewal() (Event, bool) {
	for _, event := range f.Events {
		if event.Renew != "" {
			return event, true
		}
	}
	return Event{}, false
}

func (f *File) validateUpgrades() error {
	active := f.First()
	if active.Number == 0 || active != (model.Version{Number: active.Number}) {
		return fmt.Errorf("rules %q is not one of v1 to v%d", f.Rules, model.Latest)
	}
	for _, u := range f.Upgrades() {
		if step := u.Rules.Layout() - active.Layout(); step != 0 && step != 1 {
			return fmt.Errorf("upgrade %s goes from layout %d to %d: a workload may skip a version, but must take the layouts in order", u.Upgrade, active.Layout(), u.Layout)
		}
		if active.HasSteps() && !u.Rules.HasSteps() {
			return fmt.Errorf("upgrade %s follows %v, whose timers it lacks", u.Upgrade, active)
		}
		active = u.Rules
	}
	return nil
}

// validateSteps checks what needs v6.
func (f *File) validateSteps() error {
	active, renewals := f.First(), 0
	for _, e := range f.Events {
		active = e.after(active)
		if e.Renew != "" {
			renewals++
		}
		if err := e.validateUnder(active); err != nil {
			return fmt.Errorf("the event at %v s: %w", e.At, err)
		}
	}
	usesSIMs := slices.ContainsFunc(f.Rate, func(s Step) bool { return f.mixOf(s).SwapSIM+f.mixOf(s).Lookup > 0 })
	switch {
	case renewals > 1:
		return errors.New("an account has one plan, so a workload has at most one renew")
	case (renewals > 0 || usesSIMs) && !f.First().HasSteps():
		return errors.New(`renew, swap_sim and lookup need "rules": "v6", or later`)
	}
	return nil
}

func (e Event) validateUnder(active model.Version) error {
	monthly := slices.Contains(offers[:], e.Renew) && strings.HasSuffix(e.Renew, "-month")
	switch {
	case e.Renew != "" && !monthly:
		return fmt.Errorf("renew %q is no monthly offer", e.Renew)
	case e.Job == "":
		return nil
	case !active.HasSteps():
		return fmt.Errorf("%v has no jobs", active)
	}
	_, err := ParseJob(e.Job, e.Args)
	return err
}

// ParseJob reads the arguments of the job with this name.
func ParseJob(name string, args json.RawMessage) (model.Job, error) {
	job := model.NewJob(name)
	if job == nil {
		return nil, fmt.Errorf("job %q is neither goodwill nor notice", name)
	}
	decoder := json.NewDecoder(bytes.NewReader(args))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(job); err != nil {
		return nil, fmt.Errorf("job %s needs its args, as an object: %w", name, err)
	}
	return job, nil
}
