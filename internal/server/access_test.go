package server_test

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

func clientAs(t *testing.T, c *servertest.Cluster, name string) *client.Client {
	config, err := client.Load(filepath.Join(c.Dir, name))
	must(t, err)
	config.Timeout = 2 * time.Minute
	own, err := client.New(config)
	must(t, err)
	t.Cleanup(own.Close)
	return own
}

func curlAs(t *testing.T, c *servertest.Cluster, name string) curl {
	return newCurl(t, c.Replicas[0].Client, c.Credentials(t, name).ClientTLS(""))
}

func wantCode(t *testing.T, err error, code string) {
	t.Helper()
	if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != code || refusal.Retryable {
		t.Errorf("got %v, want %s", err, code)
	}
}

// passing sends an empty request to every RPC of the service, and returns those that are not refused with the code.
func passing(t *testing.T, conn *grpc.ClientConn, code string) (names []string) {
	service := api.Rulebook_ServiceDesc
	for _, m := range service.Methods {
		names = append(names, m.MethodName)
	}
	for _, s := range service.Streams {
		names = append(names, s.StreamName)
	}
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/"+service.ServiceName+"/"+name)
		must(t, err)
		stream.SendMsg(new(emptypb.Empty)) // Any error comes with the reply.
		stream.CloseSend()
		return api.RefusalOf(stream.RecvMsg(new(emptypb.Empty))).GetCode() == code
	})
}

func TestACallerCanDoOnlyWhatItWasGiven(t *testing.T) {
	c := servertest.Start(t, true, "a")
	c.Admit(t, "reader", cluster.Grant{Methods: []string{"get"}})
	c.Admit(t, "watcher", cluster.Grant{Reads: []cluster.Topic{cluster.Status}})
	const ann, forbidden = `{"account": "ann", "amount": 5}`, `403 {"code":"forbidden"`

	t.Run("HTTP", func(t *testing.T) {
		reader, watcher := curlAs(t, c, "reader"), curlAs(t, c, "watcher")
		reader.want(t, `200 `, "POST /v1/call/get", `{"account": "ann"}`)
		for _, method := range []string{"add", "%61dd", "get/../add", "GET", "get%00", "*", "nope"} {
			reader.want(t, forbidden, "POST /v1/call/"+method, ann)
		}
		watcher.want(t, forbidden, "POST /v1/call/get", `{"account": "ann"}`)
		for _, path := range []string{"/v1/status", "/v1/call/../status", "/v1/versions", "/v1/tables", "/v1/timers", "/v1/jobs", "/v1/vitals", "/v1/survey", "/metrics", "/", "/console/main.js"} {
			reader.want(t, forbidden, "GET "+path, "")
			watcher.want(t, `200 `, "GET "+path, "")
		}
		for _, who := range []curl{reader, watcher} {
			who.want(t, forbidden, "GET /v1/rehearsal", "")
			who.want(t, forbidden, "GET /v1/timers/stuck", "")
			for _, path := range []string{"/v1/describe", "/livez", "/readyz"} {
				who.want(t, `200 `, "GET "+path, "")
			}
		}
	})
	t.Run("every RPC", func(t *testing.T) {
		for name, want := range map[string][]string{
			"reader":  {"Describe", "Ping", "Position", "Stream"},
			"watcher": {"Describe", "Jobs", "Ping", "Position", "Progress", "Status", "Stream", "Tables", "Timers", "Versions"},
			"caller":  {"Call", "Describe", "Jobs", "Ping", "Position", "Progress", "Status", "Stream", "Tables", "Timers", "Versions"},
		} {
			if got := passing(t, dial(t, c, name), api.CodeForbidden); !slices.Equal(got, want) {
				t.Errorf("%s may use %v, want %v", name, got, want)
			}
		}
	})
	t.Run("gRPC", func(t *testing.T) {
		rpc := api.NewRulebookClient(dial(t, c, "reader"))
		_, err := rpc.Call(t.Context(), &api.Command{Method: "add", Json: ann})
		wantRefusal(t, err, codes.PermissionDenied, api.CodeForbidden)
		stream := open(t, rpc, &api.Command{Tag: 1, Method: "add", Json: ann}, &api.Command{Tag: 2, Method: "get", Json: `{"account": "ann"}`})
		must(t, stream.CloseSend())
		if answers, _ := drain(stream); answers[1].GetRefusal().GetCode() != api.CodeForbidden || answers[2].GetIndex() == 0 {
			t.Errorf("got %v", answers)
		}
	})
	t.Run("the framed protocol", func(t *testing.T) {
		reader, account := clientAs(t, c, "reader"), servertest.Account{Balance: -1}
		_, err := reader.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: 5}, nil)
		wantCode(t, err, api.CodeForbidden)
		if _, err = reader.Call(t.Context(), "get", servertest.Change{Account: "ann"}, &account); err != nil || account.Balance != 0 {
			t.Errorf("after every refusal, the account is %+v, %v", account, err)
		}
	})
}

