package machine

// prefetchRun is the number of commands whose receipts and records are fetched from memory side by side.
const prefetchRun = 32

// ahead holds what the next commands will probably look up.
type ahead struct {
	ids  [][16]byte
	keys [][]byte
}

// prefetch draws into the processor's cache what some commands will probably need.
// Only the rules know their keys, but a call's first argument is usually one. A
// wrong guess costs a little time, and no guess changes a result.
func (m *Machine) prefetch(commands [][]byte) {
	const firstString = 1<<3 | 2 // the tag of field 1, if it has a length
	a, c := &m.ahead, &m.command
	a.ids, a.keys = a.ids[:0], a.keys[:0]
	for _, encoded := range commands {
		if _, err := c.parse(encoded); err != nil {
			break
		}
		if c.ID != (ID{}) {
			a.ids = append(a.ids, c.ID)
		}
		if args := (decoder{rest: c.Args}); args.byte() == firstString {
			a.keys = append(a.keys, args.bytes())
		}
	}
	m.receipts.Prefetch(a.ids)
	m.records.Prefetch(a.keys)
}
