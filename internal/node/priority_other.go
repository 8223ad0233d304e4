//go:build !linux

package node

// Only Linux gives each thread a niceness of its own.
func lowerPriority() {}

func yieldCore() {}
