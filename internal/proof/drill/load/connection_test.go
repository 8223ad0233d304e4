package load

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"

	"example.com/rulebook/internal/server/servertest"
)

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
				conn.exchange(gone, "/livez", "", nil)
				var got response
				var err error
				for again := true; again; again = err == nil && got.retryAfter != "" {
					got, err = conn.exchange(t.Context(), "/v1/call/add", fmt.Sprint("key", i), []byte(`{"account": "ann", "amount": 1}`))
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
