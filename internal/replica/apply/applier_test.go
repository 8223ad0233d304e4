package apply

import "testing"

// Package server tests what becomes of the replies in one batch.
func TestBatchesThatWaitShareTheRoomForReplies(t *testing.T) {
	a := &Applier{batches: []Batch{{replies: 1}, {replies: 20}, {replies: 300}}}
	if taken := mostReplyBytes - a.replyRoom(); taken != 320 {
		t.Errorf("two batches after the released one take %d bytes", taken)
	}
}
