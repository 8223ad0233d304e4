package storage

import "github.com/cockroachdb/pebble/v2/vfs"

// mostPaved bounds the zeros that one save writes, which take about a millisecond.
const mostPaved = 1 << 20

// pavedFile is a write-ahead file that keeps zeros written beyond its end. Most saves then only overwrite
// blocks that the disk has already, so their sync need not wait for the file system's own records too.
// Pebble and inspect both take zeros for the end, and no caller can plant anything in them.
type pavedFile struct {
	vfs.File
	written, paved int64
}

func (f *pavedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.written += int64(n)
	if err != nil || f.written <= f.paved {
		return n, err
	}
	ahead := min(f.written, mostPaved)
	f.paved = f.written + ahead
	_, err = f.File.WriteAt(make([]byte, ahead), f.written) // a file may change the bytes that it is given
	return n, err
}
