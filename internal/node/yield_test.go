package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAPatientWriterWaitsButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer postponeSnapshots()()
		began := time.Now()
		if awaitBeside(func() bool { return false }); time.Since(began) > 0 {
			t.Errorf("one that could not wait went on after %v", time.Since(began))
		}
		if awaitBeside(func() bool { return true }); time.Since(began) < longestPostponement {
			t.Errorf("it went on after %v", time.Since(began))
		}
	})
}