func TestAKeyIsPrivateToItsCaller(t *testing.T) {
	c := servertest.Start(t, true, "a")
	c.Admit(t, "other", cluster.FullGrant())
	first, other := curlAs(t, c, "caller"), curlAs(t, c, "other")
	add := func(who curl, want string) {
		t.Helper()
		who.want(t, `200 ..."reply":{"balance":`+want+`}`, "POST /v1/call/add", `{"account": "ann", "amount": 5}`, "Idempotency-Key", "order-1")
	}
	add(first, "5")
	add(other, "10")
	add(first, "5")
	add(other, "10")
}

func TestARevokedCallerCanDoNothing(t *testing.T) {
	c := servertest.Start(t, true, "a", "b", "c")
	operator, caller, change := clientAs(t, c, "operator"), clientAs(t, c, "caller"), servertest.Change{Account: "ann", Amount: 1}
	_, err := caller.Call(t.Context(), "add", change, nil)
	must(t, err)
	var idle []*tls.Conn
	for _, r := range c.Replicas {
		conn, err := tls.Dial("tcp", r.Client, c.Credentials(t, "caller").ClientTLS(""))
		must(t, err)
		defer conn.Close()
		_, err = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n")
		must(t, err)
		_, err = conn.Read(make([]byte, 1))
		must(t, err)
		idle = append(idle, conn)
	}
	for name, code := range map[string]string{"operator": "cannot_revoke", "b2": "cannot_revoke", "": "bad_request", "a\nb": "bad_request"} {
		_, err := operator.Revoke(t.Context(), name)
		wantCode(t, err, code)
	}

	// The first replica is cut off, so it has not heard, and takes a call. That must not run when it returns.
	away := c.Replicas[0]
	away.Peers.Shut()
	_, err = operator.Revoke(t.Context(), "caller")
	must(t, err)
	late := make(chan string, 1)
	go func() {
		got, _ := curlAs(t, c, "caller").do("POST /v1/call/add", `{"account": "ann", "amount": 1}`)
		late <- got
	}()
	servertest.Eventually(t, "the call has arrived", func() bool { return len(late) > 0 || away.Node.Status().Connections["caller"] > 1 })
	away.Peers.Open()
	if got := <-late; got != "" && got[:3] == "200" {
		t.Errorf("a revoked caller got %s", got)
	}

	for i, conn := range idle {
		conn.SetDeadline(time.Now().Add(time.Minute)) // an idle one is closed anyway after two
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s kept the connection", c.Replicas[i].Name)
		}
	}
	_, err = caller.Call(t.Context(), "add", change, nil)
	wantCode(t, err, "revoked")
	for _, line := range []string{"POST /v1/call/get", "GET /v1/status", "GET /v1/describe", "GET /metrics", "GET /readyz", "GET /"} {
		curlAs(t, c, "caller").want(t, `403 {"code":"revoked"`, line, "")
	}
	if got := passing(t, dial(t, c, "caller"), "revoked"); len(got) > 0 {
		t.Errorf("it may still use %v", got)
	}
	var account servertest.Account
	if _, err := operator.Call(t.Context(), "get", change, &account); err != nil || account.Balance != 1 {
		t.Errorf("the account is %+v, %v", account, err)
	}
}
