package history

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteBack does not wait for the disk. If it fails, the kernel only writes the bytes later.
func startWriteBack(file *os.File, offset, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE)
}
