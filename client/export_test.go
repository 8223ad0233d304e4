package client

import "time"

// SkewClock makes the client's idea of the cluster's time wrong, as sleep does to a laptop's.
func (c *Client) SkewClock(by time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.clusterTime += int64(by)
}
