package model

import "slices"

const maxNotes = 256

// notes tell which requests may have run, beside those of the sessions that an account remembers.
type notes struct {
	list    []note
	horizon int64
}

type note struct {
	session uint64
	number  uint32
	stray   bool // otherwise it has no number
	at      int64
}

func (n notes) equal(m notes) bool { return n.horizon == m.horizon && slices.Equal(n.list, m.list) }

func (n *notes) add(one note, now int64) {
	for range mostDropped {
		if len(n.list) == 0 || len(n.list) < maxNotes && n.list[0].at+day > now {
			break
		}
		n.horizon, n.list = max(n.horizon, n.list[0].at), n.list[1:]
	}
	n.list = slices.Concat(n.list, []note{one})
}

// have reports whether a request is noted.
func (n notes) have(args *CreditControlArgs) bool {
	return args.Made <= n.horizon || slices.ContainsFunc(n.list, func(one note) bool {
		return one.session == args.Session && (!one.stray || one.number == args.Number)
	})
}
