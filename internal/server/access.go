package server

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine/command"
)

// Every request on the client port passes one of the two gates in this file, and every
// call of a method then passes callerOf. A request that the tables do not list needs the
// most that its protocol has to offer, so a forgotten entry shuts people out, and lets none in.

// A need is what a request asks of its sender's credentials.
type need uint8

const (
	needOperator   need = iota
	needReplica         // or an operator
	needEverything      // the status and every method, for what quotes the answers of any
	needStatus
	needMethods // every one, for what any may quote
	needFeed
	needArchive
	needArchiver
	needMember // what a client must have in order to call at all
)

func rpcNeed(method string) need {
	switch method {
	case api.Rulebook_Call_FullMethodName, api.Rulebook_Stream_FullMethodName,
		api.Rulebook_Position_FullMethodName, api.Rulebook_Ping_FullMethodName, api.Rulebook_Describe_FullMethodName:
		return needMember
	case api.Rulebook_Status_FullMethodName, api.Rulebook_Versions_FullMethodName, api.Rulebook_Progress_FullMethodName,
		api.Rulebook_Tables_FullMethodName, api.Rulebook_Timers_FullMethodName, api.Rulebook_Jobs_FullMethodName:
		return needStatus
	case api.Rulebook_Outlet_FullMethodName: // which then asks for what the kind of outlet needs
		return needMember
	case api.Rulebook_Feed_FullMethodName:
		return needFeed
	case api.Rulebook_ReadReleased_FullMethodName, api.Rulebook_Backup_FullMethodName:
		return needArchive
	case api.Rulebook_ReportArchive_FullMethodName:
		return needArchiver
	}
	if strings.HasPrefix(method, "/grpc.health.") || strings.HasPrefix(method, "/grpc.reflection.") {
		return needMember
	}
	return needOperator
}

func pathNeed(path string) need {
	switch {
	case strings.HasPrefix(path, "/v1/call/"), path == "/v1/describe", path == "/v1/openapi.json", path == "/livez", path == "/readyz":
		return needMember
	case path == "/v1/status", path == "/v1/versions", path == "/v1/vitals", path == "/v1/survey", path == "/metrics",
		path == "/v1/tables", path == "/v1/timers", path == "/v1/jobs", path == "/", strings.HasPrefix(path, "/console/"):
		return needStatus
	case path == "/v1/timers/stuck":
		return needOperator
	case strings.HasPrefix(path, "/v1/sheets/"):
		return needMethods
	case path == "/v1/feed":
		return needFeed
	case path == "/v1/rehearsal/held":
		return needReplica
	}
	return needEverything
}

func (s *Server) gateUnary(ctx context.Context, request any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
	if info.FullMethod != api.Rulebook_Call_FullMethodName {
		connOf(ctx).toll.add(handlerToll)
	}
	if refusal := s.permit(connOf(ctx), rpcNeed(info.FullMethod), info.FullMethod); refusal != nil {
		return nil, grpcError(refusal)
	}
	return next(ctx, request)
}

// gatedEarly has a service check each sender before its request is decoded. gateUnary comes only after that.
func (s *Server) gatedEarly(service grpc.ServiceDesc) *grpc.ServiceDesc {
	service.Methods = slices.Clone(service.Methods)
	for i, method := range service.Methods {
		name := "/" + service.ServiceName + "/" + method.MethodName
		service.Methods[i].Handler = func(server any, ctx context.Context, decode func(any) error, gate grpc.UnaryServerInterceptor) (any, error) {
			if pace := connOf(ctx).pace; name != api.Rulebook_Call_FullMethodName {
				pace.reading.pay(ctx, handlerCost)
				if refusal := pace.awaitTurn(ctx, requestCost); refusal != nil {
					return nil, grpcError(refusal)
				}
			}
			if refusal := s.permit(connOf(ctx), rpcNeed(name), name); refusal != nil {
				return nil, grpcError(refusal)
			}
			return method.Handler(server, ctx, decode, gate)
		}
	}
	return &service
}

func (s *Server) gateStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, next grpc.StreamHandler) error {
	connOf(stream.Context()).toll.add(openingToll)
	if refusal := s.permit(connOf(stream.Context()), rpcNeed(info.FullMethod), info.FullMethod); refusal != nil {
		return grpcError(refusal)
	}
	if strings.HasPrefix(info.FullMethod, "/grpc.reflection.") {
		stream = pacedStream{stream}
	}
	return next(service, stream)
}

// A pacedStream pays for each message as for a request.
type pacedStream struct{ grpc.ServerStream }

func (p pacedStream) RecvMsg(message any) error {
	if err := p.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	return grpcError(connOf(p.Context()).pace.awaitTurn(p.Context(), requestCost))
}

func (s *Server) gateHTTP(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		refusal := s.permit(connOfRequest(r), pathNeed(r.URL.Path), r.URL.Path)
		if refusal == nil {
			next.ServeHTTP(w, r)
			return
		}
		if refusal.Code == protocol.Revoked {
			w.Header().Set("Connection", "close")
		}
		endpoint(func(*http.Request) (any, *api.Refusal) { return nil, refusal }).ServeHTTP(w, r)
	})
}

func connOfRequest(r *http.Request) *conn { return r.Context().Value(connKey{}).(*conn) }

