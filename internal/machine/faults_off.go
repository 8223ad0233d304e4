//go:build !faults

package machine

// faults does nothing, except in a build with the tag "faults".
type faults struct{}

func (faults) due() bool { return false }

func (faults) tamper(value []byte) []byte { return value }
