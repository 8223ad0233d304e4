package batch

import (
	"bufio"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"example.com/rulebook/internal/durable"
)

// A file of answers is synced this often, so that the replicas still remember those that a power cut takes.
const syncAnswers, syncBytes = mostRecalled / 4, 1 << 20

// A Sink takes answers as lines of text.
type Sink struct {
	// Kept is what it holds. That is nil for a pipe or a terminal, which can be neither read again nor synced.
	Kept *Kept

	file           *os.File
	buffer         *bufio.Writer
	answers, bytes int // since the last sync
}

// OpenSink opens a file to add the answers of these calls to, and makes it if need be.
func (f *File) OpenSink(path string) (*Sink, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
		return &Sink{file: file, buffer: bufio.NewWriter(file)}, err
	}
	file, err := durable.Append(path)
	if err != nil {
		return nil, err
	}
	kept, err := f.Resume(file)
	if err = errors.Join(err, share(file, os.Stdout), share(file, os.Stderr)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Sink{Kept: kept, file: file, buffer: bufio.NewWriter(file)}, nil
}

// share has a stream append, if it leads to the file of answers. It would otherwise write over them.
func share(answers, stream *os.File) error {
	own, _ := answers.Stat()
	if other, _ := stream.Stat(); !os.SameFile(own, other) {
		return nil
	}
	_, err := unix.FcntlInt(stream.Fd(), unix.F_SETFL, unix.O_APPEND)
	return err
}

// Add writes the answer to the call on a line.
func (s *Sink) Add(line uint64, answer []byte) error {
	if s.buffer.Available() <= len(answer) {
		s.buffer.Flush() // so that being killed leaves whole lines; Write repeats any error
	}
	if _, err := s.buffer.Write(append(answer, '\n')); err != nil || s.Kept == nil {
		return err
	}
	s.Kept.Add(line)
	if s.answers, s.bytes = s.answers+1, s.bytes+len(answer); s.answers < syncAnswers && s.bytes < syncBytes {
		return nil
	}
	return s.sync()
}

func (s *Sink) sync() error {
	s.answers, s.bytes = 0, 0
	if err := s.buffer.Flush(); err != nil || s.Kept == nil {
		return err
	}
	return durable.Sync(s.file)
}

// Close makes the answers durable.
func (s *Sink) Close() error { return errors.Join(s.sync(), s.file.Close()) }
