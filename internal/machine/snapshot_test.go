package machine

import (
	"errors"
	"io"
	"testing"
)

type writerFunc func([]byte)

func (f writerFunc) Write(b []byte) (int, error) {
	f(b)
	return len(b), nil
}

// So a disk that hangs holds no memory.
func TestASnapshotMayBeClosedWhileItWaitsForItsWriter(t *testing.T) {
	m, pieces := startBank(t), 0
	whole := m.Snapshot()
	defer whole.Close()
	if _, err := whole.WriteTo(writerFunc(func([]byte) { pieces++ })); err != nil {
		t.Fatal(err)
	}
	if n, err := whole.WriteTo(io.Discard); err == nil || n > 0 {
		t.Errorf("a second write gave %d bytes, and %v", n, err)
	}
	for closeAt := range pieces {
		s, written := m.Snapshot(), 0
		_, err := s.WriteTo(writerFunc(func([]byte) {
			if written == closeAt {
				s.Close()
			}
			written++
		}))
		if !errors.Is(err, ErrSnapshotClosed) {
			t.Errorf("closed at piece %d of %d, it says %v", closeAt, pieces, err)
		}
	}
}
