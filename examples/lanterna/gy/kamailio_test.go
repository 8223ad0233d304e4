//go:build tools

package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

// A switchboard is the state of the one story that makes calls through Kamailio.
type switchboard struct {
	tap   tap
	call  *call
	began time.Time
}

// kamailio ADDRESS starts Kamailio with kamailio.cfg, and waits until it has reached its Diameter peer.
// It has a process group of its own, since its children would outlive a failed story.
func kamailio(ts *testscript.TestScript, _ bool, args []string) {
	log, err := os.Create(ts.MkAbs("kamailio.log"))
	ts.Check(err)
	defer log.Close()
	here := ts.MkAbs(".")
	cmd := exec.Command("/usr/sbin/kamailio", "-DD", "-f", "kamailio.cfg", "-w", here, "-Y", here)
	cmd.Dir, cmd.Stdout, cmd.Stderr = here, log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	ts.Check(cmd.Start())
	ts.Defer(func() {
		syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
		cmd.Wait()
		ts.Logf("%s", ts.ReadFile("kamailio.log"))
	})
	story.Eventually(ts, "^200 ", func() string { return newCall(ts, args[0], "nobody").probe() })
}

// dial PROXY CALLER makes a call, and prints the final response. The other party answers at once.
func (s *switchboard) dial(ts *testscript.TestScript, _ bool, args []string) {
	s.call, s.began = newCall(ts, args[0], args[1]), time.Now()
	fmt.Fprintln(ts.Stdout(), s.call.invite())
}

// hang-up has the caller end the call.
func (s *switchboard) hangUp(*testscript.TestScript, bool, []string) { s.call.hangUp() }

// cut-off waits until the proxy has ended the call for both parties.
func (s *switchboard) cutOff(*testscript.TestScript, bool, []string) { s.call.awaitBye() }

// billed ACCOUNT MONEY waits for the call's termination, and prints its requests and their answers. The account had that money before.
// It must have been billed at v1's price for just the seconds that Kamailio reported, which go by Kamailio's own timers.
func (s *switchboard) billed(ts *testscript.TestScript, _ bool, args []string) {
	money, err := strconv.ParseInt(args[1], 10, 64)
	ts.Check(err)
	var reported int64
	story.Eventually(ts, `^(\w+ (granted|final|\d+), )+termination \d+`, func() (transcript string) {
		reported, transcript = s.tap.session(args[0])
		return transcript + "\n"
	})
	ts.Check(ts.Exec("rulebook", "call", "account", fmt.Sprintf(`{"account": %q}`, args[0]), "--json"))
	var answer struct {
		Reply struct {
			Balance, Spent, Overrun int64
			Seconds                 int64 `json:"voice_used"`
			Reservations            []any
		}
	}
	ts.Check(json.Unmarshal([]byte(ts.ReadFile("stdout")), &answer))
	account := answer.Reply

	if account.Seconds != reported || reported == 0 {
		ts.Fatalf("%d s were reported, and %d s billed", reported, account.Seconds)
	}
	first, last := priceOfASecond(s.began), priceOfASecond(time.Now()) // they differ only if the peak began or ended meanwhile
	cost := account.Spent + account.Overrun
	if cost < account.Seconds*min(first, last) || cost > account.Seconds*max(first, last) {
		ts.Fatalf("%d s cost %d", account.Seconds, cost)
	}
	if account.Balance != max(0, money-cost) || len(account.Reservations) > 0 {
		ts.Fatalf("of %d, a call for %d left %d, and the reservations %v", money, cost, account.Balance, account.Reservations)
	}
}

func priceOfASecond(at time.Time) int64 {
	if hour := at.UTC().Hour(); 8 <= hour && hour < 20 {
		return 1500
	}
	return 750
}
