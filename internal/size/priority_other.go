//go:build !linux

package size

// Only Linux gives each thread a niceness of its own.
func lowerPriority() {}
