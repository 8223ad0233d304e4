package durable

import (
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

func (system) SyncVolume(path string) error {
	folder, err := os.Open(path)
	if errors.Is(err, fs.ErrPermission) {
		unix.Sync()
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(folder.Fd()))), folder.Close())
}
