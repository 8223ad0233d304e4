package client_test

import (
	"errors"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestADeadlineKeepsItsMeaningHoweverFarAwayItIs(t *testing.T) {
	t.Parallel()
	config := client.Addresses(servertest.Start(t, false, "a").Replicas[0].Client)
	config.Timeout = 5 * time.Minute
	c, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for year, want := range map[int]string{1500: protocol.DeadlinePassed, 1970: protocol.DeadlinePassed, 9999: protocol.DeadlineTooFar} {
		_, err := c.Do(t.Context(), client.Command{Method: "add", Args: servertest.Change{Account: "ann", Amount: 1}, Deadline: time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)})
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != want {
			t.Errorf("the year %d gave %v, want %s", year, err, want)
		}
	}
}
