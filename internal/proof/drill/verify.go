package drill

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/check"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/load"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/watch"
)

// The final accounts are read in parts, of 170 MB as summaries, or else of 1 GB. So many may wait on disk for the replay to reach them.
const auditPart, partsAhead = 1 << 21, 15

// verify works out the figures, and checks the history, the final accounts and the replicas.
func (d *drill) verify(ctx context.Context) error {
	began := time.Now()
	defer func() { d.result.Checking = report.Seconds(time.Since(began)) }()
	d.sayf("Checking every answer and %s final accounts against the model.", report.Count(d.File.Accounts))
	var others errgroup.Group
	others.Go(func() error { return d.measure(ctx) })
	if d.feed != nil {
		if err := d.endFeed(ctx); err != nil {
			d.violations.Addf("feed", "%v", err)
		}
		others.Go(func() error { return d.checkFeed(ctx) })
	}
	return errors.Join(d.check(ctx), others.Wait())
}

func (d *drill) check(ctx context.Context) error {
	if d.restored != nil {
		return d.checkRestored(ctx)
	}
	// The lists are compared while no command runs, since even a read can end a version's probation.
	versions, err := d.agreedVersions(ctx)
	if err != nil {
		return err
	}
	if err := d.checkUnder(ctx, versions); err != nil {
		return err
	}
	d.awaitLastDigest(ctx)
	d.watch.CheckVersions(versions)
	d.result.DigestsCompared = d.watch.DigestsCompared()
	return nil
}

func (d *drill) checkUnder(ctx context.Context, versions []client.Version) (err error) {
	run := check.Run{People: d.File.Population(), Doubts: d.doubts, Reread: func(args model.Args) string { return d.reread(ctx, args) }}
	if run.Versions, err = d.describe(ctx, versions); err != nil {
		return err
	}
	if run.Jobs, err = d.startedJobs(ctx); err != nil {
		return err
	}
	run.Fed = d.fedTrails()
	return d.replay(ctx, run)
}

// replay checks the history and the final accounts. Reading those takes longest, so it goes on meanwhile.
func (d *drill) replay(ctx context.Context, run check.Run) error {
	ctx, stopReading := context.WithCancel(ctx)
	parts, readErr := make(chan *history.Log, partsAhead), make(chan error, 1)
	go func() {
		defer close(parts)
		readErr <- d.readAccounts(ctx, parts)
	}()
	defer func() {
		stopReading()
		for part := range parts {
			part.Close()
		}
	}()

	checker, census := check.New(run, &d.violations), make(check.Census, d.File.Accounts)
	if err := d.history.ScanOnEveryCore(ctx, d.restored.only(func(r *history.Record) { checker.Survey(r); census.Add(r) })); err != nil {
		return err
	}
	sample := check.NewSample(run, census)
	visit := func(r *history.Record) { checker.Replay(r); sample.Add(r) }
	early := d.start.Sub(d.began)
	if err := d.opening.Replay(ctx, func(r *history.Record) { r.Sent -= early; r.Done -= early; visit(r) }); err != nil {
		return err
	}
	count := func() (checked int) {
		checker.Flush()
		checked, checker.Checked = checker.Checked, 0
		return checked
	}
	count()
	if err := d.history.Replay(ctx, d.restored.only(visit)); err != nil {
		return err
	}
	d.result.Checked = count()
	d.eventf("the answers are checked")
	for part := range parts {
		if err := errors.Join(part.Replay(ctx, visit), part.Close()); err != nil {
			return err
		}
	}
	d.result.AccountsChecked = count()
	if err := <-readErr; err != nil {
		return fmt.Errorf("reading the final accounts: %w", err)
	}
	checker.Finish()
	d.result.Linearizable, d.result.Undecided = sample.Check(&d.violations)
	return nil
}

// readAccounts reads every account, a part at a time, while the history is replayed.
func (d *drill) readAccounts(ctx context.Context, parts chan<- *history.Log) error {
	people := d.File.Population()
	here := func(ctx context.Context, from, to uint32, sink func(history.Block) error) error {
		return load.Bulk{Config: d.direct, People: people, Window: auditWindow, Start: d.start}.Run(ctx, people.Audit(from, to), sink)
	}
	for from := uint32(0); from < people.Accounts; {
		part, err := history.Create(d.Dir)
		if err != nil {
			return err
		}
		read, to := here, min(from+auditPart, people.Accounts)
		if d.readElsewhere != nil {
			read = d.readElsewhere
		}
		if err = read(ctx, from, to, part.Append); err == nil {
			parts <- part
			from = to
			continue
		}
		if part.Close(); d.readElsewhere == nil {
			return err
		}
		d.notef("the checker reads the remaining accounts itself: %v", err)
		d.readElsewhere = nil
	}
	d.eventf("the final accounts are read")
	return nil
}

