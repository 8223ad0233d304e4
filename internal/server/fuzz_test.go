package server_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/server/servertest"
)

// These send an operator's requests to a real replica, which must go on serving.

func mustStillServe(t *testing.T, r *servertest.Replica) {
	if s, alarms := r.Node.Status(), r.Alarms(t); s.State == "halted" || len(alarms) > 0 {
		t.Fatalf("the replica is %s: %s %v", s.State, s.Reason, alarms)
	}
}

func FuzzHTTP(f *testing.F) {
	f.Add("POST /v1/call/add", "Idempotency-Key: k", `{"account": "ann", "amount": 5}`)
	for _, path := range []string{"/", "/console/main.js", "/console/%87", "/readyz", "/v1/describe?version=1&index=2", "/v1/survey?seconds=9", "/v1/versions", "/v1/rehearsal"} {
		f.Add("GET "+path, "Range: bytes=1-9", "")
	}
	f.Add("GET /v1/feed?after=0&until=1&method=add&key=ann&history=&integers=strings", "Accept: */*", "")
	f.Add("GET /v1/record?key=ann", "Accept: */*", "")
	f.Add("POST /v1/call/add?integers=strings", "Idempotency-Key: k\r\nIdempotency-Lifetime: 9", `{"account": "ann", "amount": "5"}`)
	f.Add("GET /v1/openapi.json?version=1&integers=strings", "Accept: */*", "")
	f.Add("HEAD /v1/status", "Connection: close", "")
	for _, path := range []string{"tables", "timers", "timers/stuck", "jobs", "sheets/rates?version=2", "rehearsal/held?after=1", "feed?after=0&until=1&event=*"} {
		f.Add("GET /v1/"+path, "Accept: */*", "")
	}
	r, _ := startWithParts(f)
	f.Fuzz(func(t *testing.T, line, header, body string) {
		c := dialRaw(t, r)
		// The blank lines end a request that its own header has left waiting for more.
		fmt.Fprintf(c, "%s HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n\r\n%s\r\n\r\n", line, len(body), header, body)
		c.SetDeadline(time.Now().Add(time.Second))
		if response, err := http.ReadResponse(bufio.NewReader(c), nil); err == nil {
			answer, err := io.ReadAll(response.Body)
			wantJSON := response.Header.Get("Content-Type") == "application/json" && !strings.HasPrefix(line, "HEAD ")
			if response.StatusCode == http.StatusInternalServerError || err == nil && wantJSON && !json.Valid(answer) {
				t.Fatalf("got %s: %q", response.Status, answer)
			}
		}
		mustStillServe(t, r)
	})
}

func FuzzGRPC(f *testing.F) {
	module := protocol.HashOf([]byte{1}).String()
	call := &api.Command{Method: "add", Json: `{"account": "ann", "amount": 5}`, Id: []byte("0123456789abcdef")}
	fuzzRequests(f, servertest.Start(f, false, "a").Replicas[0], map[string]proto.Message{
		"Call": call, "Stream": &api.Commands{Commands: []*api.Command{call, {Method: "get", Arguments: []byte{10, 1, 'a'}}}, WantPulse: true},
		"Describe": &api.DescribeRequest{Index: 1}, "Stage": &api.Chunk{Module: module, Size: 1, Data: []byte{1}},
		"Progress": &api.ProgressRequest{Module: module}, "Rollback": &api.RollbackRequest{Replaces: 1},
		"Activate": &api.Activation{Module: module, Replaces: 1, Probation: &api.Probation{Window: 1}, At: 1, Rehearsal: "none"},
		"Steer":    &api.SteerRequest{Action: api.Action_ACTION_PAUSE}, "Download": &api.DownloadRequest{Version: 1, Offset: 1 << 30},
		"Cue": &api.CueRequest{Cue: call.Id}, "PostPlan": &api.Plan{Json: `{"module": "` + module + `"}`},
	})
}

