//go:build !linux

package node

// PreferHugePages does nothing on this system.
func PreferHugePages(int64) {}
