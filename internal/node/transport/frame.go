package transport

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"
)

// A frame is a big-endian 32-bit length and that many bytes.
const (
	headerSize = 4
	// keepalive, in place of a length, is a sign of life with nothing to deliver.
	keepalive = math.MaxUint32
)

var errOversized = errors.New("oversized frame")

// writeHeader leaves any error for the writer's Flush to report.
func writeHeader(w *bufio.Writer, length uint32) {
	w.Write(binary.BigEndian.AppendUint32(w.AvailableBuffer(), length))
}

// readFrame returns the next frame, or nil for a keepalive. It reads no further.
func readFrame(r io.Reader, limit uint32) ([]byte, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(header[:])
	if length == keepalive {
		return nil, nil
	}
	if length > limit {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", errOversized, length, limit)
	}
	frame := make([]byte, length)
	if _, err := io.ReadFull(r, frame); err != nil {
		return nil, err
	}
	return frame, nil
}

// readFrames delivers frames until a read fails, or meets a silence.
func (m *Mesh) readFrames(c *conn, size int, silence time.Duration, deliver func([]byte)) error {
	source := &patientReader{conn: c, silence: silence, onLull: m.config.OnLull}
	defer source.lull()
	for r := bufio.NewReaderSize(source, size); ; {
		frame, err := readFrame(r, MaxFrame)
		if err != nil {
			return err
		}
		if frame != nil {
			deliver(frame)
			source.delivered = true
		}
	}
}

// patientReader fails a read that meets a silence, or up to a tenth more. Time spent between reads does not count.
type patientReader struct {
	conn     *conn
	silence  time.Duration
	deadline time.Time

	onLull    func() // may be nil
	delivered bool   // a frame, since that was last called
}

func (r *patientReader) Read(p []byte) (int, error) {
	r.lull()
	// Moving a deadline may wake a thread, so it is not done for every read.
	if time.Until(r.deadline) < r.silence {
		r.deadline = time.Now().Add(r.silence + r.silence/10)
		r.conn.SetReadDeadline(r.deadline)
	}
	return r.conn.Read(p)
}

func (r *patientReader) lull() {
	if r.delivered && r.onLull != nil {
		r.onLull()
	}
	r.delivered = false
}
