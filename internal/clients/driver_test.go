//go:build tools

package clients_test

import (
	"bufio"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/story"
)

// A driver is a program that uses one language's client. It answers each of these lines with one of its own:
//
//	connect FOLDER SITE|- TIMEOUT_MS                 makes the client that later commands use, and close closes it
//	pay ACCOUNT AMOUNT [KEY FIRST_SENT LIFETIME]     the times are in seconds
//	keyless ACCOUNT AMOUNT                           pays, and leaves the key to the client
//	again                                            resends the last payment with the same Key object, or the one handed back
//	leave ACCOUNT AMOUNT                             starts a payment, and does not wait for it
//	hurry TIMEOUT_MS                                 reads a balance with a timeout of its own
//	flood CALLS TIMEOUT_MS                           pays all at once, and counts the unknown ones, or says "stalled" (TypeScript)
//	say TEXT                                         has echo reply with it
//	balance ACCOUNT, crash, stamp                    call those methods
//	types                                            checks every type's limits, and what only that language can get wrong
//	start PREFIX, paid, stop                         eight workers pay 1 to new accounts; their count so far; their list
//	follow, followed INDEX                           reads the whole feed in the background; its lines up to an index
//	feed AFTER HISTORY UNTIL KEY                     reads one key's lines
//	bench LINES WORKERS CALLS                        pays, or echoes so many lines
//
// A call is answered with ok, declined, failed, refused or unknown, and a value, reason or code. Misuse is "invalid".
type driver struct {
	t       testing.TB
	name    string
	input   io.Writer
	answers chan string
	pid     int
}

func startDriver(t testing.TB, name string) *driver {
	line, err := drivers[name]()
	check(t, err)
	cmd := exec.Command(line[0], line[1:]...)
	var complaints strings.Builder
	cmd.Stderr = &complaints
	input, err := cmd.StdinPipe()
	check(t, err)
	output, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	d := &driver{t, name, input, make(chan string, 1), cmd.Process.Pid}
	go func() {
		defer close(d.answers)
		for lines := bufio.NewReader(output); ; {
			answer, err := lines.ReadString('\n')
			if err != nil {
				return
			}
			d.answers <- strings.TrimSuffix(answer, "\n")
		}
	}()
	t.Cleanup(func() {
		input.Close()
		kill := time.AfterFunc(story.Patience, func() { cmd.Process.Kill() })
		if t.Failed() {
			kill.Reset(0)
		}
		if err := cmd.Wait(); err != nil || t.Failed() { // An idle client must not keep its program alive.
			t.Errorf("%s ended with %v, and said:\n%s", name, err, &complaints)
		}
		kill.Stop()
	})
	return d
}

func (d *driver) ask(words ...any) string {
	d.t.Helper()
	fmt.Fprintln(d.input, words...)
	select {
	case answer, alive := <-d.answers:
		if alive {
			return answer
		}
	case <-time.After(story.Patience):
	}
	d.t.Fatalf("%s did not answer %v", d.name, words)
	return ""
}

func (d *driver) expect(want string, words ...any) {
	d.t.Helper()
	if got := d.ask(words...); got != want {
		d.t.Errorf("%s answered %v with %.300q, want %.300q", d.name, words, got, want)
	}
}

func (d *driver) connect(folder, site string, timeout time.Duration) {
	d.t.Helper()
	d.expect("connected", "connect", folder, site, timeout.Milliseconds())
}
