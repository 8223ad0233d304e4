package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
)

const (
	// Chunks leave by the clock, and not as answers come, so that distance and load do not slow an upgrade.
	// In a burst they would hold up commands on the leader's link.
	chunkGap, chunksInFlight = 3 * time.Millisecond, 16
	// Each look at the progress also takes a round of consensus.
	votePoll = 2 * time.Millisecond
)

// stage uploads the module's chunks.
func (u *upgrade) stage(ctx context.Context) error {
	var mu sync.Mutex
	u.Staged = 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(chunksInFlight)
	offset, due := 0, time.Now()
	for data := range slices.Chunk(u.module, protocol.ChunkSize) {
		chunk := &api.Chunk{Module: u.Module, Size: uint32(u.Size), Offset: uint32(offset), Data: data}
		offset += len(data)
		group.Go(func() error {
			err := u.client.voters().invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
				_, err := rpc.Stage(ctx, chunk)
				return err
			})
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				u.Staged += len(data)
				u.enter(Staging)
			}
			return err
		})
		due = due.Add(chunkGap)
		sleep(ctx, max(time.Until(due), chunkGap/2))
	}
	return group.Wait()
}

// awaitVotes stages the module if need be, and returns once the votes decide its fate.
func (u *upgrade) awaitVotes(ctx context.Context) (*api.ProgressReply, error) {
	var majorityAt time.Time
	inherited := true // the votes are from an earlier attempt
	for began := time.Now(); ; sleep(ctx, votePoll) {
		state, err := u.look(ctx)
		if err != nil {
			return nil, err
		}
		u.options.Replaces = cmp.Or(u.options.Replaces, state.Active.GetNumber())
		if !state.Staged.GetComplete() {
			if err := u.stage(ctx); err != nil {
				return nil, err
			}
			began, inherited = time.Now(), false
			continue
		}
		ready, against := tally(state.Staged.Votes)
		if u.Phase == Staging || ready != u.Ready {
			u.Staged, u.Voters, u.Ready = u.Size, len(state.Staged.Votes), ready
			u.enter(Compiling)
		}
		majority := u.Voters/2 + 1
		if ready >= majority && majorityAt.IsZero() {
			majorityAt = time.Now()
		}
		switch {
		case u.Voters-against < majority && inherited && time.Since(began) < u.options.Grace && mendable(state.Staged.Votes):
			// Those hosts may have been mended since, and then withdraw those votes as soon as they serve.
		case u.Voters-against < majority:
			return state, nil
		case ready >= majority && (!slices.ContainsFunc(state.Staged.Votes, awaited) || time.Since(majorityAt) >= u.options.Grace):
			return state, nil
		case ready < majority && time.Since(began) > u.client.config.Timeout:
			return nil, notReady(state.Staged.Votes)
		}
	}
}

func awaited(vote *api.Vote) bool {
	return !vote.Ready && vote.Refusal == "" && !vote.Incapable && !vote.Away
}

// mendable reports whether a majority could be ready, if the hosts that cannot run the module were mended.
func mendable(votes []*api.Vote) bool {
	refusals := 0
	for _, vote := range votes {
		if vote.Refusal != "" && !vote.Incapable {
			refusals++
		}
	}
	return len(votes)-refusals > len(votes)/2
}

func tally(votes []*api.Vote) (ready, against int) {
	for _, vote := range votes {
		if vote.Ready {
			ready++
		} else if vote.Refusal != "" || vote.Incapable {
			against++
		}
	}
	return ready, against
}

// votedDown returns nil while a majority may yet be ready. Otherwise no activation
// is sent: votes can change, so one that was cut off would leave the outcome open.
func votedDown(votes []*api.Vote) *Error {
	var refusals, inabilities []string
	for _, vote := range votes {
		if vote.Incapable {
			inabilities = append(inabilities, vote.Refusal)
		} else if vote.Refusal != "" {
			refusals = append(refusals, vote.Refusal)
		}
	}
	reasons, verb := refusals, "refuse"
	spare := len(votes) - (len(votes)/2 + 1)
	if len(reasons) <= spare {
		reasons, verb = append(inabilities, refusals...), "cannot run"
	}
	if len(reasons) <= spare {
		return nil
	}
	return &Error{Code: protocol.ModuleRefused, Message: fmt.Sprintf("%d of %d voters %s the module: %s", len(reasons), len(votes), verb, reasons[0])}
}

func notReady(votes []*api.Vote) *Error {
	message := "no majority has compiled the module, and nothing has changed"
	for _, vote := range votes {
		if !vote.Ready {
			message += fmt.Sprintf("; %s: %s", vote.Replica, cmp.Or(vote.Refusal, "no vote"))
		}
	}
	return &Error{Code: protocol.NotReady, Message: message, Retryable: true}
}
