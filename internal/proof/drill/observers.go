package drill

import (
	"cmp"
	"context"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
	"example.com/rulebook/internal/proof/rig/clock"
)

// replicas returns the voters, and then the observers.
func (d *drill) replicas() []client.Replica { return slices.Concat(d.direct.Replicas, d.observers) }

// allowRelays lets any observers pass on the load's calls.
func (d *drill) allowRelays(ctx context.Context) error {
	if len(d.observers) == 0 {
		return nil
	}
	operator, err := client.New(d.direct)
	if err != nil {
		return err
	}
	defer operator.Close()
	_, err = operator.SetRelays(ctx, []string{"*"})
	return err
}

// followObservers notes how they keep up, until ctx ends.
func (d *drill) followObservers(ctx context.Context) {
	if len(d.observers) == 0 {
		return
	}
	voters, result := len(d.direct.Replicas), d.describeTree()
	for clock.Wait(ctx, watch.ObserverPoll) == nil {
		for i, s := range d.watch.View()[voters:] {
			each := &result.Each[i]
			if d.excused(voters + i) {
				continue
			}
			if !s.Serving(time.Time{}) {
				each.Unserving += report.Seconds(watch.ObserverPoll)
			}
			if s.Version != 0 { // or else it is away, or has just started
				each.WorstLag = max(each.WorstLag, report.Seconds(d.watch.Lag(s)))
			}
		}
	}
	slices.SortStableFunc(result.Each, func(a, b report.Observer) int { return cmp.Compare(b.WorstLag, a.WorstLag) })
	d.result.Observers = result
}

func (d *drill) describeTree() *report.Observers {
	result, sites := &report.Observers{Count: len(d.observers)}, map[string]string{}
	for _, r := range d.replicas() {
		sites[r.Name] = r.Site
	}
	for i, s := range d.watch.View()[len(d.direct.Replicas):] {
		result.Each = append(result.Each, report.Observer{Name: d.observers[i].Name})
		if result.Depth = max(result.Depth, len(s.FedBy)); len(s.FedBy) > 0 && sites[s.FedBy[len(s.FedBy)-1]] != s.Site {
			result.Crossings++
		}
	}
	return result
}

// countAgreed counts the observers that list the voters' versions, and show the last digest.
func (d *drill) countAgreed(view watch.View) {
	voters := len(d.direct.Replicas)
	last := slices.MaxFunc(view[:voters], func(a, b watch.Sighting) int { return cmp.Compare(a.Digest.Index, b.Digest.Index) })
	for i := voters; i < len(view); i++ {
		if d.sameVersions[i] && view[i].Digest == last.Digest {
			d.result.Observers.Agreed++
		}
	}
}
