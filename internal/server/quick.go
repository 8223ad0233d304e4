package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"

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
		Reset:   func() { c.toll.add(handlerToll) },
		Handler: s.http.Handler, Hold: c.account.Hold, Log: s.log,
	}
	service.Serve(context.WithValue(context.Background(), connKey{}, c), c, s.stopping.Done())
}

// quickCall is a call over HTTP/2 that has no goroutine of its own.
type quickCall struct {
	single
	call api.Command
}

// takeCall starts a call about whose request nothing is unusual. It refuses one for overload before it looks at the body.
// It leaves any other request to the handlers, which explain what is wrong with it.
func (s *Server) takeCall(from *conn, r *h2.Request) bool {
	if !s.mayCallPlainly(from, &r.Message) {
		return false
	}
	k := &quickCall{single: single{from: &from.singles}}
	if !from.singles.hasRoom(len(r.Body)) || !from.account.HasRoomForReply() {
		k.refusal, from.socket.refused = tooMany, true
		r.Reply(k, 0)
		from.payToRead(frameCost)
		return true
	}
	if !s.readCall(&r.Message, &k.call) {
		return false
	}
	k.command, k.done = &k.call, func() {
		from.chargeFor(k.refusal)
		r.Reply(k, k.replyBytes())
	}
	k.start()
	from.payToRead(0)
	return true
}

func (s *Server) mayCallPlainly(from *conn, r *h2.Message) bool {
	fromPage := r.Header("origin") != "" || r.Header("sec-fetch-site") != "" || s.credentials == nil && !namesLoopback(r.Authority)
	return isCall(r.Path) && r.Method == http.MethodPost && !fromPage && s.permit(from, needMember, r.Path) == nil
}

// readCall reports whether a request is sound, but for its arguments. A path with anything odd in it names no method.
func (s *Server) readCall(r *h2.Message, c *api.Command) bool {
	c.Method, c.IntegersAsStrings = strings.CutSuffix(strings.TrimPrefix(r.Path, "/v1/call/"), "?integers=strings")
	if s.findMethod(c.Method) == nil || len(r.Body) > api.MaxMessageBytes || readKey(c, r.Lookup) != nil || s.checkDeadline(c) != nil {
		return false
	}
	c.Json = cmp.Or(string(r.Body), "{}")
	return !s.mayBeMistakenForRead(c.Method, r.Lookup)
}

var (
	plainHeader = []hpack.HeaderField{{Name: "content-type", Value: "application/json"}}
	retryHeader = append(plainHeader, hpack.HeaderField{Name: "retry-after", Value: retryAfter})
	// tooManyBody is made once, since callers who never slow down get it more often than any answer.
	tooManyBody = appendRefusal(nil, tooMany)
)

// Respond implements h2.Responder.
func (k *quickCall) Respond(buffer []byte) h2.Response {
	answer, refusal := k.from.outcome(k.from.ctx, &k.single, new(api.Answer))
	k.letGo()
	return responseTo(buffer, answer, refusal)
}

func responseTo(buffer []byte, answer *api.Answer, refusal *api.Refusal) h2.Response {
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
