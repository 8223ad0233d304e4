package server

import (
	"context"
	"encoding/json"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/experimental"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/reflection"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/server/budget"
	"example.com/rulebook/internal/size"
)

const (
	maxCallsPerConnection = 128 // gRPC calls at once; more wait in the client
	maxHeaderBytes        = 16 << 10
	// keptGoroutines serve one call after another, so that their stacks need not grow for each. Further calls get new ones.
	keptGoroutines = 512
)

func (s *Server) newGRPC() *grpc.Server {
	server := grpc.NewServer(
		grpc.Creds(greeted{insecure.NewCredentials()}),
		grpc.UnaryInterceptor(s.gateUnary),
		grpc.StreamInterceptor(s.gateStream),
		grpc.ForceServerCodecV2(frugal{encoding.GetCodecV2(proto.Name)}),
		experimental.BufferPool(mem.NopBufferPool{}), // The usual one gives a frame up to four times the room that is charged.
		grpc.StatsHandler(budget.Messages(func(ctx context.Context) *budget.Account { return connOf(ctx).account })),
		grpc.StaticStreamWindowSize(api.WindowBytes),
		grpc.StaticConnWindowSize(api.WindowBytes),
		grpc.MaxRecvMsgSize(api.MaxMessageBytes),
		grpc.MaxConcurrentStreams(maxCallsPerConnection),
		grpc.NumStreamWorkers(keptGoroutines),
		grpc.MaxHeaderListSize(maxHeaderBytes),
		grpc.ConnectionTimeout(greetWithin),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second, Timeout: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: 5 * time.Second, PermitWithoutStream: true}),
	)
	server.RegisterService(s.gatedEarly(api.Rulebook_ServiceDesc), &service{Server: s})
	healthpb.RegisterHealthServer(server, s.health)
	reflection.Register(server)
	return server
}

// greeted tells gRPC about a handshake that the port has already made.
type greeted struct {
	credentials.TransportCredentials
}

func (greeted) ServerHandshake(c net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return c, c.(*conn), nil
}

func (*conn) AuthType() string { return "rulebook" }

func connOf(ctx context.Context) *conn {
	p, _ := peer.FromContext(ctx)
	return p.AuthInfo.(*conn)
}

// service implements rulebook.proto.
type service struct {
	api.UnimplementedRulebookServer
	*Server
}

func (s *service) Call(ctx context.Context, command *api.Command) (*api.Answer, error) {
	answer, refusal := s.call(ctx, connOf(ctx), command)
	if refusal != nil && !refusal.Retryable {
		connOf(ctx).toll.add(handlerToll)
	}
	if refusal == nil {
		connOf(ctx).account.Queued(len(answer.Reply) + len(answer.Json))
	}
	return answer, grpcError(refusal)
}

func (s *service) Ping(ctx context.Context, _ *api.PingRequest) (*api.PingReply, error) {
	receipt, _, refusal := s.ping(ctx)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return &api.PingReply{Index: receipt.Index, Version: receipt.Version, Time: receipt.Time}, nil
}

func (s *service) Describe(ctx context.Context, request *api.DescribeRequest) (*api.Description, error) {
	description, refusal := s.describe(ctx, request)
	return description, grpcError(refusal)
}

func (s *service) Versions(ctx context.Context, _ *api.VersionsRequest) (*api.VersionList, error) {
	list, refusal := s.versions(ctx)
	return list, grpcError(refusal)
}

func (s *service) Status(ctx context.Context, _ *api.StatusRequest) (*api.StatusReply, error) {
	status, err := json.Marshal(s.statusFor(connOf(ctx)))
	return &api.StatusReply{Json: string(status)}, err
}

// smallChunkPause spreads a module over a few seconds. On one core, passing it on at once holds up commands.
const smallChunkPause = 50 * time.Millisecond

func (s *service) Stage(ctx context.Context, chunk *api.Chunk) (*api.StageReply, error) {
	if refusal := s.mayChange(); refusal != nil {
		return nil, grpcError(refusal)
	}
	module, refusal := parseModule(chunk.Module)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	s.attendance.Note(module)
	if len(chunk.Data) > protocol.ChunkSize {
		return nil, grpcError(refuse(api.CodeTooLarge, "a chunk takes at most %d bytes", protocol.ChunkSize))
	}
	if size.Small() {
		s.staging.Lock()
		defer s.staging.Unlock()
		time.Sleep(smallChunkPause)
	}
	cmd := command.Command{By: connOf(ctx).member.Name, Body: command.Stage{Module: module, Size: chunk.Size, Offset: chunk.Offset, Chunk: chunk.Data}}
	receipt, refusal := s.order(ctx, cmd.Append(nil))
	if refusal == nil && receipt.Outcome != machine.OK {
		refusal = refuse(receipt.Reason, "the chunks do not match the module's hash, and were dropped: stage it again")
		refusal.Index = receipt.Index
	}
	return &api.StageReply{}, grpcError(refusal)
}

func (s *service) Progress(ctx context.Context, request *api.ProgressRequest) (*api.ProgressReply, error) {
	var module protocol.Hash
	if request.Module != "" {
		var refusal *api.Refusal
		if module, refusal = parseModule(request.Module); refusal != nil {
			return nil, grpcError(refusal)
		}
	}
	_, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	reply := &api.ProgressReply{
		Active:    versionOf(catalog, catalog.Active()),
		Staged:    s.stagedOf(catalog, catalog.Find(module)),
		Migration: migrationOf(catalog),
		Schedule:  scheduleOf(catalog.Schedule),
		Trusted:   catalog.Trusted,
	}
	if reply.Staged != nil {
		reply.Staged.Description = s.backend.Compiled(module)
		if connOf(ctx).member.Role == cluster.Operator {
			s.attendance.Note(module)
		}
	}
	countWhatCallsPassed(reply.Migration, s.backend.Status().Migration)
	if reply.Migration != nil && connOf(ctx).member.Role != cluster.Operator {
		reply.Migration.StuckKeys = nil
	}
	if v, obstacle := catalog.Previous(); obstacle != nil {
		reply.Obstacle = text(obstacle.Error())
	} else {
		reply.Fallback = versionOf(catalog, v)
	}
	return reply, nil
}

// countWhatCallsPassed brings a pass's progress up to date. The catalog has only that of the last sweep step.
func countWhatCallsPassed(m *api.Migration, now *status.Migration) {
	if m != nil && now != nil && now.Version == m.Version && now.Total == m.Total && now.Doing == m.Doing {
		m.Left = min(m.Left, now.Total-now.Converted)
	}
}

func parseModule(hexadecimal string) (module protocol.Hash, refusal *api.Refusal) {
	if module.UnmarshalText([]byte(hexadecimal)) != nil {
		refusal = refuse(api.CodeBadRequest, "name the module by its SHA-256, in 64 hexadecimal digits")
	}
	return module, refusal
}
