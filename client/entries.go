package client

import (
	"context"
	"encoding/json"

	"google.golang.org/grpc"

	"example.com/rulebook/api"
	"example.com/rulebook/api/status"
)

type (
	// Table counts the rows of a table or a list.
	Table = status.Table
	// Timers counts the timers of each name, and says how late they are.
	Timers = status.Timers
	// StuckTimers lists timers that are overdue, and wait for a later version.
	StuckTimers = status.StuckList
	// Job is one run of a job.
	Job = status.Job
)

// Tables counts the rows of each table. It includes every write that was answered before it was called.
func (c *Client) Tables(ctx context.Context) ([]Table, error) {
	all, err := list[status.TableList](ctx, c, api.RulebookClient.Tables)
	return all.Tables, err
}

// Timers is like Tables, for the timers.
func (c *Client) Timers(ctx context.Context) (Timers, error) {
	return list[Timers](ctx, c, api.RulebookClient.Timers)
}

// StuckTimers lists up to 1,000 timers that have failed, or that their version lacks. It needs an operator's credentials.
func (c *Client) StuckTimers(ctx context.Context) (StuckTimers, error) {
	return list[StuckTimers](ctx, c, api.RulebookClient.StuckTimers)
}

// Jobs lists every job that was ever started, the oldest first. It is linearizable.
func (c *Client) Jobs(ctx context.Context) ([]Job, error) {
	all := []Job{}
	for from := uint32(0); ; {
		page, err := listSome[status.JobList](ctx, c, api.RulebookClient.Jobs, &api.ListRequest{From: new(from)})
		if err != nil {
			return nil, err
		}
		if all, from = append(all, page.Jobs...), page.Next; from == 0 {
			return all, nil
		}
	}
}

// Job returns the latest run with an id, which is a retry if there has been one. It is linearizable.
func (c *Client) Job(ctx context.Context, id string) (job Job, found bool, err error) {
	some, err := listSome[status.JobList](ctx, c, api.RulebookClient.Jobs, &api.ListRequest{JobId: id})
	if len(some.Jobs) == 0 {
		return job, false, err
	}
	return some.Jobs[len(some.Jobs)-1], true, err
}

type lister func(api.RulebookClient, context.Context, *api.ListRequest, ...grpc.CallOption) (*api.ListReply, error)

func list[T any](ctx context.Context, c *Client, ask lister) (T, error) {
	return listSome[T](ctx, c, ask, &api.ListRequest{})
}

func listSome[T any](ctx context.Context, c *Client, ask lister, request *api.ListRequest) (result T, err error) {
	var reply *api.ListReply
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) (err error) {
		reply, err = ask(rpc, ctx, request)
		return err
	})
	if err == nil {
		err = json.Unmarshal([]byte(reply.Json), &result)
	}
	return result, err
}

// PauseTimers stops timers from running in the background. A call still runs those of the keys that it touches.
func (c *Client) PauseTimers(ctx context.Context) error {
	return c.steer(ctx, api.Action_ACTION_PAUSE_TIMERS)
}

// ResumeTimers lets the background go on.
func (c *Client) ResumeTimers(ctx context.Context) error {
	return c.steer(ctx, api.Action_ACTION_RESUME_TIMERS)
}

// StartJob starts one of the active version's jobs. Every call after it sees the job's result, and [Client.Jobs] tells how far the background has got.
//
// The cluster keeps the id for ever. So it is safe to repeat: the same job with the same arguments starts nothing more, and any other is refused.
func (c *Client) StartJob(ctx context.Context, name, id string, args json.RawMessage) error {
	return c.startJob(ctx, &api.JobRequest{Name: name, JobId: id, Json: string(args)})
}

// RetryJob runs an ended job again, under the active version, on only the keys for which it failed. It is safe to repeat.
func (c *Client) RetryJob(ctx context.Context, id string) error {
	return c.startJob(ctx, &api.JobRequest{JobId: id, Retry: true})
}

func (c *Client) startJob(ctx context.Context, request *api.JobRequest) error {
	return c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		_, err := rpc.StartJob(ctx, request)
		return err
	})
}

// DropTable starts to delete a table that an upgrade has kept, such as record@1. [Client.Tables] lists it until its last row has gone.
func (c *Client) DropTable(ctx context.Context, name string) error {
	request := &api.DropRequest{Table: name}
	return c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		_, err := rpc.DropTable(ctx, request)
		return err
	})
}
