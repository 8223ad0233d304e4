package cli

import (
	"context"
	"encoding/json"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// survivor is a replica whose log holds the batches after base, all of one term. It fails one question about that log.
type survivor struct {
	api.UnimplementedRulebookServer
	own              client.Status
	term, base, last uint64
	questions        *atomic.Int64 // until the one that fails
}

func (s *survivor) Status(context.Context, *api.StatusRequest) (*api.StatusReply, error) {
	text, err := json.Marshal(s.own)
	return &api.StatusReply{Json: string(text)}, err
}

func (s *survivor) Stream(stream api.Rulebook_StreamServer) error {
	<-stream.Context().Done()
	return nil
}

func (s *survivor) ReadLog(_ context.Context, r *api.LogRequest) (*api.LogPart, error) {
	if s.questions.Add(-1) == 0 || r.From != 0 && r.From <= s.base {
		return nil, (&api.Refusal{Code: api.CodeCannot, Message: "the log cannot be read"}).Status(codes.FailedPrecondition)
	}
	return &api.LogPart{
		Base: s.base, Last: &api.LogPosition{Term: s.term, Index: s.last},
		Batches: []*api.LogBatch{{Position: &api.LogPosition{Term: s.term, Index: r.From}}},
	}, nil
}

func (s *survivor) start(t *testing.T, name string) member {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s.own.Name, s.own.Address = name, listener.Addr().String()
	server := grpc.NewServer()
	api.RegisterRulebookServer(server, s)
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return member{Name: name, Address: s.own.Address, Status: &s.own}
}

// The observer's log ends at batch 50 of a history that the disk has left.
func TestVouchTakesNoFailedQuestionForNothingToLose(t *testing.T) {
	ask := func(base uint64, failing int64) (ahead roster, failed bool, err error) {
		var questions atomic.Int64
		questions.Store(failing)
		observer := (&survivor{term: 1, last: 50, questions: &questions}).start(t, "o1")
		voter := &survivor{term: 1 << 62, base: base, last: 90, questions: &questions}
		voter.own.Seekers = []status.Child{{Name: observer.Name, Address: observer.Address}}
		disk := voter.start(t, "a1")
		c := vouchCommand{target: target{Addr: []string{disk.Address}, Timeout: time.Minute}}
		servertest.Eventually(t, "it asks about a log", func() bool { // which it does not, if this process stood still while it waited for a status
			var beyond beyondTheDisks
			beyond, err = c.lookBeyond(t.Context(), roster{disk}, roster{disk})
			ahead = beyond.replicas
			return questions.Load() != failing
		})
		return ahead, questions.Load() <= 0, err
	}
	for failing := int64(1); ; failing++ {
		ahead, failed, err := ask(49, failing)
		if !failed {
			if err != nil || ahead.String() != "o1" {
				t.Errorf("with no failure, it found %v: %v", ahead, err)
			}
			break
		} else if err == nil && len(ahead) == 0 {
			t.Errorf("question %d failed, and it found nothing to lose", failing)
		}
	}
	if ahead, _, err := ask(50, 0); err != nil || len(ahead) > 0 {
		t.Errorf("for an observer that is only far behind, it found %v: %v", ahead, err)
	}
}
