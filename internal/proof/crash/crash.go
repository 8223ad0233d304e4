// Package crash finds panics, fatal errors and reports of data races in the output of the programs that tests start.
package crash

import (
	"bytes"
	"fmt"
	"regexp"
)

// Variable names a file to which a program that is built for the scripts adds its trace, wherever its output goes.
const Variable = "RULEBOOK_TEST_CRASHES"

// mostLines leaves out the later goroutines of a long trace.
const mostLines = 100

var firstLine = regexp.MustCompile(`(?m)^(panic: |fatal error: |unexpected fault |SIG(SEGV|BUS|ILL): |WARNING: DATA RACE)`)

// In returns an error with the first trace in a program's output, or nil if there is none.
func In(name string, output []byte) error {
	at := firstLine.FindIndex(output)
	if at == nil {
		return nil
	}
	lines := bytes.SplitAfterN(output[at[0]:], []byte("\n"), mostLines+1)
	return fmt.Errorf("a program crashed, says %s:\n%s", name, bytes.Join(lines[:min(len(lines), mostLines)], nil))
}
