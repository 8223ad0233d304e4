package machine

import "example.com/rulebook/internal/machine/entry"

// readNoter stands for the transaction when a referee runs at level 5, since a question needs to know which rows the call read.
type readNoter struct {
	*transaction
	tables map[string]tableSet // by key
}

// A tableSet holds tables by their ids.
type tableSet [4]uint64

func (s *tableSet) add(id uint8)      { s[id/64] |= 1 << (id % 64) }
func (s *tableSet) has(id uint8) bool { return s[id/64]&(1<<(id%64)) != 0 }

func (n *readNoter) note(key []byte, table uint8, err error) {
	if err == nil {
		read := n.tables[string(key)]
		read.add(table)
		n.tables[string(key)] = read
	}
}

func (n *readNoter) Get(key []byte) ([]byte, bool, error) {
	value, found, err := n.transaction.Get(key)
	n.note(key, entry.Records, err)
	return value, found, err
}

func (n *readNoter) Row(key []byte, table int) ([]byte, bool, error) {
	value, found, err := n.transaction.Row(key, table)
	n.note(key, n.binding.Tables[table], err)
	return value, found, err
}

func (n *readNoter) Due(key []byte, timer int) (int64, error) {
	at, err := n.transaction.Due(key, timer)
	n.note(key, n.catalog.Timers[n.binding.Timers[timer]].Owner, err)
	return at, err
}
