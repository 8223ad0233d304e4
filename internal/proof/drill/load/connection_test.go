package load

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/internal/server/servertest"
)

func await(ctx context.Context, conn connection, path, key string, body []byte) (got response, err error) {
	ended := make(chan struct{})
	conn.start(&exchange{ctx, time.Now().Add(time.Hour), path, key, nil, body, nil, func(r response, failure error) {
		got, err = r, failure
		close(ended)
	}})
	<-ended
	return got, err
}

func TestALeanConnectionEndsEveryExchange(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	conn, err := dialLean(t.Context(), cluster.Replicas[0].Client, cluster.Credentials(t, "caller").ClientTLS(""))
	must(t, err)
	for _, closes := range []bool{false, true} {
		var all sync.WaitGroup
		for i := range 3 * leanRequests {
			if all.Add(1); closes && i == 2*leanRequests {
				conn.Close()
			}
			conn.start(&exchange{ctx: t.Context(), deadline: time.Now().Add(time.Hour), path: "/livez", done: func(_ response, err error) {
				defer all.Done()
				if err != nil && !closes {
					t.Error(err)
				}
			}})
		}
		all.Wait()
	}
}

func TestBothConnectionsGetTheSameAnswers(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	var conns []connection
	for _, dial := range []dialer{dialStandard, dialLean} {
		conn, err := dial(t.Context(), cluster.Replicas[0].Client, cluster.Credentials(t, "caller").ClientTLS(""))
		must(t, err)
		defer conn.Close()
		conns = append(conns, conn)
	}
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	var all sync.WaitGroup
	for i := range 100 {
		all.Go(func() {
			var answers []string
			for _, conn := range conns {
				await(gone, conn, "/livez", "", nil)
				var got response
				var err error
				for again := true; again; again = err == nil && got.retryAfter != "" {
					got, err = await(t.Context(), conn, "/v1/call/add", fmt.Sprint("key", i), []byte(`{"account": "ann", "amount": 1}`))
				}
				answers = append(answers, fmt.Sprint(got.status, err, string(got.body)))
			}
			if answers[0] != answers[1] || !strings.Contains(answers[0], `"outcome":"ok"`) {
				t.Errorf("got %q", answers)
			}
		})
	}
	all.Wait()
}