// reread returns the answer to a read as text.
func (d *drill) reread(ctx context.Context, args model.Args) string {
	c, err := client.New(d.direct)
	if err != nil {
		return err.Error()
	}
	defer c.Close()
	var account model.AccountReply
	answer, err := c.Call(ctx, args.Method(), args, &account)
	if err != nil {
		return err.Error()
	}
	return model.Answer{Outcome: string(answer.Outcome), Reason: answer.Reason, Reply: &account}.String()
}

// agreedVersions asks each replica for its list of versions, and checks that they are all the same.
func (d *drill) agreedVersions(ctx context.Context) (agreed []client.Version, err error) {
	view := d.watch.View()
	for i, r := range d.replicas() {
		if d.excused(i) {
			d.notef("%s had not caught up by the end, so its versions and last digest were not compared", r.Name)
			continue
		}
		versions, err := d.versionsAt(ctx, r)
		switch {
		case err != nil:
			d.violations.Addf("version", "%s does not list its versions: %v", r.Name, err)
		case agreed == nil:
			agreed = versions
		case !slices.Equal(agreed, versions):
			d.violations.Addf("version", "%s lists %+v, and another replica %+v", r.Name, versions, agreed)
		default:
			d.sameVersions[i] = true
		}
	}
	if agreed == nil {
		return nil, fmt.Errorf("no replica serves (%v)", view)
	}
	return agreed, nil
}

func (d *drill) versionsAt(ctx context.Context, r client.Replica) ([]client.Version, error) {
	config := d.direct
	config.Replicas, config.Pinned = []client.Replica{r}, true
	c, err := client.New(config)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	return c.Versions(ctx)
}

// describe prepares the versions for the checker, and checks that they are the ones that the drill activated.
func (d *drill) describe(ctx context.Context, versions []client.Version) ([]check.Version, error) {
	c, err := client.New(d.direct)
	if err != nil {
		return nil, err
	}
	defer c.Close()
	upgrades := d.File.Upgrades()
	if len(versions) > 1+len(upgrades) {
		return nil, fmt.Errorf("the cluster has %d versions, and the workload only %d", len(versions), 1+len(upgrades))
	}
	var list []check.Version
	for i, v := range versions {
		description, _, err := c.Describe(ctx, v.Number)
		if err != nil {
			return nil, err
		}
		version := check.Version{Rules: d.File.First(), Index: v.First - 1, Time: v.ActivatedAt, Decode: decoderOf(description)}
		if i > 0 {
			label, seen := upgrades[i-1].Label, &d.result.Upgrades[i-1]
			if v.Label != label || seen.Active != report.Never && seen.Index != version.Index || versions[i-1].Last != version.Index {
				d.violations.Addf("version", "%s was activated at index %d, but the replicas list %+v after %+v", label, seen.Index, v, versions[i-1])
			}
			version.Rules = upgrades[i-1].Rules
			version.Submitted, version.Active = time.Duration(seen.Submitted), time.Duration(seen.Active)
			if u := upgrades[i-1]; u.Scheduled {
				version.Scheduled = d.timeOf(u.Event)
			}
		}
		list = append(list, version)
	}
	return list, nil
}

func decoderOf(description *client.Description) func(string, []byte, any) error {
	return func(method string, reply []byte, into any) error {
		m := description.Find(method)
		if m == nil {
			return fmt.Errorf("%s has no method %q", description.Label, method)
		}
		return m.Reply.Unmarshal(reply, into)
	}
}

// awaitLastDigest waits for every replica to report the last digest, so that the watch compares it too.
func (d *drill) awaitLastDigest(ctx context.Context) {
	ctx, cancel := d.patiently(ctx)
	defer cancel()
	since := time.Now()
	view, err := d.watch.Await(ctx, func(v watch.View) bool {
		last := d.watch.Frontier(time.Now()) / watch.DigestEvery * watch.DigestEvery
		for i, s := range v {
			if !d.excused(i) && !(s.Serving(since) && s.Digest.Index == last) {
				return false
			}
		}
		return true
	})
	if err != nil {
		d.violations.Addf("digest", "not every replica reached the last one (%v): %v", view, err)
	}
	d.countAgreed(view)
}
