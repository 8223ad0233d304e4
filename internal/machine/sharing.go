package machine

// sharing counts commands, and the workers that each one's block had.
type sharing struct{ commands, workers int }

func (s *sharing) count(b *block) {
	s.commands += len(b.commands)
	s.workers += len(b.commands) * b.workers
}

// Sharers returns how many workers have shared the commands since it was last called, on average. That is at least 1.
func (m *Machine) Sharers() float64 {
	s := m.sharing
	m.sharing = sharing{}
	return float64(max(s.workers, 1)) / float64(max(s.commands, 1))
}
