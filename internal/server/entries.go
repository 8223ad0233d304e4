package server

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"unicode"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/lifecycle"
)

// This file is the operators' side of tables, timers and jobs.

// A listing is one of the lists that HTTP and gRPC both give as JSON.
type listing func(context.Context) (any, *api.Refusal)

func (l listing) overHTTP(r *http.Request) (any, *api.Refusal) { return l(r.Context()) }

func overGRPC(ctx context.Context, l listing) (*api.ListReply, error) {
	list, refusal := l(ctx)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	body, err := json.Marshal(list)
	return &api.ListReply{Json: string(body)}, err
}

// entries returns counts that include every command that has been answered.
func (s *Server) entries(ctx context.Context) (status.Entries, *api.Refusal) {
	if _, _, refusal := s.look(ctx); refusal != nil {
		return status.Entries{}, refusal
	}
	e := s.backend.Status().Entries
	if e.Tables == nil {
		return e, replacingState()
	}
	e.Timers = cmp.Or(e.Timers, &status.Timers{Timers: []status.Timer{}})
	return e, nil
}

func (s *Server) tables(ctx context.Context) (any, *api.Refusal) {
	e, refusal := s.entries(ctx)
	return status.TableList{Tables: e.Tables}, refusal
}

func (s *Server) timers(ctx context.Context) (any, *api.Refusal) {
	e, refusal := s.entries(ctx)
	return e.Timers, refusal
}

func (s *Server) stuckTimers(ctx context.Context) (any, *api.Refusal) {
	e, refusal := s.entries(ctx)
	if refusal != nil {
		return nil, refusal
	}
	ctx, cancel := context.WithTimeout(ctx, answerWithin)
	defer cancel()
	stuck, err := s.backend.StuckTimers(ctx)
	if err != nil {
		return nil, &api.Refusal{Code: api.CodeTimeout, Message: "the timers could not be listed: " + err.Error(), Retryable: true}
	}
	slices.SortStableFunc(stuck, func(a, b status.StuckTimer) int { return cmp.Compare(a.Key, b.Key) })
	list := status.StuckList{Stuck: stuck}
	for _, t := range e.Timers.Timers {
		list.Total += t.Failed + t.Waiting
	}
	list.Total = max(list.Total, uint64(len(stuck))) // more may have failed meanwhile
	return list, nil
}

func (s *service) Tables(ctx context.Context, _ *api.ListRequest) (*api.ListReply, error) {
	return overGRPC(ctx, s.tables)
}

func (s *service) Timers(ctx context.Context, _ *api.ListRequest) (*api.ListReply, error) {
	return overGRPC(ctx, s.timers)
}

func (s *service) StuckTimers(ctx context.Context, _ *api.ListRequest) (*api.ListReply, error) {
	return overGRPC(ctx, s.stuckTimers)
}

func (s *service) StartJob(ctx context.Context, r *api.JobRequest) (*api.SteerReply, error) {
	if refusal := cmp.Or(s.mayChange(), checkJobID(r.JobId)); refusal != nil {
		return nil, grpcError(refusal)
	}
	_, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	job, refusal := jobCommand(catalog, r)
	if refusal != nil {
		return nil, grpcError(refusal)
	}
	return s.steer(ctx, *job, r.Id, r.Deadline)
}

// checkJobID refuses an id that looks like another, and so would run a job a second time.
func checkJobID(id string) *api.Refusal {
	if id == "" || len(id) > lifecycle.MaxJobID || api.Padded(id) || strings.ContainsFunc(id, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return refuse(api.CodeBadRequest, "a job's id has 1 to %d bytes, all printable, and no space at either end. No job was started", lifecycle.MaxJobID)
	}
	return nil
}

// jobCommand encodes the arguments for the active version, or for that of the run which the request repeats.
func jobCommand(catalog *lifecycle.Catalog, r *api.JobRequest) (*command.Job, *api.Refusal) {
	if r.Retry {
		return &command.Job{JobID: r.JobId}, nil
	}
	v := catalog.Active()
	if at := slices.IndexFunc(catalog.Jobs, func(j lifecycle.JobRun) bool { return j.ID == r.JobId && j.Name == r.Name }); at >= 0 {
		v = &catalog.Versions[catalog.Jobs[at].Version-1]
	}
	position, found := v.Description.Job(r.Name)
	if !found {
		return nil, refuse(protocol.UnknownJob, "version %d has no job %.64q: `rulebook describe` lists its jobs", v.Number, r.Name)
	}
	args, err := v.Description.Jobs[position].Args.FromJSON(nil, []byte(cmp.Or(r.Json, "{}")))
	if err != nil {
		return nil, refuse(protocol.BadArguments, "job %s, in version %d: %v. No job was started", r.Name, v.Number, err)
	}
	return &command.Job{Name: r.Name, JobID: r.JobId, Args: args, Replaces: v.Number}, nil
}

func (s *service) DropTable(ctx context.Context, r *api.DropRequest) (*api.SteerReply, error) {
	return s.steer(ctx, command.DropTable{Name: r.Table}, r.Id, r.Deadline)
}
