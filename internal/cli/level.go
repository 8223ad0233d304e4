package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server"
)

type versionCommand struct{}

func (*versionCommand) Help() string {
	return `It prints the release, the format levels that it supports, and the start of the binary's SHA-256. For those of a running cluster, see "rulebook level". For the versions of a cluster's rules, see "rulebook versions".`
}

func (*versionCommand) Run(out *output) error {
	report := map[string]any{"version": release.Version, "levels": release.Levels(), "binary": node.Binary(), "go": runtime.Version()}
	return out.result(report, func(w io.Writer) {
		fmt.Fprintf(w, "rulebook %s, for format %v. Binary %s, built with %s\n", release.Version, release.Levels(), node.Binary(), runtime.Version())
	})
}

type levelCommand struct {
	Raise uint32   `placeholder:"LEVEL" help:"Raise the cluster to this level, for good."`
	Trust []string `placeholder:"NAME" help:"With the raise, trust these callers, such as your gateway: see rulebook trust --help."`
	consent
	target
}

func (*levelCommand) Help() string {
	return `A format level fixes what replicas send, save and hash. Binaries of different releases run together while they all support the cluster's level, so replace them one at a time, and roll back if you need to. Once you trust the new release, raise the level to use what it brings. That takes effect at one index, while the cluster serves, and is refused unless every voter supports the level. Afterwards an older binary no longer starts. Archivers run the log too, so they must support it as well.

This release serves from level 6 on. A cluster whose data is of a lower level raises itself when it starts.

	rulebook level
	rulebook level --raise 7`
}

type levelReport struct {
	Level    int            `json:"level"`
	Unsure   bool           `json:"unsure,omitempty"` // no replica serves, so Level is only the highest that any knows of
	Index    uint64         `json:"index,omitempty"`  // of the raise
	Trusted  []string       `json:"trusted,omitzero"` // after the raise
	Replicas []levelSupport `json:"replicas"`
}

type levelSupport struct {
	Name    string         `json:"name"`
	Release string         `json:"release,omitempty"`
	Levels  *status.Levels `json:"levels"` // nil if it does not answer
}

func (c *levelCommand) Run(ctx context.Context, out *output) error {
	if len(c.Trust) > 0 && c.Raise < release.LowestServed {
		return errors.New("--trust goes with a raise to level 6 or above. At other times, use `rulebook trust NAME`")
	}
	config, members, err := c.survey(ctx)
	if err != nil {
		return err
	}
	if c.Raise != 0 {
		needEveryone(ctx)
	}
	if members, err = c.withAllObservers(ctx, config, members); err != nil {
		return err
	}
	var report levelReport
	var served int
	for _, m := range members {
		support := levelSupport{Name: m.Name}
		if s := m.Status; s != nil {
			support.Release, support.Levels, report.Level = s.Release, &s.Levels, max(report.Level, s.Level)
			if s.State == status.Serving {
				served = max(served, s.Level)
			}
		}
		report.Replicas = append(report.Replicas, support)
	}
	report.Level = cmp.Or(served, report.Level) // the others may hold a raise that an override has lost
	report.Unsure = served == 0
	if c.Raise != 0 && int(c.Raise) != served || len(c.Trust) > 0 {
		if err := c.raise(ctx, config, members, &report); err != nil {
			return err
		}
		report.Level, report.Unsure = int(c.Raise), false
		out.say("Raised at index %s.", count(report.Index))
		if report.Trusted != nil {
			out.say("%s", describeTrust(report.Trusted))
		}
	}
	if release.SignedArchives.At(report.Level) && !report.Unsure {
		if err := c.noteSignedFrom(ctx); err != nil {
			out.say("Warning: once the cluster is lost, these credentials may take an unsigned archive. Run `rulebook level` again, so that their folder notes the raise: %v", err)
		}
	}
	return out.result(report, report.show)
}

func (c *levelCommand) raise(ctx context.Context, config client.Config, members roster, report *levelReport) error {
	from := report.Level
	if int(c.Raise) > from {
		for _, m := range members { // The voters check too, but know of no observer that nobody feeds.
			if m.observer && m.Status != nil && m.Status.Levels.Highest < int(c.Raise) {
				refusal := server.LacksLevel(m.Name, m.Status, int(c.Raise))
				return &client.Error{Code: refusal.Code, Message: refusal.Message}
			}
		}
		question := fmt.Sprintf("Raise the format level from %d to %d? It cannot be lowered, and a binary that lacks it will no longer start.", from, c.Raise)
		if err := checkTrusted(c.Trust); err != nil {
			return err
		}
		if err := c.confirm(ctx, question); err != nil {
			return err
		}
	}
	cluster, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer cluster.Close()
	report.Index, err = cluster.RaiseLevel(ctx, int(c.Raise))
	if err == nil && len(c.Trust) > 0 {
		report.Trusted, err = trustAfterRaise(ctx, cluster, c.Trust)
	}
	return err
}

func (r levelReport) show(w io.Writer) {
	if r.Unsure {
		fmt.Fprintf(w, "No replica serves, so the cluster's format level is not known. The highest that those below know of is %d.\n", r.Level)
	} else {
		fmt.Fprintf(w, "The cluster is at format level %d.\n", r.Level)
	}
	fmt.Fprint(w, "\nREPLICA\tRELEASE\tSUPPORTS\n")
	for _, s := range r.Replicas {
		if s.Levels == nil {
			fmt.Fprintf(w, "%s\t-\tunknown, since it does not answer\n", s.Name)
		} else {
			fmt.Fprintf(w, "%s\t%s\t%v\n", s.Name, s.Release, s.Levels)
		}
	}
}
