//go:build race

package machine

// The detector makes the interpreter very slow, and cannot watch a guest's memory in either engine, since that is outside Go's heap.
func init() { mayInterpret = false }
