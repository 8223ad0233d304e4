package main

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/internal/proof/drill"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
)

// Rulebook's clients batch nothing themselves. They send each command when it is due, without waiting for the last.
var rulebookStyles = []style{
	{name: "few", connections: 24, guess: 240_000, rewrites: true},
	{name: "many", connections: 1000, guess: 240_000, rewrites: true},
}

// rulebook runs a whole drill for each trial, on a new cluster with the default settings.
type rulebook struct{ dir, source string }

func startRulebook(_ context.Context, c *comparison) (cluster, error) {
	return rulebook{c.Dir, c.Source}, nil
}

func (rulebook) close() {}

func (r rulebook) drill(ctx context.Context, s style, file *workload.File) (*report.Result, trial, error) {
	file.Clients = s.connections
	result, err := drill.Run(ctx, drill.Options{File: file, Dir: r.dir, Source: r.source, Progress: io.Discard})
	if err != nil {
		return nil, trial{}, err
	}
	if slices.ContainsFunc(result.Violations, isFatal) {
		return nil, trial{}, fmt.Errorf("the drill found violations:\n%s", strings.Join(result.Violations, "\n"))
	}
	return result, trial{
		rate: file.PeakRate(), missed: max(result.Refused, result.Unanswered),
		p50: result.P50, p99: result.P99, max: result.Max, lag: result.LagP99,
	}, nil
}

// isFatal excepts commands that got no answer. Far above the limit, a client's own line
// overflows. That fails the trial, as it does for the other systems, and the search goes on.
func isFatal(violation string) bool { return !strings.HasPrefix(violation, "unanswered:") }

func (r rulebook) try(ctx context.Context, s style, file *workload.File) (trial, error) {
	_, t, err := r.drill(ctx, s, file)
	return t, err
}

var rewriteEvents = []workload.Event{{At: workload.Seconds(rewriteAt.Seconds()), Upgrade: "v3"}}

// rewrite is timed from the submission of v3, so it includes staging and compiling.
// Only its p99 is that of the rewrite alone: the drill gives the rest for the whole load.
func (r rulebook) rewrite(ctx context.Context, s style, file *workload.File) ([]rewrite, error) {
	file.Events = rewriteEvents
	result, t, err := r.drill(ctx, s, file)
	if err != nil {
		return nil, err
	}
	if result.Unanswered > 0 {
		return nil, fmt.Errorf("%d commands got no answer during the rewrite", result.Unanswered)
	}
	upgrade := result.Upgrades[0]
	t.p99 = upgrade.P99
	return []rewrite{{trial: t, way: "upgrade", took: time.Duration(upgrade.Migrated - upgrade.Submitted)}}, nil
}
