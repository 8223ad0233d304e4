package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
)

const recountEvery = 10 * time.Millisecond

// awaitMajority refuses a change of voters unless enough members count after it. It takes the status just after a ping,
// and waits until they have saved that. Any that cannot soon ceases to count.
func (s *service) awaitMajority(ctx context.Context, after voters.List, changed string, pinged status.Status) *api.Refusal {
	for margin := pinged.Margin; margin != nil && ctx.Err() == nil; margin = s.backend.Status().Margin {
		if err := checkMajority(after, changed, margin.Counted); err != nil {
			if len(margin.Hung) > 0 {
				err = fmt.Errorf("%w. The disk hangs at %s", err, strings.Join(margin.Hung, ", "))
			}
			return refuse(protocol.NotReady, "nothing was changed, because %v", err)
		}
		saved := maps.Clone(margin.Counted)
		maps.DeleteFunc(saved, func(_ string, member status.Counted) bool { return member.Saved < pinged.Margin.Batch })
		if checkMajority(after, changed, saved) == nil {
			return nil
		}
		time.Sleep(recountEvery)
	}
	return &api.Refusal{Code: protocol.Joining, Message: fmt.Sprintf("replica %s cannot tell which voters serve; try another replica", pinged.Name), Retryable: true}
}

// checkMajority wants one of the voters on a list to reach a majority of them, among the members that count.
func checkMajority(after voters.List, changed string, counted map[string]status.Counted) error {
	var serving, away []string
	for _, m := range after.Voting() {
		if _, counts := counted[m.Name]; counts {
			serving = append(serving, m.Name)
		} else if m.Name == changed && m.Stage == voters.Promoting {
			return fmt.Errorf("%s has not caught up. Start it, and try again once it serves", m.Name)
		} else {
			away = append(away, m.Name)
		}
	}
	all := len(serving) + len(away)
	if len(serving) <= all/2 {
		return fmt.Errorf("only %d of the %d voters after it would be serving, which is no majority. First start or remove %s", len(serving), all, strings.Join(away, ", "))
	}
	for _, leader := range serving {
		missed := func(name string) bool { return slices.Contains(counted[leader].Misses, name) }
		if len(slices.DeleteFunc(slices.Clone(serving), missed)) > all/2 {
			return nil
		}
	}
	return errors.New("none of the voters after it would reach a majority. First mend the network between them: see `rulebook status`")
}
