package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"slices"
	"strings"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/words"
)

// dryRunJob shows what a job would do. It fails if the job would fail on some row.
func dryRunJob(ctx context.Context, out *output, cluster *client.Client, name string, args json.RawMessage) error {
	progress := newProgress()
	found, err := cluster.RehearseJob(ctx, name, args, progress.update)
	if progress.end(); err != nil {
		return err
	}
	if err := out.result(found, func(w io.Writer) { planWriter{harmless{w}}.job(found) }); err != nil || found.Failed == 0 {
		return err
	}
	return fmt.Errorf("the job would fail on %s, and skip those. Nothing was changed", counted(found.Failed, "row"))
}

func (w planWriter) job(j *plan.Job) {
	over := "every key"
	if j.Sampled < j.Keys {
		over = fmt.Sprintf("a sample of %s of %s keys (%s)", count(j.Sampled), count(j.Keys), plan.Percent(j.SampledShare))
	}
	w.rules("Rules", j.Rules)
	w.line("Job", "%s, tried on %s", j.Name, over)
	w.line("Rows", "it would run on %s, change %s, and fail on %s", count(j.Rows), count(j.Changed), count(j.Failed))
	w.mishaps(j.FailedExamples)
	w.fieldChanges("Fields", j.Fields, j.MoreFields)
	heading := "Totals"
	for _, t := range j.Totals {
		w.line(heading, "%s would move by %s, from %s to %s", t.Name, words.Signed(new(big.Int).Sub(t.After, t.Before)), words.Count(t.Before), words.Count(t.After))
		heading = ""
	}
	w.eventCounts(j.Events)
	w.line("Tried", "at index %s by %s, in %.1f s", count(j.Index), strings.Join(slices.Sorted(slices.Values(j.Replicas)), ", "), j.Seconds)
	fmt.Fprintln(w, "This was a dry run, so nothing was changed.")
}
