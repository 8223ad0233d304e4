package machine

// prefetchRun commands are few enough that what they read stays in the cache until they run.
const prefetchRun = 64

// prefetch starts the cache misses of the next commands all at once. Only the rules know which record
// a call reads, but it is usually named by the first argument. A wrong guess costs time and nothing else.
func (m *Machine) prefetch(commands [][]byte) {
	const firstString = 1<<3 | 2 // the tag of field 1, with a length
	m.guesses = m.guesses[:0]
	for _, encoded := range commands[:min(len(commands), prefetchRun)] {
		c := &m.command
		if _, err := c.parse(encoded); err != nil || c.Kind != Call {
			continue
		}
		if c.ID != (ID{}) {
			m.receipts.Prefetch(c.ID[:])
		}
		if a := c.Args; len(a) > 2 && a[0] == firstString && 2+int(a[1]) <= len(a) {
			m.guesses = append(m.guesses, a[2:2+int(a[1])])
		}
	}
	m.records.Prefetch(m.guesses)
}
