package node

import (
	"log/slog"
	"time"
)

// failureLog shows the operator what failing rules printed, at most once a second.
type failureLog struct {
	log     *slog.Logger
	next    time.Time
	skipped int
}

func (f *failureLog) note(index uint64, method, reason string, printed []byte) {
	now := time.Now()
	if now.Before(f.next) {
		f.skipped++
		return
	}
	f.log.Warn("the rules failed a command", "index", index, "method", method, "reason", reason,
		"printed", string(printed), "others_not_logged", f.skipped)
	f.next, f.skipped = now.Add(time.Second), 0
}
