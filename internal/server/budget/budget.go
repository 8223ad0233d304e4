// Package budget bounds the memory that all of a replica's clients hold together.
//
// Each connection has an account. Bytes are charged to it as they arrive, before
// gRPC or net/http sees them, and given back only once they are known to be gone.
// So the count errs high, and against whoever sends what is never used.
//
// When the total passes the limit, the replica closes the largest connection of the
// caller that holds the most. Pausing that connection would not help, since half a message
// is freed only by reading the rest. The client reconnects and resends, as after any break.
package budget

import (
	"math"
	"sync"
	"sync/atomic"
)

// closed is what a closed account holds. No later charge brings it near zero.
const closed = math.MinInt64 / 2

// Budget is shared by a server's connections.
type Budget struct {
	limit           int64
	held, evictions atomic.Int64

	mu       sync.Mutex
	accounts map[*Account]struct{}
	replies  map[string]*replies // by member
}

// New returns a budget of so many bytes.
func New(limit int64) *Budget {
	return &Budget{limit: limit, accounts: map[*Account]struct{}{}, replies: map[string]*replies{}}
}

// Limit returns its size.
func (b *Budget) Limit() int64 { return b.limit }

// Held returns the bytes in all accounts.
func (b *Budget) Held() int64 { return b.held.Load() }

// Evictions returns how many connections it has closed.
func (b *Budget) Evictions() int64 { return b.evictions.Load() }

// Account is what one connection holds.
type Account struct {
	budget *Budget
	member string
	evict  func(held int64)
	held   atomic.Int64

	requests atomic.Int64 // the part of it that was read, and is not yet used
	debt     debt
}

// Open starts an account. evict closes its connection, at most once, and must not wait.
func (b *Budget) Open(member string, evict func(held int64)) *Account {
	a := &Account{budget: b, member: member, evict: evict}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.replies[member] == nil {
		b.replies[member] = new(replies)
	}
	b.accounts[a], a.debt.name = struct{}{}, b.replies[member]
	return a
}

// Hold charges bytes, or gives them back if they are negative. It never waits for a client.
func (a *Account) Hold(bytes int) {
	if a.held.Add(int64(bytes)) < closed/2 {
		return
	}
	if b := a.budget; b.held.Add(int64(bytes)) > b.limit && b.mu.TryLock() {
		defer b.mu.Unlock()
		for b.held.Load() > b.limit && len(b.accounts) > 0 {
			largest := b.largest()
			largest.evict(b.remove(largest))
			b.evictions.Add(1)
		}
	}
}

func (a *Account) holdRequests(bytes int) {
	a.requests.Add(int64(bytes))
	a.Hold(bytes)
}

// Closed reports whether the account's connection is gone, or going.
func (a *Account) Closed() bool { return a.held.Load() < closed/2 }

// Close gives back all that the account holds. It may be called more than once.
func (a *Account) Close() {
	a.budget.mu.Lock()
	defer a.budget.mu.Unlock()
	if !a.Closed() {
		a.budget.remove(a)
	}
}

func (b *Budget) remove(a *Account) (held int64) {
	delete(b.accounts, a)
	held = a.held.Swap(closed)
	b.held.Add(-held)
	a.debt.reduce(0, 0)
	return held
}

// largest compares members first, so that one cannot hide behind many small connections.
func (b *Budget) largest() (largest *Account) {
	members := map[string]int64{}
	for a := range b.accounts {
		members[a.member] += a.held.Load()
	}
	var mostOfMember, most int64
	for a := range b.accounts {
		ofMember, held := members[a.member], a.held.Load()
		if largest == nil || ofMember > mostOfMember || ofMember == mostOfMember && held > most {
			largest, mostOfMember, most = a, ofMember, held
		}
	}
	return largest
}
