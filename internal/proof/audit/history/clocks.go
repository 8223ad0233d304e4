package history

import (
	"slices"
	"strings"
	"time"
)

// drift is how far logged time may be from ours. It tells a wrong clock from a slow link.
const drift = 30 * time.Second

// clock checks that logged time is the true time, whatever a minority's clocks say.
func (c *checker) clock(ran []execution) {
	for _, e := range ran {
		if at := time.Duration(e.answer.Time - c.Began); at < e.from-drift || at > e.to+drift {
			c.fail("clock", "index %d ran between %v and %v, but was logged at %v", e.answer.Index, e.from, e.to, at)
		}
	}
}

// A clock may be set this long before or after it is noted, and its alarm come or go that much later.
const notice = 10 * time.Second

// clockAlarms checks that no right clock is ever blamed, and that a wrong one is once its voter has served for 100 statuses in a row.
func (c *checker) clockAlarms() {
	skews := c.Skews
	if c.Remote != nil {
		skews = c.Remote.Skews
	}
	wrong := func(s Status, margin time.Duration) bool {
		return slices.ContainsFunc(skews, func(n Note) bool { return n.Names(s.Name) && n.From+margin < s.At && s.At < n.To-margin })
	}
	quiet := map[string]int{}
	for _, s := range c.Statuses {
		blamed := slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "clock is") })
		if blamed && !wrong(s, -notice) {
			c.fail("skew", "a right clock is blamed: %+v", s)
		}
		if blamed || s.State != "serving" || !wrong(s, notice) {
			quiet[s.Name] = 0
		} else if quiet[s.Name]++; quiet[s.Name] == 100 {
			c.fail("skew", "a wrong clock raises no alarm: %+v", s)
		}
	}
}
