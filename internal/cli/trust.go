package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

type trustCommand struct {
	Name     string `arg:"" optional:"" help:"The caller's name. With none, it lists the trusted callers."`
	Withdraw bool   `help:"Stop trusting that caller."`
	target
}

func (*trustCommand) Help() string {
	return `A probation rolls a version back when its calls fail or are declined. Any caller can make its own calls end so, and therefore no caller decides that alone unless it is trusted. An untrusted one only raises an alarm. So trust the gateway or the application that sends your real traffic, and no caller that a stranger controls.

The trust is kept in the state. It covers a name's successors: shop and shop+2 are one caller. It gives no permission to call anything.

	rulebook trust
	rulebook trust gy --credentials prod/operator
	rulebook trust gy --withdraw --credentials prod/operator`
}

type trustReport struct {
	Index   uint64   `json:"index,omitempty"` // of the change
	Trusted []string `json:"trusted"`
}

func (c *trustCommand) Run(ctx context.Context, out *output) error {
	if c.Withdraw && c.Name == "" {
		return errors.New("name the caller to stop trusting, as in `rulebook trust gy --withdraw`")
	}
	operator, _, err := c.connect(ctx)
	if err != nil {
		return err
	}
	defer operator.Close()
	var report trustReport
	switch {
	case c.Withdraw:
		report.Index, err = operator.Distrust(ctx, c.Name)
	case c.Name != "":
		report.Index, err = operator.Trust(ctx, c.Name)
	}
	if err != nil {
		return err
	}
	if report.Trusted, err = operator.Trusted(ctx); err != nil {
		return err
	}
	return out.result(report, func(w io.Writer) { fmt.Fprintln(w, describeTrust(report.Trusted)) })
}

func describeTrust(trusted []string) string {
	if len(trusted) == 0 {
		return "No caller is trusted, so a new version that fails some of a sole gateway's calls only raises an alarm, and is not rolled back. " +
			"To trust that gateway, run `rulebook trust NAME`."
	}
	return "Trusted to decide a probation alone: " + strings.Join(trusted, ", ")
}

func checkTrusted(names []string) error {
	for _, name := range names {
		if err := cluster.CheckCallersName(name); err != nil {
			return fmt.Errorf("cannot trust the %w", err)
		}
	}
	return nil
}

// trustAfterRaise trusts some callers, and returns all that are trusted.
func trustAfterRaise(ctx context.Context, operator *client.Client, names []string) ([]string, error) {
	for _, name := range names {
		if _, err := operator.Trust(ctx, name); err != nil {
			return nil, fmt.Errorf("the level is raised, but run `rulebook trust %s` again: %w", name, err)
		}
	}
	return operator.Trusted(ctx)
}