// permit returns why a connection may not make a request, or nil if it may.
func (s *Server) permit(c *conn, n need, request string) *api.Refusal {
	if n != needMember && s.credentials != nil && s.credentials.Role == cluster.Observer && !s.serving.Load() {
		s.askUnlessHeard()
	}
	name := c.member.Name
	switch {
	case s.revocations.Has(name):
		return revoked(name)
	case c.member.Role == cluster.Voter && s.book.File().Removed(name):
		return refuse(protocol.Revoked, "voter %s was removed, and its credentials with it", name)
	case n == needOperator && c.member.Role != cluster.Operator:
		return refuse(api.CodeForbidden, "%s has the role %s: %s needs an operator's credentials", name, c.member.Role, request[strings.LastIndex(request, "/")+1:])
	case n == needReplica && c.member.Role != cluster.Operator && !c.member.Role.IsReplica():
		return refuse(api.CodeForbidden, "%s has the role %s: only replicas ask each other for %s", name, c.member.Role, request)
	case n <= needStatus && !c.grant.MayRead(cluster.Status):
		return refuse(api.CodeForbidden, "%s may not read the status: that needs credentials made with --read status", name)
	case n == needFeed && !c.grant.MayRead(cluster.Feed):
		return refuse(api.CodeForbidden, "%s may not read the feed: that needs credentials made with --read feed", name)
	case n == needArchive && !c.grant.MayRead(cluster.Archive):
		return refuse(api.CodeForbidden, "%s may not copy the log or the state: that needs an operator's credentials, or some made with --read archive,status", name)
	case n == needArchiver && !c.grant.Archiver:
		return refuse(api.CodeForbidden, "%s may not run an archiver: make its credentials again, with `rulebook credentials %[1]s --archiver --dir DIR -o NEW`, and start it with those. "+
			"Meanwhile the replicas keep up to 4 GiB of log for an archive that they know, or more for a large and busy state", name)
	case (n == needEverything || n == needMethods) && !c.grant.MayCall(cluster.AllMethods):
		return refuse(api.CodeForbidden, "%s needs credentials that may call every method, and %s may %v", request, name, c.grant)
	case n == needFeed, n == needMethods, n == needReplica && c.member.Role == cluster.Observer:
		return s.mayHaveRecords(c)
	case request == api.Rulebook_Status_FullMethodName, request == "/v1/status" && c.member.Role == cluster.Observer: // see statusFor
	case n <= needStatus:
		return s.mayHaveStatus(c)
	}
	return nil
}

// callerOf returns the name that a call runs under. It comes before anything else is said about the call, such as whether its method exists.
// A voter may pass on anyone's call, having checked it. That gives it no new power, since it names the callers in its own parcels too.
func (s *Server) callerOf(from *conn, c *api.Command) (string, *api.Refusal) {
	switch {
	case c.Caller == "" || c.Caller == from.member.Name:
		return from.member.Name, from.mayCall(c.Method)
	case from.member.Role != cluster.Voter || !s.neighbours.Include(from.member.Name) || cluster.CheckCallersName(c.Caller) != nil:
		return "", refuse(api.CodeForbidden, "%s may not call as %.64q: only a voter passes on the calls of others", from.member.Name, c.Caller)
	}
	return c.Caller, nil
}

func (c *conn) mayCall(method string) *api.Refusal {
	if c.grant.MayCall(method) {
		return nil
	}
	return refuse(api.CodeForbidden, "%s may not call %.64q: its credentials may %v", c.member.Name, method, c.grant)
}

// mayChange refuses an operator's command at an observer. The voters take none
// from there, since an observer's key would otherwise be as good as an operator's.
func (s *Server) mayChange() *api.Refusal {
	if s.credentials == nil || s.credentials.Role != cluster.Observer {
		return nil
	}
	return refuse(api.CodeCannot, "replica %s is an observer, and cannot change the rules: name a voter", s.credentials.Name)
}

// track has a connection closed when its name is revoked. If that has happened already it
// reports false, and the connection lasts just long enough to be told so.
func (s *Server) track(c *conn) (ok bool) {
	if c.untrack, ok = s.revocations.Track(c.member.Name, c.cut); !ok {
		timer := time.AfterFunc(greetWithin, c.cut)
		c.untrack = func() { timer.Stop() }
	}
	return ok
}

func (s *service) Revoke(ctx context.Context, r *api.RevokeRequest) (*api.RevokeReply, error) {
	if err := cluster.CheckCallersName(r.Name); err != nil {
		return nil, grpcError(refuse(api.CodeBadRequest, "%v", err))
	}
	if s.credentials != nil {
		// Once a voter has gone, its name can be revoked for any caller or observer that has it too.
		if m, number := s.book.Own().Voters().Find(r.Name); number != 0 && m.Stage != voters.Removed {
			return nil, grpcError(refuse(protocol.CannotRevoke, "%s is a voter's name. Remove the voter with `rulebook voters remove`, which ends its credentials, or replace its key with `rulebook rotate`. "+
				"To revoke a caller of that name, first move or remove the voter", r.Name))
		}
	}
	receipt, refusal := s.decide(ctx, command.Revoke{Name: r.Name}, r.Id, r.Deadline)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.RevokeReply{Index: receipt.Index}, nil
}

func (s *service) SetRelays(ctx context.Context, r *api.SetRelaysRequest) (*api.SetRelaysReply, error) {
	if len(r.Calls) == 0 {
		return nil, grpcError(refuse(api.CodeBadRequest, "the list is empty: name the calls that observers may pass on, or * for all"))
	}
	receipt, refusal := s.decide(ctx, command.SetRelays{Relays: r.Calls}, r.Id, r.Deadline)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.SetRelaysReply{Index: receipt.Index}, nil
}
