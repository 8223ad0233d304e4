package decimal

import (
	"testing"
	"time"

	"github.com/alecthomas/kong"
)

func TestAPaddedNumberIsNotOctal(t *testing.T) {
	var got struct {
		Seed   *int64
		Number uint32
		Rates  []int
		Wait   time.Duration
	}
	parser := kong.Must(&got, Integers())
	if _, err := parser.Parse([]string{"--seed=-010", "--number=09", "--rates=010,0100", "--wait=010s"}); err != nil {
		t.Fatal(err)
	}
	if *got.Seed != -10 || got.Number != 9 || got.Rates[1] != 100 || got.Wait != 10*time.Second {
		t.Errorf("got %d and %+v", *got.Seed, got)
	}
	for _, bad := range []string{"--number=0x10", "--number=-1", "--number=4294967296"} {
		if _, err := parser.Parse([]string{bad}); err == nil {
			t.Errorf("%s was taken", bad)
		}
	}
}
