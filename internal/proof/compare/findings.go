package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"

	"example.com/rulebook/internal/proof/drill/report"
)

// findings are the results of every repeat, by label.
type findings struct {
	rates    map[string][]trial
	rewrites map[string][]rewrite
}

func (f *findings) addRate(label string, t trial)      { add(&f.rates, label, t) }
func (f *findings) addRewrite(label string, r rewrite) { add(&f.rewrites, label, r) }

func add[T any](to *map[string][]T, label string, result T) {
	if *to == nil {
		*to = map[string][]T{}
	}
	(*to)[label] = append((*to)[label], result)
}

// write gives the median run and the worst, each with its own p99.
func (f *findings) write(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	table(w, "Highest sustained rate", f.rates,
		func(a, b trial) int { return cmp.Compare(b.rate, a.rate) },
		func(t trial) string { return fmt.Sprintf("%s/s\t%v", report.Count(int(t.rate)), t.p99) })
	table(w, "Rewrite under load", f.rewrites,
		func(a, b rewrite) int { return cmp.Compare(a.took, b.took) },
		func(r rewrite) string { return fmt.Sprintf("%.1f s\t%v", r.took.Seconds(), r.p99) })
	return w.Flush()
}

func table[T any](w io.Writer, title string, rows map[string][]T, bestFirst func(a, b T) int, cells func(T) string) {
	if len(rows) > 0 {
		fmt.Fprintf(w, "\n%s\tMedian\tp99\tWorst\tp99\n", title)
	}
	for _, label := range slices.Sorted(maps.Keys(rows)) {
		runs := slices.SortedFunc(slices.Values(rows[label]), bestFirst)
		fmt.Fprintf(w, "%s\t%s\t%s\n", label, cells(runs[len(runs)/2]), cells(runs[len(runs)-1]))
	}
}
