package tariff_test

import "testing"

// Promise 23. Five sessions of `usage` each use what they were granted, and report at once.
func TestAFifthUsageSessionIsNotGrantedTheFirstOnesMoney(t *testing.T) {
	book := withAda(t, "v1", 60_000) // 40 s at the peak price
	var granted [5]struct{ Granted int64 }
	for id := range granted {
		talk(book, uint64(id), 0, 10).Reply.Decode(&granted[id])
	}
	for id, g := range granted {
		talk(book, uint64(id), g.Granted, 0).OK(nil)
	}
	requirePaid(t, book)
}
