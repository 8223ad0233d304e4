package budget

import "testing"

func TestAReplyCountsUntilItHasLeftOrCannot(t *testing.T) {
	const reply = 100 << 10
	for how, end := range map[string]func(*Account){
		"written": func(a *Account) { a.debt.written(10*reply, 10) },
		"reset":   func(a *Account) { a.debt.written(0, 0) },
		"closed":  (*Account).Close,
	} {
		b := New(replyParts * 10 * reply)
		open := func(name string) *Account { return b.Open(name, func(int64) {}) }
		a, idle := open("caller"), open("caller")
		for range 10 {
			a.Queued(reply)
		}
		if a.debt.written(0, 10); a.HasRoomForReply() || !idle.HasRoomForReply() || !open("other").HasRoomForReply() {
			t.Error("only the connection with the replies should be refused")
		}
		if end(a); a.debt.name.owed.Load() != 0 {
			t.Errorf("once they were %s, the name was owed %d bytes", how, a.debt.name.owed.Load())
		}
	}
}
