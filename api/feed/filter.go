package feed

import "slices"

// AnyEvent stands for every name in a filter's Events.
const AnyEvent = "*"

// Filter chooses the writes that have one of its methods, and touched one of its keys. An empty list allows any.
// If it has events, the method or a step must also have emitted one of those, on such a key.
type Filter struct {
	Methods, Keys, Events []string
}

// Match reports whether the filter chooses a write.
func (f *Filter) Match(w *Write) bool {
	if len(f.Methods) > 0 && !slices.Contains(f.Methods, w.Method) {
		return false
	}
	if len(f.Events) > 0 {
		for e := range w.AllEvents() {
			if f.MatchEvent(e) {
				return true
			}
		}
		return false
	}
	return len(f.Keys) == 0 || slices.ContainsFunc(w.Keys, f.allowsKey) || slices.ContainsFunc(w.Steps, func(s Step) bool { return f.allowsKey(s.Key) })
}

// MatchEvent reports whether the filter allows an event's name and key. A write that it chooses comes whole, and may have others too.
func (f *Filter) MatchEvent(e *Event) bool {
	named := len(f.Events) == 0 || slices.Contains(f.Events, e.Name) || slices.Contains(f.Events, AnyEvent)
	return named && f.allowsKey(e.Key)
}

func (f *Filter) allowsKey(key []byte) bool {
	return len(f.Keys) == 0 || slices.ContainsFunc(f.Keys, func(wanted string) bool { return wanted == string(key) })
}
