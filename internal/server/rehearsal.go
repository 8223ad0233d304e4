package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"time"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/rehearsal"
)

const reportEvery = 250 * time.Millisecond

// Rehearser is a replica that can try other rules on its state.
type Rehearser interface {
	// Rehearse calls attend with a participant, once the replica waits for the cue.
	Rehearse(ctx context.Context, cue command.ID, attend func(*rehearsal.Participant) error) error
}

type rehearsalStream = grpc.BidiStreamingServer[api.Direction, api.RehearsalReport]

func (s *service) Rehearse(stream rehearsalStream) error {
	operator := connOf(stream.Context()).member
	if s.rehearser == nil {
		return grpcError(refuse(api.CodeNotFound, "this server does not rehearse"))
	}
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	defer context.AfterFunc(s.stopping, cancel)()
	first, err := receive(ctx, stream)
	if err != nil {
		return err
	}
	cue, refusal := parseCue(first.Cue)
	if refusal != nil {
		return grpcError(refusal)
	}
	began := time.Now()
	err = s.rehearser.Rehearse(ctx, cue, func(participant *rehearsal.Participant) error { return s.attend(participant, stream) })
	if refused, ok := errors.AsType[*rehearsal.Refused](err); ok {
		return grpcError(refusalOf(&refused.Receipt, nil))
	}
	if err != nil {
		s.log.Warn("abandoned a rehearsal", "by", operator.Name, "why", err)
		return recoveryError(err)
	}
	s.log.Info("rehearsed an upgrade", "by", operator.Name, "took", time.Since(began))
	return nil
}

func parseCue(cue []byte) (command.ID, *api.Refusal) {
	if len(cue) != len(command.ID{}) || command.ID(cue) == (command.ID{}) {
		return command.ID{}, refuse(api.CodeBadRequest, "a cue is 16 random bytes")
	}
	return command.ID(cue), nil
}

func (s *service) attend(participant *rehearsal.Participant, stream rehearsalStream) error {
	if err := stream.Send(&api.RehearsalReport{}); err != nil {
		return err
	}
	index, since, err := participant.Await()
	if err != nil {
		return err
	}
	if err := stream.Send(&api.RehearsalReport{Index: index, Since: since}); err != nil {
		return err
	}
	d, err := receive(participant.Context(), stream)
	if err != nil {
		return err
	}
	request := rehearsal.Request{
		Replaces: d.Replaces, Repair: d.Repair, KeepOld: d.KeepOld, Scheduled: d.Scheduled, Since: d.Since, Interpret: d.Interpret, Job: d.Job, JobArgs: d.JobArgumentsJson,
		Smallest: s.advice.Room().Smallest,
	}
	if d.Probation != nil {
		request.Probation, request.Rises = termsOf(d.Probation)
	}
	var body command.Body = command.Activate{Replaces: d.Replaces, Repair: d.Repair}
	if d.Job != "" {
		body = command.Job{}
	}
	if refusal := s.harmOf(body, s.backend.Catalog()); refusal != nil {
		return &rehearsal.Refused{Receipt: machine.Receipt{Index: index, Outcome: machine.Refused, Reason: refusal.Code, Detail: refusal.Message}}
	}
	var account any
	if d.Job != "" {
		account, err = run(participant, stream, request, participant.DryRun)
	} else {
		account, err = s.rehearseModule(participant, stream, request, d.Module)
	}
	if err != nil {
		return err
	}
	text, err := json.Marshal(account)
	if err != nil {
		return err
	}
	return stream.Send(&api.RehearsalReport{Plan: &api.Plan{Json: string(text)}})
}

func (s *service) rehearseModule(participant *rehearsal.Participant, stream rehearsalStream, request rehearsal.Request, module string) (*plan.Plan, error) {
	var refusal *api.Refusal
	if request.Module, refusal = parseModule(module); refusal != nil {
		return nil, refusal
	}
	defer s.attendance.Rehearse(request.Module)()
	account, err := run(participant, stream, request, participant.Run)
	if err != nil {
		return nil, err
	}
	account.MustFit(s.backend.Status().Disk)
	return account, nil
}

// receive gives up when ctx ends, which a stream's own Recv does not.
func receive(ctx context.Context, stream rehearsalStream) (*api.Direction, error) {
	var d *api.Direction
	done := make(chan error, 1)
	go func() {
		var err error
		d, err = stream.Recv()
		done <- err
	}()
	select {
	case err := <-done:
		return d, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// run reports progress meanwhile, which also tells the caller that the replica is alive.
func run[Account any](participant *rehearsal.Participant, stream rehearsalStream, request rehearsal.Request, perform func(rehearsal.Request) (*Account, error)) (*Account, error) {
	var account *Account
	done := make(chan error, 1)
	go func() {
		var err error
		account, err = perform(request)
		done <- err
	}()
	for tick := time.Tick(reportEvery); ; {
		select {
		case err := <-done:
			return account, err
		case <-tick:
			tried, sample := participant.Progress()
			if err := stream.Send(&api.RehearsalReport{Tried: tried, Sample: sample}); err != nil {
				participant.Abandon(err)
			}
		}
	}
}

func (s *service) Cue(ctx context.Context, request *api.CueRequest) (*api.CueReply, error) {
	cue, refusal := parseCue(request.Cue)
	if refusal == nil {
		// Its deadline has passed, so it keeps no receipt and no quota can refuse it. Being in the log is all that it is for.
		if _, refusal = s.order(ctx, (&command.Command{ID: cue, Body: command.Ping{}}).Append(nil)); refusal.GetCode() == protocol.DeadlinePassed {
			refusal = nil
		}
	}
	return &api.CueReply{}, grpcError(refusal)
}

func (s *service) PostPlan(_ context.Context, posted *api.Plan) (*api.PostPlanReply, error) {
	p := new(plan.Plan)
	if err := json.Unmarshal([]byte(posted.Json), p); err != nil {
		return nil, grpcError(refuse(api.CodeBadRequest, "that is not a plan: %v", err))
	}
	s.plans.Keep(p)
	return &api.PostPlanReply{}, nil
}

func (s *Server) getRehearsal(r *http.Request) (any, *api.Refusal) {
	if refusal := s.mayHaveRecords(connOfRequest(r)); refusal != nil {
		return nil, refusal
	}
	own := s.backend.Status()
	if !s.surveyor.Refresh(r.Context(), &own, &s.plans) {
		return nil, &api.Refusal{Code: api.CodeNoMajority, Message: "too few voters answer, so this replica cannot tell which rehearsal was the latest", Retryable: true}
	}
	held := s.plans.Held(own.Time)
	if refusal := s.mayHaveRecords(connOfRequest(r)); refusal != nil {
		return nil, refusal
	}
	return held, nil
}

// getHeldPlan gives another replica this one's plan, if that is later than a time in nanoseconds.
func (s *Server) getHeldPlan(r *http.Request) (any, *api.Refusal) {
	after, _ := strconv.ParseInt(r.URL.Query().Get("after"), 10, 64) // Without it, any plan is later.
	if held := s.plans.Held(s.backend.Status().Time); held != nil && held.Time.UnixNano() > after {
		return held, nil
	}
	return nil, nil
}
