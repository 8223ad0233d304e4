package client

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/plan"
)

// RehearseJob is a job's dry run. A few replicas try it on copies of the live rows at one index, and nothing changes.
// It calls report, unless that is nil, as Rehearse does. Any error is an *Error, and one that starting the job would have met has the same code.
func (c *Client) RehearseJob(ctx context.Context, name string, args json.RawMessage, report func(Progress)) (*plan.Job, error) {
	began := time.Now()
	u, direction := c.newUpgrade(nil, UpgradeOptions{}, report), &api.Direction{Job: name, JobArgumentsJson: string(args)}
	accounts, err := retrying(ctx, func() ([]*plan.Job, error) {
		return gather[plan.Job](ctx, &rehearsalGroup{upgrade: u, direction: direction})
	})
	if err != nil {
		return nil, err
	}
	found := accounts[0]
	for _, other := range accounts[1:] {
		if other.Digest != found.Digest {
			return nil, &Error{Code: plan.Disagreement, Message: fmt.Sprintf("%v and %v got different results. Check their binaries and their hardware", found.Replicas, other.Replicas)}
		}
		found.Replicas = append(found.Replicas, other.Replicas...)
	}
	found.Seconds = time.Since(began).Seconds()
	return found, nil
}
