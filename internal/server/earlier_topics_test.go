package server_test

import (
	"strconv"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/server/servertest"
)

func TestARaiseNotesWhenTopicsBeganToBeNoted(t *testing.T) {
	t.Parallel()
	operator := clientAs(t, servertest.StartAt(t, 4, true, "a"), "operator")
	_, err := operator.RaiseLevel(t.Context(), 5)
	must(t, err)
	note, _, err := operator.FindTopic(t.Context(), protocol.EarlierTopics)
	must(t, err)
	if at, _ := strconv.ParseInt(note, 10, 64); time.Since(time.Unix(0, at)).Abs() > time.Hour {
		t.Errorf("the note is %q", note)
	}
}
