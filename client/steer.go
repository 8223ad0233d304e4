package client

import (
	"context"
	"errors"
	"slices"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
)

type (
	// Terms are those of a probation: of a version's first Window calls, at most Allowed may fail.
	Terms = protocol.Terms
	// Probation is a version's trial by its first calls.
	Probation = protocol.Probation
	// Schedule is an upgrade that waits for its time.
	Schedule = status.Schedule
)

// NoProbation, in [UpgradeOptions], keeps a version active however many of its calls fail.
var NoProbation = &Terms{}

// Outlook is where the rules stand, and where they may go.
type Outlook struct {
	Active Version `json:"active"`
	// Fallback is the version whose rules a rollback would bring back. If it is nil, Obstacle says why.
	Fallback  *Version   `json:"fallback"`
	Obstacle  string     `json:"obstacle,omitempty"`
	Schedule  *Schedule  `json:"schedule"`
	Migration *Migration `json:"migration"`
}

// Migration is a change of layout that has records left to convert.
type Migration struct {
	status.Migration
	StuckKeys []string `json:"stuck_keys"` // the first 1,000 that the sweep met
}

// Outlook is linearizable.
func (c *Client) Outlook(ctx context.Context) (Outlook, error) {
	state, err := c.standing(ctx)
	if err != nil {
		return Outlook{}, err
	}
	o := Outlook{Active: state.Active.Plain(), Obstacle: state.Obstacle}
	if state.Fallback != nil {
		o.Fallback = new(state.Fallback.Plain())
	}
	if s := state.Schedule; s != nil {
		o.Schedule = &Schedule{
			At: api.Time(s.At), Module: s.Module, Name: s.Name, Label: s.Label, Layout: s.Layout, Replaces: s.Replaces, By: s.By, Lapsed: s.Lapsed,
		}
	}
	if m := state.Migration; m != nil {
		o.Migration = &Migration{StuckKeys: []string{}, Migration: status.Migration{
			Version: m.Version, From: m.FromLayout, To: m.ToLayout, Total: m.Total, Converted: m.Total - m.Left, Stuck: m.Stuck, Paused: m.Paused,
			RepairNeeded: m.RepairNeeded, Doing: m.Doing,
		}}
		for _, key := range m.StuckKeys {
			o.Migration.StuckKeys = append(o.Migration.StuckKeys, string(key))
		}
	}
	return o, nil
}

func (c *Client) standing(ctx context.Context) (state *api.ProgressReply, err error) {
	err = c.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) (err error) {
		state, err = rpc.Progress(ctx, &api.ProgressRequest{})
		return err
	})
	return state, err
}

// Rollback brings back the previous rules as a new version, provided that the given one is
// still active. It returns the last index of that one. What it did to records stays done.
// It fails with schedule_voided if a scheduled upgrade would then never come, and with unsafe_fallback if timers would stop that must not.
func (c *Client) Rollback(ctx context.Context, replaces uint32) (index uint64, err error) {
	if err := c.checkRollback(ctx, replaces); err != nil {
		return 0, err
	}
	return c.rollBack(ctx, replaces, false)
}

// ForceRollback is Rollback, even if that voids a scheduled upgrade or stops such timers.
func (c *Client) ForceRollback(ctx context.Context, replaces uint32) (index uint64, err error) {
	return c.rollBack(ctx, replaces, true)
}

func (c *Client) rollBack(ctx context.Context, replaces uint32, voidSchedule bool) (index uint64, err error) {
	request := &api.RollbackRequest{Replaces: replaces, VoidSchedule: voidSchedule}
	err = c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		activated, err := rpc.Rollback(ctx, request)
		index = activated.GetIndex()
		return err
	})
	// A version is never active twice. So unless this one was still to come, every copy meets the same refusal.
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Unknown && slices.Contains(finalRefusals, refusal.Code) {
		_, active, err := c.DescribeAt(ctx, refusal.Index)
		refusal.Unknown = err != nil || active < replaces
	}
	return index, err
}

