package server_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/framed"
	"example.com/rulebook/internal/server/servertest"
)

// Each name's clock stands still, and it has a millisecond of one core left. So none of these floods may be read to its end.
func TestAFloodThatRunsNoCallIsCutOff(t *testing.T) {
	t.Parallel()
	onAStream := func(m *api.Commands) func(io.Writer) func() {
		return func(w io.Writer) func() { return func() { framed.NewWriter(w).Send(m) } }
	}
	overGRPC := func(send func(*rude)) func(io.Writer) func() {
		return func(w io.Writer) func() {
			r := newRude(w)
			r.call("Call", nil, 1, false)
			return func() { send(r) }
		}
	}
	c := servertest.Start(t, true, "a")
	for name, flood := range map[string]struct {
		protocol string
		times    int
		begin    func(io.Writer) (send func())
	}{
		"frames":     {"h2", 1000, overGRPC(func(r *rude) { r.WriteWindowUpdate(0, 1) })},
		"resets":     {"h2", 20, overGRPC(func(r *rude) { r.call("Call", nil, 1, false); r.WriteRSTStream(r.stream, http2.ErrCodeCancel) })},
		"pulses":     {framed.Protocol, 250, onAStream(&api.Commands{WantPulse: true})},
		"bad-calls":  {framed.Protocol, 1, onAStream(&api.Commands{Commands: slices.Repeat([]*api.Command{{Tag: 1}}, 100)})},
		"long-calls": {framed.Protocol, 1, onAStream(&api.Commands{Commands: []*api.Command{{Method: "get", Json: "{}" + strings.Repeat(" ", 500_000)}}})},
	} {
		t.Run(name, func(t *testing.T) {
			c.Admit(t, name, cluster.FullGrant())
			tolls := c.Replicas[0].Server.HoldTolls(name)
			config := c.Credentials(t, name).ClientTLS("")
			config.NextProtos = []string{flood.protocol}
			conn, err := tls.Dial("tcp", c.Replicas[0].Client, config)
			must(t, err)
			defer conn.Close()
			go io.Copy(io.Discard, conn)
			out := bufio.NewWriter(conn)
			send := flood.begin(out)
			must(t, out.Flush())
			servertest.Eventually(t, "the connection is let in", tolls.Asked.Load)
			tolls.Leave(time.Millisecond)

			for range flood.times {
				send()
			}
			out.Flush()
			servertest.Eventually(t, "the name is overdrawn", tolls.Overdrawn)
			servertest.Eventually(t, "its connection is closed", func() bool { send(); return out.Flush() != nil })

			curlAs(t, c, "caller").want(t, "200 ", "POST /v1/call/get", "{}")
			if got, _ := curlAs(t, c, name).do("POST /v1/call/get", "{}"); strings.HasPrefix(got, "200 ") {
				t.Error("a new connection got round the debt")
			}
			tolls.Elapsed.Store(int64(3 * time.Second))
			curlAs(t, c, name).want(t, "200 ", "POST /v1/call/get", "{}")
		})
	}
}
