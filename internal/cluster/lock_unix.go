//go:build unix && !aix && !solaris

package cluster

import (
	"os"
	"syscall"
)

// lockFolder keeps a folder's readers and its writer apart, until unlock is called. It does its best:
// if the folder is missing or its file system has no locks, the caller goes on and checks what it reads.
func lockFolder(path string, write bool) (unlock func()) {
	folder, err := os.Open(path)
	if err != nil {
		return func() {}
	}
	how := syscall.LOCK_SH
	if write {
		how = syscall.LOCK_EX
	}
	for syscall.Flock(int(folder.Fd()), how) == syscall.EINTR {
	}
	return func() { folder.Close() }
}