// fuzzRequests sends any bytes to the methods that have a seed. A well-formed request gets an answer or a refusal.
func fuzzRequests(f *testing.F, r *servertest.Replica, seeds map[string]proto.Message) {
	methods := slices.Sorted(maps.Keys(seeds))
	for i, name := range methods {
		request, err := proto.Marshal(seeds[name])
		must(f, err)
		f.Add(uint8(i), request)
	}
	conn := plainClient(f, r)
	f.Fuzz(func(t *testing.T, method uint8, request []byte) {
		name, message := methods[int(method)%len(methods)], new(emptypb.Empty)
		stream, err := conn.NewStream(t.Context(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/rulebook.v1.Rulebook/"+name)
		must(t, err)
		message.ProtoReflect().SetUnknown(request)
		stream.SendMsg(message)
		for err = stream.CloseSend(); err == nil; {
			err = stream.RecvMsg(message)
		}
		wellFormed := proto.Unmarshal(request, seeds[name].ProtoReflect().New().Interface()) == nil
		if wellFormed && err != io.EOF && api.RefusalOf(err) == nil {
			t.Fatalf("%s got neither an answer nor a refusal: %v", name, err)
		}
		mustStillServe(t, r)
	})
}

func mustStillAnswer(t *testing.T, r *servertest.Replica, honest api.RulebookClient) {
	_, err := honest.Ping(t.Context(), new(api.PingRequest))
	must(t, err)
	mustStillServe(t, r)
}

func plainClient(f *testing.F, r *servertest.Replica) *grpc.ClientConn {
	conn, err := grpc.NewClient(r.Client, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	must(f, err)
	f.Cleanup(func() { conn.Close() })
	return conn
}

func dialRaw(t *testing.T, r *servertest.Replica) *net.TCPConn {
	c, err := net.Dial("tcp", r.Client)
	must(t, err)
	t.Cleanup(func() { c.Close() })
	c.(*net.TCPConn).SetLinger(0) // or a long run would use up the ports
	return c.(*net.TCPConn)
}

// FuzzHTTP2 sends a call with any path, header and body, and then any bytes as further frames.
// The replica must answer in whole frames, hang up when the caller has, and go on answering another.
func FuzzHTTP2(f *testing.F) {
	add := encoded(&api.Command{Method: "add", Json: `{"account": "ann", "amount": 5}`})
	reset := []byte{0, 0, 4, byte(http2.FrameRSTStream), 0, 0, 0, 0, 1, 0, 0, 0, 8}
	f.Add("/rulebook.v1.Rulebook/Call", "grpc-timeout", "1n", add, []byte{0, 0, 0, byte(http2.FrameData), 1, 0, 0, 0, 1})
	f.Add("/rulebook.v1.Rulebook/Stream", "grpc-encoding", "gzip", []byte{1, 0, 0, 0, 0}, reset)
	f.Add("/grpc.health.v1.Health/Watch", "trace-bin", "AA", withHeader(0, nil), []byte{0, 0, 4, byte(http2.FrameWindowUpdate), 0, 0, 0, 0, 1, 0, 0, 1, 0})
	f.Add("/grpc.reflection.v1.ServerReflection/ServerReflectionInfo", "host", "b", withHeader(0, []byte{58, 0}), []byte{})
	f.Add("Call", "te", "trailers", add, []byte{})
	r := servertest.Start(f, false, "a").Replicas[0]
	honest := api.NewRulebookClient(plainClient(f, r))
	f.Fuzz(func(t *testing.T, path, name, value string, body, frames []byte) {
		c := dialRaw(t, r)
		caller := newRude(c)
		caller.open(path, name, value)
		caller.WriteData(caller.stream, false, body)
		c.Write(frames)
		mustStillAnswer(t, r, honest)
		c.CloseWrite()
		answers := http2.NewFramer(nil, bufio.NewReader(c))
		var err error
		for err == nil {
			_, err = answers.ReadFrame()
		}
		if _, broken := errors.AsType[*net.OpError](err); !broken && err != io.EOF && err != io.ErrUnexpectedEOF {
			t.Fatalf("the replica's frames are malformed: %v", err)
		}
		mustStillAnswer(t, r, honest)
	})
}
