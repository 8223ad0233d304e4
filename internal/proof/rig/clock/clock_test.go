package clock

import (
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"
)

func TestAnotherProcessReadsTheSameClock(t *testing.T) {
	const asChild = "RULEBOOK_TEST_TELL_THE_TIME"
	if os.Getenv(asChild) != "" {
		fmt.Println(int64(InstantOf(time.Now())))
		return
	}
	child := exec.Command(os.Args[0], "-test.run="+t.Name())
	child.Env = append(os.Environ(), asChild+"=1")
	before := time.Now()
	output, err := child.Output()
	after := time.Now()
	var theirs Instant
	if _, scanErr := fmt.Sscan(string(output), &theirs); err != nil || scanErr != nil {
		t.Fatalf("it said %q: %v", output, err)
	}
	if at := theirs.Time(); at.Before(before) || at.After(after) {
		t.Errorf("it ran for %v, and read a time %v after its start", after.Sub(before), at.Sub(before))
	}
}

func TestASleeperIsNeverEarly(t *testing.T) {
	s, err := NewSleeper()
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	for d := time.Duration(-1); d < 5*time.Millisecond; d = 2*d + 2 {
		began := time.Now()
		if s.Sleep(d); time.Since(began) < d {
			t.Errorf("a sleep of %v ended early", d)
		}
	}
}
