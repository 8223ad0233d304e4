package server_test

import (
	"bufio"
	"crypto/tls"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server/servertest"
)

// Each flood costs three seconds, of which a quiet name has saved one. A slow machine only makes it longer.
func TestAFloodThatBypassesTheLogIsSlowedDown(t *testing.T) {
	t.Parallel()
	many := func(n int, request func()) {
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				for range n / 8 {
					request()
				}
			})
		}
		all.Wait()
	}
	over := func(version, n int, line, body, answer string) func(*testing.T, *servertest.Cluster) {
		return func(t *testing.T, cluster *servertest.Cluster) {
			c := speaking(t, version, cluster.Replicas[0].Client, cluster.Credentials(t, "caller").ClientTLS(""))
			many(n, func() { c.want(t, answer, line, body) })
		}
	}
	for name, flood := range map[string]func(*testing.T, *servertest.Cluster){
		"surveys":              over(2, 600, "GET /v1/survey", "", "200 "),
		"surveys in disguise":  over(2, 600, "GET /v1/%73urvey", "", "200 "),
		"surveys over HTTP/1":  over(1, 600, "GET /v1/survey", "", "200 "),
		"look-ups":             over(2, 600, "GET /v1/record", "", "40"),
		"calls that are wrong": over(2, 6000, "POST /v1/call/add?integers=neither", "", "400 "),
		"statuses over gRPC": func(t *testing.T, cluster *servertest.Cluster) {
			rpc := api.NewRulebookClient(dial(t, cluster, "caller"))
			many(6000, func() {
				if _, err := rpc.Status(t.Context(), new(api.StatusRequest)); err != nil {
					t.Error(err)
				}
			})
		},
		"frames": floodWithFrames,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := servertest.Start(t, true, "a")
			began := time.Now()
			if flood(t, cluster); time.Since(began) < 1900*time.Millisecond {
				t.Errorf("the flood was served in %v", time.Since(began))
			}
		})
	}
}

// A sender that gives up must not leave its name in debt. These 6,000 look-ups would cost half a minute.
// The name's clock stands still meanwhile, since a busy machine could not send them faster than it earns them.
func TestRequestsBeyondThePaceAreRefusedAndLeaveNoDebt(t *testing.T) {
	t.Parallel()
	for _, version := range []int{1, 2} {
		cluster := servertest.Start(t, true, "a")
		var elapsed atomic.Int64
		cluster.Replicas[0].Server.EarnBy("caller", func() time.Time { return time.Unix(0, elapsed.Load()) })
		c := speaking(t, version, cluster.Replicas[0].Client, cluster.Credentials(t, "caller").ClientTLS(""))
		c.want(t, "200 ", "GET /livez", "")
		var all sync.WaitGroup
		var refused atomic.Int32
		for range 200 {
			all.Go(func() {
				for range 30 {
					if got, _ := c.do("GET /v1/record", ""); strings.Contains(got, "too many requests that are not calls") {
						refused.Add(1)
					}
				}
				c.want(t, "200 ", "GET /livez", "")
			})
		}
		// It has saved a second, and may wait for a tenth of one.
		if all.Wait(); refused.Load() != 6000-220 {
			t.Errorf("over HTTP/%d, %d requests were refused", version, refused.Load())
		}
		elapsed.Store(int64(5 * time.Millisecond))
		c.want(t, "403 ...may not read the feed", "GET /v1/record", "")
		c.want(t, "200 ", "POST /v1/call/add", `{"account": "ann", "amount": "5"}`)
	}
}

func floodWithFrames(t *testing.T, cluster *servertest.Cluster) {
	config := cluster.Credentials(t, "caller").ClientTLS("")
	config.NextProtos = []string{"h2"}
	conn, err := tls.Dial("tcp", cluster.Replicas[0].Client, config)
	must(t, err)
	defer conn.Close()
	out := bufio.NewWriter(conn)
	r := newRude(out)
	r.openJSON("GET", "/livez", true)
	for range 300_000 {
		r.WritePriority(1, http2.PriorityParam{})
	}
	r.WritePing(false, [8]byte{})
	must(t, out.Flush())
	for in := http2.NewFramer(nil, conn); ; {
		frame, err := in.ReadFrame()
		if must(t, err); frame.Header().Type == http2.FramePing {
			return
		}
	}
}
