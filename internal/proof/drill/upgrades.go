package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
	"example.com/rulebook/internal/proof/drill/workload"
)

// runUpgrades submits each upgrade at its time. Each names the version that it
// replaces, so they activate in order however they overlap.
func (d *drill) runUpgrades(ctx context.Context) {
	operator, err := client.New(d.operator)
	if err != nil {
		d.violations.Addf("upgrade", "%v", err)
		return
	}
	defer operator.Close()
	operator.Connect(ctx) // only to keep the handshake out of the first upgrade's time

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	upgrades := d.File.Upgrades()
	results := make([]report.Upgrade, len(upgrades))
	var all sync.WaitGroup
	for i, u := range upgrades {
		results[i] = report.Upgrade{Name: u.Upgrade, Rewrites: u.Rewrites, Submitted: report.Never, Active: report.Never, Migrated: report.Never}
		all.Go(func() {
			activate := d.submit
			if u.Scheduled {
				activate = d.schedule
			}
			err := activate(ctx, operator, u, &results[i])
			if err == nil && u.Rewrites {
				all.Go(func() { d.ensureSnapshot(ctx, operator, u.Layout, results[i].Submitted) })
			}
			if err == nil {
				err = d.awaitRewrite(ctx, u, &results[i])
			}
			if err != nil && context.Cause(ctx) != errDestroyed {
				d.violations.Addf("upgrade", "%s did not finish: %v", u.Label, err)
				fail(errors.New("an earlier upgrade failed"))
			}
		})
	}
	all.Wait()
	d.result.Upgrades = results
}

func countRewrites(upgrades []workload.Upgrade) (count int) {
	for _, u := range upgrades {
		if u.Rewrites {
			count++
		}
	}
	return count
}

// submit upgrades at the event's cue, and returns once the version is active.
func (d *drill) submit(ctx context.Context, operator *client.Client, u workload.Upgrade, result *report.Upgrade) error {
	if err := d.awaitCue(ctx, u.Event, countRewrites(d.File.Upgrades()[:u.Replaces-1])); err != nil {
		return err
	}
	result.Submitted = d.now()
	d.eventf("upgrade %s: submitted", u.Label)
	// The client would follow the migration at one replica, and the drill follows it at all of them.
	untilActive, stop := context.WithCancel(ctx)
	defer stop()
	_, err := operator.Upgrade(untilActive, d.modules[u.Label], client.UpgradeOptions{Replaces: u.Replaces, KeepOld: u.KeepOld}, func(p client.Progress) {
		if p.Phase == client.Active {
			result.Active, result.Index = d.now(), p.Index
			stop()
		}
	})
	if result.Active == report.Never {
		return errors.Join(err, context.Cause(ctx))
	}
	return nil
}

// fixStart chooses when the load starts, and submits the first upgrade if that is a scheduled one.
func (d *drill) fixStart(ctx context.Context) error {
	wait := countdown + time.Duration(d.File.Clients)*time.Millisecond
	upgrades := d.File.Upgrades()
	if len(upgrades) == 0 || !upgrades[0].Scheduled {
		d.startIn(wait)
		return nil
	}
	operator, err := client.New(d.operator)
	if err != nil {
		return err
	}
	defer operator.Close()
	// This has the module compiled before any time counts.
	if err := d.scheduleAt(ctx, operator, upgrades[0], time.Now().Add(24*time.Hour)); err != nil {
		return err
	}
	if err := operator.CancelSchedule(ctx); err != nil {
		return err
	}
	for { // A schedule that comes too late changes nothing.
		began := time.Now()
		d.startIn(wait)
		err := d.scheduleAt(ctx, operator, upgrades[0], d.timeOf(upgrades[0].Event))
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Code != protocol.TimePassed {
			return err
		}
		wait = 2 * max(wait, time.Since(began))
	}
}

func (d *drill) scheduleAt(ctx context.Context, operator *client.Client, u workload.Upgrade, at time.Time) error {
	_, err := operator.Upgrade(ctx, d.modules[u.Label], client.UpgradeOptions{Replaces: u.Replaces, KeepOld: u.KeepOld, At: at}, nil)
	return err
}

// schedule leaves it to the cluster to upgrade at the event's time, and returns once it has.
func (d *drill) schedule(ctx context.Context, operator *client.Client, u workload.Upgrade, result *report.Upgrade) error {
	if u.Replaces > 1 { // fixStart has submitted the first.
		if err := d.scheduleAt(ctx, operator, u, d.timeOf(u.Event)); err != nil {
			return err
		}
	}
	result.Submitted = report.Seconds(u.At.Duration())
	if _, err := d.watch.Await(ctx, func(v watch.View) bool { return v.Version() > u.Replaces }); err != nil {
		return err
	}
	return retry(ctx, func() (bool, error) {
		versions, err := operator.Versions(ctx)
		if len(versions) <= int(u.Replaces) {
			return false, err
		}
		result.Active, result.Index = d.now(), versions[u.Replaces].First-1
		return true, nil
	})
}

func (d *drill) awaitRewrite(ctx context.Context, u workload.Upgrade, result *report.Upgrade) error {
	d.eventf("upgrade %s: active after index %s", u.Label, report.Count(result.Index))
	if !u.Rewrites {
		result.Migrated = result.Active
		return nil
	}
	if view, err := d.watch.Await(ctx, func(v watch.View) bool { return d.holdOnly(v, u.Layout) }); err != nil {
		return fmt.Errorf("records are left in the old layout (%v): %w", view, err)
	}
	result.Migrated = d.now()
	d.eventf("upgrade %s: every record rewritten", u.Label)
	return nil
}

// holdOnly reports whether most voters, and all healthy ones, hold no record in an earlier layout.
func (d *drill) holdOnly(v watch.View, layout uint32) bool {
	done, v := 0, v[:len(d.direct.Replicas)]
	for i, s := range v {
		if s.OldestLayout() >= layout {
			done++
		} else if !d.excused(i) {
			return false
		}
	}
	return done > len(v)/2
}

// excused reports whether a replica has yet to catch up from a fault, which is its only reason to be behind.
func (d *drill) excused(i int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.struck[i] > 0
}
