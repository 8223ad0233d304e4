package archive

import (
	"errors"
	"fmt"
	"time"
)

// slowAfter is how long a wait lasts before it counts as trouble.
const slowAfter = 10 * time.Second

// errWaiting usually passes by itself, and so is no trouble at first.
var errWaiting = errors.New("it waits")

// waitingFor returns errWaiting, with its cause.
func waitingFor(format string, args ...any) error {
	return fmt.Errorf("%w for %s", errWaiting, fmt.Sprintf(format, args...))
}

// A spell is a run of waits of one part of the archiver.
type spell struct{ began time.Time }

// trouble takes how an attempt went, and reports whether that is worth noting.
func (s *spell) trouble(err error) bool {
	if !errors.Is(err, errWaiting) {
		s.began = time.Time{}
		return true
	}
	if s.began.IsZero() {
		s.began = time.Now()
	}
	return time.Since(s.began) >= slowAfter
}

// watchStore makes trouble of a store that is slow to answer the shipper. A disk that hangs gives no error, and heeds no deadline.
func (s *shipper) watchStore() (answered func()) {
	slow := time.AfterFunc(slowAfter, func() { s.troubled(shipping, waitingFor("%s, which has not answered in %v", s.Store, slowAfter)) })
	return func() { slow.Stop() }
}
