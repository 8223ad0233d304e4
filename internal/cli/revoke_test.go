package cli

import (
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/server/servertest"
)

// A replica raises the alarm of a void order only while it serves, and it may stall just after it has answered.
func TestARevocationWarnsOfVoidOrdersDespiteAStall(t *testing.T) {
	c := servertest.Start(t, false, "a")
	var stalled atomic.Int32 // for so many more statuses
	address := doctored{
		Backend: c.Replicas[0].Node,
		submit: func(cmd []byte) {
			if command.KindOf(cmd) == command.KindRevoke {
				stalled.Store(3)
			}
		},
		status: func(s *status.Status) {
			s.Orders = []status.Order{{By: "olga"}}
			if stalled.Add(-1) >= 0 {
				s.State = status.Joining
			} else {
				s.Alarms = []string{"a promotion was signed by olga"}
			}
		},
	}.serve(t)

	said, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	if err != nil {
		t.Fatal(err)
	}
	defer said.Close()
	defer func(usual *os.File) { os.Stderr = usual }(os.Stderr)
	os.Stderr = said

	revoke := revokeCommand{Name: "olga", target: target{Addr: []string{address}, Timeout: time.Minute}}
	err = revoke.Run(t.Context(), new(output))
	if text, _ := os.ReadFile(said.Name()); err != nil || !strings.Contains(string(text), "ALARM: a promotion was signed by olga") {
		t.Errorf("it ended with %v, and said %q", err, text)
	}
}
