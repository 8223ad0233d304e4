package history

import "strings"

type account struct {
	balance, held, spent, layout int64
	chain                        uint64
}

// model is the ledger as the rules describe it. It converts a record when it next looks at it.
type model struct {
	accounts  map[string]account
	activated map[int64]int64 // by layout
}

func newModel(versions []Version) *model {
	m := &model{accounts: map[string]account{}, activated: map[int64]int64{}}
	for _, v := range versions {
		if _, seen := m.activated[v.Layout]; !seen {
			m.activated[v.Layout] = v.Activated
		}
	}
	return m
}

func link(chain, value uint64) uint64 { return (chain^value)*0x9e3779b97f4a7c15 + chain>>29 }

func (m *model) get(key string, v Version) (account, bool) {
	a, found := m.accounts[key]
	if !found {
		return account{layout: v.Layout}, false
	}
	for a.layout < v.Layout {
		a.layout++
		a.chain = link(a.chain, uint64(m.activated[a.layout]))
	}
	return a, true
}

// stuck reports whether v's conversion fails on the record, so that no command may get it.
func (m *model) stuck(key string, v Version) bool {
	a, found := m.accounts[key]
	return found && a.layout < v.Layout && v.Flaw == "stuck" && key[0] == 'a' && strings.HasSuffix(key, "77")
}

// run applies a command, and returns its outcome and reply.
func (m *model) run(c *Command, v Version, now int64) (string, Reply) {
	key, amount := c.Args.Account, c.Args.Amount
	a, _ := m.get(key, v)
	switch c.Method {
	case "read", "pry":
		return "ok", m.show(key, v, now)
	case "erase":
		delete(m.accounts, key)
		return "ok", m.show(key, v, now)
	case "topup", "gift":
		a.balance += amount
	case "charge":
		if v.Flaw == "stingy" && amount%2 == 1 {
			return "declined", Reply{Fee: v.Fee}
		}
		a.balance, a.spent = a.balance-amount-v.Fee, a.spent+amount+v.Fee
	case "reserve":
		a.balance, a.held = a.balance-amount, a.held+amount
	case "settle":
		if v.Flaw == "faulty" || v.Flaw == "brittle" || v.Flaw == "touchy" && c.Args.To == "tripwire" {
			return "failed", Reply{}
		}
		a.held, a.spent = 0, a.spent+a.held
	case "transfer":
		a.balance, a.spent = a.balance-amount-v.Fee, a.spent+v.Fee
	default:
		return "failed", Reply{}
	}
	if a.balance < 0 {
		return "declined", Reply{Fee: v.Fee}
	}
	a.chain = link(a.chain, c.Args.Token)
	m.accounts[key] = a
	if c.Method == "transfer" {
		to, _ := m.get(c.Args.To, v)
		to.balance, to.chain = to.balance+amount, link(to.chain, c.Args.Token)
		m.accounts[c.Args.To] = to
	}
	return "ok", m.show(key, v, now)
}

var failures = map[string]string{"trap": "trap", "settle": "trap", "spin": "out_of_fuel", "gorge": "out_of_memory", "recurse": "stack_overflow"}

// reason returns what must be said beside an outcome.
func reason(method, outcome string) string {
	switch outcome {
	case "declined":
		return "no"
	case "failed":
		return failures[method]
	}
	return ""
}

func (m *model) show(key string, v Version, now int64) Reply {
	reply := Reply{Fee: v.Fee, Now: now, Calls: 1}
	if a, found := m.get(key, v); found {
		reply.Found, reply.Balance, reply.Held, reply.Spent = true, a.balance, a.held, a.spent
		reply.Layout, reply.Chain, reply.Notes = a.layout, a.chain, NotesIn(a.layout)
	}
	return reply
}

// NotesIn is how many bytes of notes a record has in a layout.
func NotesIn(layout int64) int64 { return 100 + layout%3*90 }
