package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/rulebook/client"
)

func TestASearchSoonTriesEveryVoterWhenTheObserversAreDown(t *testing.T) {
	for _, site := range []string{"", "a"} {
		for _, connections := range []int{3, 7} {
			synctest.Test(t, func(t *testing.T) {
				config := client.Config{Site: site, MaxConnections: connections}
				for i := range 100 {
					config.Replicas = append(config.Replicas,
						client.Replica{Address: fmt.Sprint("localhost:", i+1), Site: "abc"[i%3:][:1], Observer: i >= 7})
				}
				var mu sync.Mutex
				voters := map[string]bool{}
				config.Dial = func(_ context.Context, to client.Replica) (net.Conn, error) {
					mu.Lock()
					defer mu.Unlock()
					if !to.Observer {
						voters[to.Address] = true
					}
					return nil, errors.New("refused")
				}
				c, err := client.New(config)
				must(t, err)
				defer time.Sleep(time.Minute) // for the last timers
				defer c.Close()
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				if c.Connect(ctx) == nil {
					t.Fatal("it connected")
				}
				mu.Lock()
				defer mu.Unlock()
				if len(voters) != 7 {
					t.Errorf("in a second, a client at site %q with %d connections tried %d of 7 voters", site, connections, len(voters))
				}
			})
		}
	}
}
