package cli

import (
	"fmt"
	"io"
	"slices"

	"example.com/rulebook/api/status"
)

// showDeclines adds up the replicas' answers, and lists each method that has had a call declined or failed.
func (r roster) showDeclines(w io.Writer) {
	var sums []status.MethodCalls
	for _, m := range r {
		if m.Status != nil {
			sums = status.AddMethodCalls(sums, m.Status.Methods)
		}
	}
	listed := map[string]bool{}
	for _, m := range sums {
		if m.Declined+m.Failed > 0 {
			listed[m.Method] = true
		}
	}
	sums = slices.DeleteFunc(sums, func(m status.MethodCalls) bool { return !listed[m.Method] })
	if len(sums) > 0 {
		fmt.Fprintln(w, "\nMETHOD\tVERSION\tCALLS\tDECLINED\tFAILED")
	}
	for _, m := range sums {
		fmt.Fprintf(w, "%s\t%d\t%s\t%s\t%s\n", m.Method, m.Version, count(m.Calls), withShare(m.Declined, m.Calls), withShare(m.Failed, m.Calls))
	}
}

func withShare(some, all uint64) string {
	if some == 0 {
		return "0"
	}
	return fmt.Sprintf("%s (%.1f%%)", count(some), 100*float64(some)/float64(all))
}
