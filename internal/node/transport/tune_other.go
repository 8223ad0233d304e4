//go:build !linux

package transport

import "syscall"

func tune(_, _ string, _ syscall.RawConn) error { return nil }
