package archive

import (
	"context"
	"net"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// leaseless is a replica that refuses every report, with the code that it is given.
type leaseless struct {
	api.UnimplementedRulebookServer
	codes chan string
}

func (leaseless) Stream(stream api.Rulebook_StreamServer) error {
	<-stream.Context().Done()
	return nil
}

func (l leaseless) ReportArchive(ctx context.Context, _ *api.ArchiveReport) (*api.ReleasedLog, error) {
	select {
	case code := <-l.codes:
		return nil, (&api.Refusal{Code: code, Retryable: true}).Status(codes.Unavailable)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestAnArchiverHeedsWhatARefusingReplicaRemembers(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	replica, server := leaseless{codes: make(chan string)}, grpc.NewServer()
	api.RegisterRulebookServer(server, replica)
	go server.Serve(listener)
	defer server.Stop()

	to := &source{Replica: client.Replica{Name: "a1", Address: listener.Addr().String()}}
	s := &sources{report: func() client.ArchiveReport { return client.ArchiveReport{} }, byName: map[string]*source{"a1": to}}
	go s.keepTold(t.Context(), to)
	for _, code := range []string{api.CodeRemembered, api.CodeHalted} { // as after a retirement
		servertest.Eventually(t, "the archiver has heeded "+code, func() bool {
			select {
			case replica.codes <- code:
			default:
			}
			return s.remembered() == (code == api.CodeRemembered)
		})
	}
}
