package client

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/api"
)

// An answer lies in the socket while its client is paused. New calls would get deadlines that have passed.
func TestALateAnswerDoesNotSetTheClockBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Addresses("a:1")
		config.Dial = func(ctx context.Context, _ Replica) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		c, _ := New(config)
		defer c.Close()
		c.mu.Lock()
		l := c.linkTo(c.config.Replicas[0])
		c.mu.Unlock()
		message := &api.Answers{Time: time.Now().UnixNano(), Answers: []*api.Answer{{Tag: 1}}}
		for range 2 {
			if err := c.hear(l, message); err != nil || !c.Now().Equal(time.Now()) {
				t.Errorf("the client's clock is %v behind: %v", time.Since(c.Now()), err)
			}
			time.Sleep(2 * time.Minute)
		}
	})
}
