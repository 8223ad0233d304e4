package sim

import (
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/command"
)

func (w *world) setPatience(patience voters.Patience) {
	w.issue(&request{Command: command.Command{Body: command.SetPatience{Patience: patience}}}, false, func() {})
	if !w.runUntil(calmLasts, func() bool { return w.unanswered == 0 }) {
		w.fail("stuck", "the patience was not set")
	}
}

func init() {
	verbs["patience"] = func(s *story, l line) {
		var patience voters.Patience
		if err := patience.UnmarshalText([]byte(l.words[0])); err != nil {
			s.fail("story", "%v", err)
		}
		s.setPatience(patience)
	}
}
