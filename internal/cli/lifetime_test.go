package cli

import (
	"testing"
	"time"
)

func TestAFileCannotBeGivenALongerLifeThanItGets(t *testing.T) {
	for days, refused := range map[time.Duration]bool{1: false, 30: false, 31: true} {
		c := callCommand{Batch: "calls.jsonl", Arguments: "{}", Lifetime: days * 24 * time.Hour}
		if err := c.Validate(); (err != nil) != refused {
			t.Errorf("a lifetime of %v gave %v", c.Lifetime, err)
		}
	}
}
