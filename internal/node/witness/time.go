package witness

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// timeAt is where the file holds the cluster's time at which the machine's timer was 0, and a checksum.
// That is past the record, where earlier releases do not look.
const timeAt = 64

// NoteTime keeps the cluster's time for the next start. If that fails, the last note still holds.
func (f *File) NoteTime(t int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if up, ok := uptime(); ok {
		note := binary.BigEndian.AppendUint64(nil, uint64(t-up))
		f.file.WriteAt(binary.BigEndian.AppendUint64(note, xxh3.HashSeed(note, f.seed)), timeAt)
	}
}

// NotedTime returns the time that was last noted, plus what has elapsed since.
// It returns 0 if the note is missing, damaged, or from before the machine started.
func (f *File) NotedTime() int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	var note [16]byte
	_, err := f.file.ReadAt(note[:], timeAt)
	up, ok := uptime()
	if err != nil || !ok || binary.BigEndian.Uint64(note[8:]) != xxh3.HashSeed(note[:8], f.seed) {
		return 0
	}
	return int64(binary.BigEndian.Uint64(note[:])) + up
}

// uptime reads the timer that all the machine's processes share, and that setting its clock does not move.
func uptime() (nanoseconds int64, ok bool) {
	var t unix.Timespec
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	return t.Nano(), err == nil
}
