package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"time"

	"golang.org/x/net/http2/hpack"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server/h2"
)

var http2Limits = h2.Limits{
	MaxRequests:    1024, // At 30 ms each, that is 34,000 a second on one connection.
	MaxHeaderBytes: maxHeaderBytes, MaxBodyBytes: api.MaxMessageBytes,
	RequestWithin: requestWithin, ResponseWithin: readWithin, IdleWithin: idleWithin,
}

// serveHTTP2 returns when the connection has ended.
func (s *Server) serveHTTP2(c *conn) {
	s.servingDirectly.RLock()
	defer s.servingDirectly.RUnlock()
	defer context.AfterFunc(s.stopped, func() { c.raw.Close() })()
	service := h2.Service{
		Limits: http2Limits, Announced: true,
		Take: func(r *h2.Request) bool {
			taken := s.takeCall(c, r)
			if !taken {
				c.payToRead(handlerCost)
			}
			return taken
		},
		Idle:    func() { c.payToRead(frameCost) },
		Handler: s.http.Handler, Hold: c.account.Hold, Log: s.log,
	}
	service.Serve(context.WithValue(context.Background(), connKey{}, c), c, s.stopping.Done())
}

// quickCall is a call over HTTP/2 that has no goroutine of its own.
type quickCall struct {
	single
	server *Server
	call   api.Command
}

// takeCall is the short way for a call about which nothing is unusual. It refuses one only for overload,
// before it looks at the body. Any other doubt leaves the call to postCall, which does the same work and explains.
func (s *Server) takeCall(from *conn, r *h2.Request) bool {
	path, quoted := strings.CutSuffix(r.Path, "?integers=strings")
	method, isCall := strings.CutPrefix(path, "/v1/call/")
	fromPage := r.Header("origin") != "" || r.Header("sec-fetch-site") != "" || s.credentials == nil && !namesLoopback(r.Authority)
	if !isCall || r.Method != http.MethodPost || fromPage || s.permit(from, needMember, path) != nil || s.stopping.Err() != nil {
		return false
	}
	k := &quickCall{server: s, single: single{arrived: time.Now()}, call: api.Command{Method: method, IntegersAsStrings: quoted}}
	if !from.line.enter(s.advice) {
		k.refusal, from.socket.refused = tooMany, true
		r.Reply(k, 0)
		from.payToRead(frameCost)
		return true
	}
	command := k.encode(from, r)
	if command == nil {
		from.line.leave()
		return false
	}
	k.command, k.done = &k.call, func() { r.Reply(k, len(k.receipt.Reply)+len(k.answer.GetJson())) }
	s.submit(from, &k.single, command)
	return true
}

// encode returns nil unless the call is sound. A path with anything odd in it names no method.
func (k *quickCall) encode(from *conn, r *h2.Request) []byte {
	k.call.Json = cmp.Or(string(r.Body), "{}")
	if len(r.Body) > api.MaxMessageBytes || readKey(&k.call, r.Lookup) != nil {
		return nil
	}
	command, _, _ := k.server.encode(from, &k.call, k.server.backend.Catalog())
	return command
}

var (
	plainHeader = []hpack.HeaderField{{Name: "content-type", Value: "application/json"}}
	retryHeader = append(plainHeader, hpack.HeaderField{Name: "retry-after", Value: retryAfter})
	// tooManyBody is made once, since callers who never slow down get it more often than any answer.
	tooManyBody = appendRefusal(nil, tooMany)
)

// Respond implements h2.Responder.
func (k *quickCall) Respond(buffer []byte) h2.Response {
	answer, refusal := k.server.outcome(k.server.stopped, &k.single, new(api.Answer))
	switch {
	case refusal == nil:
		return h2.Response{Status: http.StatusOK, Header: plainHeader, Body: appendAnswer(buffer, answer)}
	case refusal == tooMany:
		return h2.Response{Status: http.StatusServiceUnavailable, Header: retryHeader, Body: append(buffer, tooManyBody...)}
	case refusal.Retryable:
		return h2.Response{Status: http.StatusServiceUnavailable, Header: retryHeader, Body: appendRefusal(buffer, refusal)}
	}
	status, _ := statusOf(refusal)
	return h2.Response{Status: status, Header: plainHeader, Body: appendRefusal(buffer, refusal)}
}
