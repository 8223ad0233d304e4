package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig/clock"
)

// The events that come to every account: a renewal, and jobs.

const retryPause = 50 * time.Millisecond

// startIn sets the load's start. It puts that off if there is a renewal, whose time must be fixed before the accounts can be enrolled.
// It leaves as long as it took to open them, which is more work, and has the renewal fall on a whole second.
func (d *drill) startIn(wait time.Duration) {
	d.start = time.Now().Add(wait)
	if renewal, ok := d.File.Renewal(); ok {
		d.start = d.start.Add(time.Duration(d.result.Opening) + 2*time.Second)
		d.start = d.start.Add(-time.Duration(d.timeOf(renewal).Nanosecond()))
	}
}

// enrol gives every account the plan of the workload's renewal, if it has one.
func (d *drill) enrol(ctx context.Context) error {
	renewal, ok := d.File.Renewal()
	if !ok {
		return nil
	}
	if err := d.sendBeforeLoad(ctx, d.File.Population().Enrol(renewal.Renew, d.timeOf(renewal))); err != nil {
		return fmt.Errorf("enrolling the accounts: %w", err)
	}
	if late := time.Since(d.timeOf(renewal)); late > 0 {
		return fmt.Errorf("enrolling the accounts ended %v after their renewal was due, so the run could not show them renew at one instant", late)
	}
	d.eventf("every account is enrolled in %s", renewal.Renew)
	if late := d.now(); late > 0 {
		d.notef("enrolling the accounts made the load start %v late, which its first waits include", late)
	}
	return nil
}

// runPasses starts each job at its time, and follows those and the renewal until the background has done them.
func (d *drill) runPasses(ctx context.Context) {
	passes := make([]report.Pass, 0, len(d.File.Events))
	var all sync.WaitGroup
	version := uint32(1)
	for i, event := range d.File.Events {
		var follow func(*report.Pass) error
		switch needs := version; {
		case event.Upgrade != "":
			version++
			continue
		case event.Job != "":
			follow = func(p *report.Pass) error { return d.runJob(ctx, i, needs, p) }
		case event.Renew != "":
			follow = func(p *report.Pass) error { return d.followRenewal(ctx, event, p) }
		default:
			continue
		}
		passes = append(passes, report.Pass{Name: passName(event), At: report.Never, Done: report.Never})
		pass := &passes[len(passes)-1]
		all.Go(func() {
			switch err := follow(pass); {
			case err == nil:
				pass.Done = d.now()
				d.eventf("%s: done", pass.Name)
			case context.Cause(ctx) != errDestroyed:
				d.violations.Addf("steps", "%s did not finish: %v", pass.Name, err)
			}
		})
	}
	all.Wait()
	d.result.Passes = passes
}

func passName(event workload.Event) string {
	if event.Job != "" {
		return "job " + event.Job
	}
	return "renew " + event.Renew
}

func (d *drill) followRenewal(ctx context.Context, event workload.Event, pass *report.Pass) error {
	if err := d.awaitCue(ctx, event, 0); err != nil {
		return err
	}
	pass.At = d.now()
	d.eventf("%s: due", pass.Name)
	return d.awaitTimers(ctx)
}

// awaitTimers returns once the leader has run every timer that is due by now. It allows for a clock that is a second behind.
func (d *drill) awaitTimers(ctx context.Context) error {
	since := time.Now().Add(time.Second)
	view, err := d.watch.Await(ctx, func(v watch.View) bool {
		i, ok := v.Leader(since)
		return ok && (v[i].Timers == nil || v[i].Timers.LagSeconds <= v[i].At.Sub(since).Seconds())
	})
	if err != nil {
		return fmt.Errorf("timers are still overdue (%v): %w", view, err)
	}
	return nil
}

func jobID(event int) string { return fmt.Sprint("event-", event+1) }

// runJob starts the job of an event once a version is active, and any other job or migration has ended.
func (d *drill) runJob(ctx context.Context, i int, version uint32, pass *report.Pass) error {
	event := d.File.Events[i]
	if err := d.awaitCue(ctx, event, countRewrites(d.File.Upgrades())); err != nil {
		return err
	}
	if _, err := d.watch.Await(ctx, func(v watch.View) bool { return v.Version() >= version }); err != nil {
		return err
	}
	operator, err := client.New(d.operator)
	if err != nil {
		return err
	}
	defer operator.Close()
	if err := retry(ctx, func() (bool, error) { return true, operator.StartJob(ctx, event.Job, jobID(i), event.Args) }); err != nil {
		return err
	}
	pass.At = d.now()
	d.eventf("%s: started", pass.Name)
	return retry(ctx, func() (bool, error) {
		jobs, err := operator.Jobs(ctx)
		return slices.ContainsFunc(jobs, func(j client.Job) bool { return j.ID == jobID(i) && j.State == status.JobDone }), err
	})
}

// retry tries until that is done, or fails in a way that cannot be retried.
func retry(ctx context.Context, try func() (done bool, err error)) error {
	for {
		done, err := try()
		failure, _ := errors.AsType[*client.Error](err)
		passing := failure != nil && (failure.Retryable || failure.Unknown)
		if !passing && (done || err != nil) {
			return err
		}
		if stopped := clock.Wait(ctx, retryPause); stopped != nil {
			return errors.Join(err, stopped)
		}
	}
}

// startedJobs takes only their places in the order from the cluster. What each does is the workload's to say.
func (d *drill) startedJobs(ctx context.Context) (started []check.Job, _ error) {
	if !d.File.HasSteps() {
		return nil, nil
	}
	c, err := client.New(d.direct)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	jobs, err := c.Jobs(ctx)
	for i, event := range d.File.Events {
		if at := slices.IndexFunc(jobs, func(j client.Job) bool { return j.ID == jobID(i) }); at >= 0 {
			args, _ := workload.ParseJob(event.Job, event.Args) // The workload has been validated.
			started = append(started, check.Job{Args: args, Index: jobs[at].Index, Time: jobs[at].StartedAt})
		}
	}
	return started, err
}
