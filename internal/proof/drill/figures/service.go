package figures

import (
	"slices"
	"time"
)

// A second is overloaded if its answers fall short of its commands by more than chance would explain.
const keepingUpPercent = 98

// Service says how the answers that arrived in some time were shared among the clients.
type Service struct {
	Answered int
	// LeastServed is the answers of the client that got fewest, over the mean. All clients send at the same rate.
	LeastServed float64
}

// Service counts the answers that arrived between two whole seconds.
func (t *Tally) Service(from, to time.Duration, clients int) (s Service) {
	byClient := make([]int, clients)
	for second := from / time.Second; second < min(to, t.Length())/time.Second; second++ {
		for client, n := range t.answers[second] {
			byClient[client] += int(n)
			s.Answered += int(n)
		}
	}
	if s.Answered > 0 {
		s.LeastServed = float64(slices.Min(byClient)*clients) / float64(s.Answered)
	}
	return s
}

// Overloaded returns the start of every window, at whole seconds, in each second of which the backlog grew or calls were shed.
func (t *Tally) Overloaded(clients int) (starts []time.Duration) {
	var since time.Duration
	for second, due := range t.due {
		end := time.Duration(second+1) * time.Second
		answered := t.Service(end-time.Second, end, clients).Answered
		if 100*answered >= keepingUpPercent*due {
			since = end
		} else if end-since >= Window {
			starts = append(starts, end-Window)
		}
	}
	return starts
}
