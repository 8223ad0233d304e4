package crash

import (
	"strings"
	"testing"
)

func TestATraceIsFoundFromItsFirstLine(t *testing.T) {
	for _, first := range []string{"panic: runtime error", "fatal error: concurrent map writes", "SIGSEGV: segmentation violation", "WARNING: DATA RACE"} {
		err := In("a1.log", []byte("ready\n"+first+"\n"+strings.Repeat("goroutine\n", 1000)))
		if err == nil || !strings.Contains(err.Error(), "a1.log:\n"+first) || strings.Count(err.Error(), "\n") != mostLines+1 {
			t.Errorf("%s gave %.200v", first, err)
		}
	}
	if err := In("a1.log", []byte("failed (trap) panic: cannot count\n")); err != nil {
		t.Errorf("a panic of the rules gave %v", err)
	}
}