// CancelSchedule drops the scheduled upgrade.
func (c *Client) CancelSchedule(ctx context.Context) error {
	return c.steer(ctx, api.Action_ACTION_CANCEL)
}

// PauseSweep stops the sweep of the running migration or job. Commands still take the records that they touch through it.
func (c *Client) PauseSweep(ctx context.Context) error { return c.steer(ctx, api.Action_ACTION_PAUSE) }

// ResumeSweep lets the sweep go on. If the active version has failed its probation, it overrules that.
func (c *Client) ResumeSweep(ctx context.Context) error {
	return c.steer(ctx, api.Action_ACTION_RESUME)
}

// Revoke ends the credentials with the given name, for good. No command in that name runs after the
// index that it returns, and each replica closes the name's connections when it gets that far.
// If the name is an operator's, it first signs again the promotions and removals of voters that the name has signed.
func (c *Client) Revoke(ctx context.Context, name string) (index uint64, err error) {
	if err := c.Connect(ctx); err != nil {
		return 0, err
	}
	c.renewOrders(ctx, name)
	request := &api.RevokeRequest{Name: name}
	err = c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.Revoke(ctx, request)
		index = reply.GetIndex()
		return err
	})
	return index, err
}

// SetRelays replaces the list of the calls that observers may pass on, after the index that it returns.
// Each entry is CALLER or CALLER:METHOD, and either part may be "*". A Status has the present list.
func (c *Client) SetRelays(ctx context.Context, calls []string) (index uint64, err error) {
	request := &api.SetRelaysRequest{Calls: calls}
	err = c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.SetRelays(ctx, request)
		index = reply.GetIndex()
		return err
	})
	return index, err
}

// SetPatience changes how long a voter may be silent before the leader excuses it, after the index that it returns. A Status has the present setting.
func (c *Client) SetPatience(ctx context.Context, patience voters.Patience) (index uint64, err error) {
	request := &api.SetPatienceRequest{Patience: patience.String()}
	err = c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.SetPatience(ctx, request)
		index = reply.GetIndex()
		return err
	})
	return index, err
}

// RaiseLevel raises the cluster's format level for good, if every voter supports it. It applies after the index that it returns.
func (c *Client) RaiseLevel(ctx context.Context, level int) (index uint64, err error) {
	request := &api.RaiseLevelRequest{Level: uint32(level)}
	err = c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		reply, err := rpc.RaiseLevel(ctx, request)
		index = reply.GetIndex()
		return err
	})
	return index, err
}

func (c *Client) steer(ctx context.Context, action api.Action) error {
	request := &api.SteerRequest{Action: action}
	return c.decide(ctx, &request.Id, &request.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		_, err := rpc.Steer(ctx, request)
		return err
	})
}

// decide gives a request an id and a deadline, so that it takes effect once however often it is sent.
func (c *Client) decide(ctx context.Context, id *[]byte, deadline *int64, send request) error {
	if err := c.Connect(ctx); err != nil { // which learns the cluster's time
		return err
	}
	copies := 0
	attempt := func() error {
		fresh := NewID()
		*id, *deadline = fresh[:], c.Now().Add(c.config.Timeout).UnixNano()
		return c.voters().invoke(ctx, true, func(ctx context.Context, rpc api.RulebookClient) error {
			copies++
			return send(ctx, rpc)
		})
	}
	err := attempt()
	if refusal, ok := errors.AsType[*Error](err); ok && (refusal.Code == protocol.DeadlinePassed || refusal.Code == protocol.DeadlineTooFar) {
		// Our idea of the time was wrong, and only a ping tells it. If this was the only copy, none has run.
		if c.voters().invoke(ctx, false, c.justPing) == nil && copies == 1 {
			return attempt()
		}
	}
	return err
}

// nanoseconds returns 0 for the zero time.
func nanoseconds(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixNano()
}
