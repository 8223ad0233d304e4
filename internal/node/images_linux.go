package node

import (
	"iter"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"example.com/rulebook/internal/sandbox"
)

// shareImage puts a module's image in a file that lives in memory. Instances map it privately, so each copies
// only the few pages that it writes. It returns nil if the system gives no such file. The collector closes it.
func shareImage(size int, pages iter.Seq2[int, []byte]) sandbox.Mapper {
	const name = "rulebook-image"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), name)
	if file.Truncate(int64(size)) != nil {
		return nil
	}
	for at, page := range pages {
		if _, err := file.WriteAt(page, int64(at)); err != nil {
			return nil
		}
	}
	return func() ([]byte, error) {
		defer runtime.KeepAlive(file)
		return unix.Mmap(fd, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE)
	}
}
