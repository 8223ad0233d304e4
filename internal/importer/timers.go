package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/internal/machine/entry"
	"example.com/rulebook/internal/machine/lifecycle"
)

// A key's timers that are due together run in the order in which their cluster first saw them declared. A new cluster has seen
// only the rules that import the file. So an export lists each line's timers in its cluster's order, and gives that whole order
// if its active rules declare another.

// ErrTimerOrder says that the rules would run tied timers in another order than the file's cluster did.
var ErrTimerOrder = errors.New("the rules declare their timers in another order than the exported cluster runs them when they are due together")

func (p *parser) findTimer(name string) int {
	return slices.IndexFunc(p.Timers, func(t lifecycle.Timer) bool { return t.Name == name })
}

func (p *parser) checkTimerOrder(l *line) error {
	if l.timerOrder != nil && string(l.timerOrder) != p.timerOrder {
		var names []string
		if err := json.Unmarshal(l.timerOrder, &names); err != nil {
			return errors.New(`"timer_order" must be a list of names`)
		}
		names = slices.DeleteFunc(names, func(name string) bool { return p.findTimer(name) < 0 })
		if !slices.IsSortedFunc(names, func(a, b string) int { return p.findTimer(a) - p.findTimer(b) }) {
			return fmt.Errorf("%w. List them in Rules.Parts in this order: %s", ErrTimerOrder, strings.Join(names, ", "))
		}
		p.timerOrder = string(l.timerOrder)
	}
	if !p.mayBeExport || l.record == nil || l.flat || l.timerOrder != nil {
		return nil
	}
	for i, later := range p.listed {
		// A line without layouts may be another system's, whose order means nothing unless the two are due together.
		swapped := slices.IndexFunc(p.listed[:i], func(t entry.Timer) bool { return t.ID > later.ID && (l.layouts != nil || t.Due == later.Due) })
		if swapped >= 0 {
			return fmt.Errorf("%w. List %s before %s in Rules.Parts. If a tool has sorted the line's timers, import the export as it was written",
				ErrTimerOrder, p.Timers[p.listed[swapped].ID].Name, p.Timers[later.ID].Name)
		}
	}
	return nil
}
