package known

import (
	"os/exec"
	"testing"
)

func TestAKnownFailureIsExpected(t *testing.T) {
	t.Run("even a panic (in a subtest)", func(t *testing.T) {
		if Bug(t, "panic: as known") {
			return
		}
		panic("as known")
	})
}

func TestATestThatIsSkippedIsNotTakenForAFix(t *testing.T) {
	if Bug(t, "never printed") {
		t.Error("it was not skipped")
		return
	}
	t.Skip("as a script is in a short run")
}

func TestAnythingElseBreaksTheBuild(t *testing.T) {
	if judge([]byte("as known"), nil, "as known") == nil {
		t.Error("a test that passes was accepted")
	}
	if judge([]byte("otherwise"), new(exec.ExitError), "as known") == nil {
		t.Error("another failure was accepted")
	}
}
