package client

import (
	"context"
	"time"
)

// SkewClock makes the client's idea of the cluster's time wrong, as sleep does to a laptop's.
func (c *Client) SkewClock(by time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clock.atStart.Add(int64(by))
}

// UpgradeAfterAStrayAttempt upgrades as if an attempt had taken effect without the client hearing of it.
func (c *Client) UpgradeAfterAStrayAttempt(ctx context.Context, module []byte, options UpgradeOptions) (Progress, error) {
	u := c.newUpgrade(module, options, nil)
	unaware := u.Progress
	if err := u.approach(ctx); err != nil {
		return u.Progress, err
	}
	u.Progress = unaware
	err := u.run(ctx)
	return u.Progress, err
}
