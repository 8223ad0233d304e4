//go:build !linux

package crew

func yield() {}
