package sim

import (
	"time"

	"example.com/rulebook/internal/machine"
)

func init() {
	verbs["answers-within"] = (*story).answersWithin
	hostVerbs["leave"] = leave
}

// leave begins a planned stop.
func leave(_ *story, h *host, _ line) {
	b := h.boot
	b.on(0, func() { b.replica.Leave() })
}

// answersWithin gives some replicas a command every 2 ms, while the story goes on. Each must be answered in time.
func (s *story) answersWithin(l line) {
	limit := l.duration(0)
	for _, h := range l.hosts {
		for at := time.Duration(0); at < l.duration(2); at += 2 * time.Millisecond {
			s.after(at, func() { s.pingWithin(h.boot, limit) })
		}
	}
}

func (s *story) pingWithin(b *boot, limit time.Duration) {
	answered := false
	b.on(0, func() { b.replica.Submit(ping, func(_ machine.Receipt, err error) { answered = err == nil }) })
	s.after(limit, func() {
		if !answered {
			s.fail("slow", "a command at %s has had no answer for %v", b.who.Name, limit)
		}
	})
}
