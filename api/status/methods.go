package status

import (
	"cmp"
	"slices"
)

// MethodCalls counts the answers that one version gave to the calls of one method.
type MethodCalls struct {
	Method   string `json:"method"`
	Version  uint32 `json:"version"`
	Calls    uint64 `json:"calls"`
	Declined uint64 `json:"declined"` // of those
	Failed   uint64 `json:"failed"`
}

// AddMethodCalls adds a replica's counts to some sums, which it keeps in order of method and version.
func AddMethodCalls(sums, more []MethodCalls) []MethodCalls {
	for _, m := range more {
		at, found := slices.BinarySearchFunc(sums, m, func(a, b MethodCalls) int {
			return cmp.Or(cmp.Compare(a.Method, b.Method), cmp.Compare(a.Version, b.Version))
		})
		if !found {
			sums = slices.Insert(sums, at, m)
			continue
		}
		sums[at].Calls += m.Calls
		sums[at].Declined += m.Declined
		sums[at].Failed += m.Failed
	}
	return sums
}
