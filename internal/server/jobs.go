package server

import (
	"context"
	"net/http"
	"strconv"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/machine/lifecycle"
)

// jobPageBytes is about the size at which a page of jobs ends. They are kept for ever, so no message could hold them all.
const jobPageBytes, bytesBesideArgs = 1 << 20, 500

func (s *Server) jobs(ctx context.Context, r *api.ListRequest) (any, *api.Refusal) {
	_, catalog, refusal := s.look(ctx)
	if refusal != nil {
		return nil, refusal
	}
	return listJobs(catalog, r), nil
}

func listJobs(catalog *lifecycle.Catalog, r *api.ListRequest) status.JobList {
	list := status.JobList{Jobs: []status.Job{}}
	if r.JobId != "" {
		if run := catalog.LatestRun(r.JobId); run != nil {
			list.Jobs = append(list.Jobs, catalog.DescribeJob(run))
		}
		return list
	}
	for i, size := r.GetFrom(), 0; int(i) < len(catalog.Jobs); i++ {
		if r.From != nil && size >= jobPageBytes {
			list.Next = i
			break
		}
		job := catalog.DescribeJob(&catalog.Jobs[i])
		list.Jobs, size = append(list.Jobs, job), size+len(job.Args)+bytesBesideArgs
	}
	return list
}

func (s *Server) getJobs(r *http.Request) (any, *api.Refusal) {
	query := r.URL.Query()
	request := &api.ListRequest{JobId: query.Get("id")}
	if query.Has("from") {
		from, err := strconv.ParseUint(query.Get("from"), 10, 32)
		if err != nil {
			return nil, refuse(api.CodeBadRequest, "from must be 0, or the next of the page before")
		}
		request.From = new(uint32(from))
	}
	return s.jobs(r.Context(), request)
}

func (s *service) Jobs(ctx context.Context, r *api.ListRequest) (*api.ListReply, error) {
	return overGRPC(ctx, func(ctx context.Context) (any, *api.Refusal) { return s.jobs(ctx, r) })
}
