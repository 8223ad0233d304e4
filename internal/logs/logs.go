// Package logs writes a service's log without making the service wait for its reader, or die with it.
package logs

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

const (
	// mostBytes may wait for the reader. That is thousands of lines.
	mostBytes = 1 << 20
	// flushWithin is how long a stalled reader may keep a process from ending.
	flushWithin = 2 * time.Second
)

// Log queues lines for a goroutine that writes them. It drops those that do not fit, and later says how many.
type Log struct {
	*slog.Logger
	to io.Writer

	mu      sync.Mutex
	lines   [][]byte
	bytes   int
	dropped int
	drained chan struct{} // nil unless that goroutine runs
}

// ToStderr returns a log of JSON or text on standard error. From then on, a closed pipe does not end the process.
func ToStderr(json bool) *Log {
	signal.Ignore(syscall.SIGPIPE)
	return newLog(os.Stderr, json)
}

// OutlastHangUps has SIGHUP add a line to a log, and not end the process. The kernel sends it to a paused one whose shell has ended.
func OutlastHangUps(log *slog.Logger) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			log.Warn("going on after SIGHUP: to stop this process, send it SIGTERM", "pid", os.Getpid())
		}
	}()
}

func newLog(to io.Writer, json bool) *Log {
	l := &Log{to: to}
	if json {
		l.Logger = slog.New(slog.NewJSONHandler(l, nil))
	} else {
		l.Logger = slog.New(slog.NewTextHandler(l, nil))
	}
	return l
}

// Write takes one whole line. It neither blocks nor fails.
func (l *Log) Write(line []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.bytes >= mostBytes {
		l.dropped++
		return len(line), nil
	}
	l.lines, l.bytes = append(l.lines, bytes.Clone(line)), l.bytes+len(line)
	if l.drained == nil {
		l.drained = make(chan struct{})
		go l.drain()
	}
	return len(line), nil
}

func (l *Log) drain() {
	for lines, dropped := l.take(); lines != nil; lines, dropped = l.take() {
		if dropped > 0 {
			l.Warn("dropped lines of this log, since its reader did not keep up", "lines", dropped)
		}
		for _, line := range lines { // one by one, so that they stay whole in a pipe that other processes share
			l.to.Write(line)
		}
	}
}

// take empties the queue. If it returns no lines, the caller must stop draining.
func (l *Log) take() (lines [][]byte, dropped int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lines, dropped = l.lines, l.dropped
	if l.lines, l.bytes, l.dropped = nil, 0, 0; lines == nil {
		close(l.drained)
		l.drained = nil
	}
	return lines, dropped
}

// Flush gives the lines that wait a short time to be written. Call it before the process ends.
func (l *Log) Flush() {
	l.mu.Lock()
	drained := l.drained
	l.mu.Unlock()
	if drained != nil {
		select {
		case <-drained:
		case <-time.After(flushWithin):
		}
	}
}
