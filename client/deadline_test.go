package client_test

import (
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestAReadKeepsToItsDeadline(t *testing.T) {
	t.Parallel()
	c := connect(t, servertest.Start(t, true, "a"), "a")
	get := client.Command{Method: "get", Args: change{Account: "ann"}, Deadline: c.Now().Add(4 * time.Minute)}
	_, err := c.Do(t.Context(), get)
	must(t, err)
	get.Deadline = c.Now().Add(-time.Hour)
	answer, err := c.Do(t.Context(), get)
	if refusal, ok := err.(*client.Error); !ok || refusal.Code != protocol.DeadlinePassed {
		t.Errorf("a read with the deadline %v was answered at %v (%v)", get.Deadline, answer.Time, err)
	}
}
