//go:build !linux

package socket

func openKernel() kernel { return newTimerOnly() }
