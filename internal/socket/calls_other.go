//go:build !linux || race

package socket

import "syscall"

// These are the ordinary calls. Other systems have no stable raw ones, and the race detector must see each.

func read(fd uintptr, p []byte) (int, syscall.Errno)  { return outcome(syscall.Read(int(fd), p)) }
func write(fd uintptr, p []byte) (int, syscall.Errno) { return outcome(syscall.Write(int(fd), p)) }

func outcome(n int, err error) (int, syscall.Errno) {
	errno, _ := err.(syscall.Errno)
	return n, errno
}
