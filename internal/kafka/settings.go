package kafka

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/feed"
)

// flags describes all that decides which records a topic of writes or events gets, and how they read. It is never empty.
// Cursors are compared by this text, so it must not change.
func (e *Exporter) flags() string {
	events := e.Query.Events
	if e.Events && slices.Contains(events, feed.AnyEvent) {
		events = nil
	}
	var flags []string
	add := func(name string, values []string) {
		for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
			flags = append(flags, fmt.Sprintf("--%s %+q", name, value))
		}
	}
	add("method", e.Query.Methods)
	add("key", e.Query.Keys)
	add("event", events)
	if e.Quoted {
		flags = append(flags, "--quoted")
	}
	return cmp.Or(strings.Join(flags, " "), "no filter and no --quoted")
}

// sentAlike reports whether a cursor can speak for this exporter. One from before release 1.4.0 has no flags, and is believed.
func (e *Exporter) sentAlike(c cursor) bool { return c.Flags == "" || c.Flags == e.flags() }

// mayFollow refuses the cursor of an exporter that sent something else.
func (e *Exporter) mayFollow(saved cursor) error {
	switch {
	case saved.Events && !e.Events:
		return fmt.Errorf("topic %s holds events, and nothing was added to it: pass --events, or choose another topic", e.Topic)
	case e.Events && !saved.Events:
		return fmt.Errorf("topic %s holds writes, and nothing was added to it: choose another topic for the events", e.Topic)
	case !e.sentAlike(saved) && !e.Reset:
		return fmt.Errorf("topic %s is exported with %s, and this exporter has %s, so nothing was added to it: give the same flags, or choose another topic. "+
			"To change them from here on, end the topic's other exporters, and run this once with --reset --after %d --history %s",
			e.Topic, saved.Flags, e.flags(), saved.Through, saved.History)
	}
	return nil
}
