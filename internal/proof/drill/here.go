package drill

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
)

// Run runs a workload against a cluster that it builds and starts on this
// machine. The program must have called rig.RunSidecar.
func Run(ctx context.Context, o Options) (result *report.Result, err error) {
	if o.Observers < 1 && slices.ContainsFunc(o.File.Events, func(e workload.Event) bool { return e.Target == workload.Observer }) {
		return nil, errors.New("the workload strikes an observer: pass --observers")
	}
	if !o.Via.ByGateway() && slices.ContainsFunc(o.File.Events, func(e workload.Event) bool { return e.Target == workload.Gateway }) {
		return nil, errors.New("the workload strikes a gateway: pass --via gy or --via chf")
	}
	if o.Voters == 1 && slices.ContainsFunc(o.File.Events, needsAnotherSite) {
		return nil, errors.New("the workload strikes a follower, another site or a link, and one voter has none: pass more --voters")
	}
	o.SameHost = true
	d := newDrill(o)
	shop, err := rig.Open(o.Dir)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, shop.Close()) }()
	d.sayf("Building rulebook and Lanterna's rules.")
	if d.modules, err = build(ctx, shop, o); err != nil {
		return nil, err
	}
	d.sayf("Starting the replicas.")
	d.cluster, err = shop.Start(ctx, rig.Options{
		LinkWithinSites: slices.ContainsFunc(o.File.Events, isolatesOne),
		Rules:           o.File.First().String(),
		Voters:          o.Voters, Observers: o.Observers, Clients: o.File.Clients, Pinning: o.Pinning, Profiled: o.Profiles != "",
		OnCrash: func(name string, err error) { d.violations.Addf("crash", "replica %s ended by itself: %v", name, err) },
	})
	if err != nil {
		return nil, err
	}
	if o.Via.ByGateway() {
		d.sayf("Starting a gateway at each site.")
		onCrash := func(name string, err error) { d.violations.Addf("crash", "%s ended by itself: %v", name, err) }
		if d.Via.Gateways, err = d.cluster.StartGateways(ctx, o.Via.Protocol, onCrash); err != nil {
			d.cluster.Stop()
			return nil, err
		}
	}
	d.direct, d.observers = configOf(d.cluster.Operator, d.cluster.Operator.File, "").Split()
	home := d.cluster.Replicas[0].Site
	d.operator, _ = configOf(d.cluster.Operator, d.cluster.Callers[home].File, home).Split()

	d.gatherFloor = d.ownFloor
	result, err = d.run(ctx, d.ownLoad)
	d.cluster.Stop()
	if o.KeepLogs || ctx.Err() == nil && (err != nil || len(result.Violations) > 0 || result.Unanswered > 0 && o.Timeout == 0) {
		logs, keepErr := d.cluster.KeepLogs()
		d.sayf("The replicas' logs are in %s.", logs)
		d.result.Logs, err = logs, errors.Join(err, keepErr)
	}
	return result, err
}

func needsAnotherSite(e workload.Event) bool {
	return e.Target == workload.Follower || e.Target == workload.OtherSite || e.Fault == workload.CutLink || e.Fault == workload.Isolate
}

func isolatesOne(e workload.Event) bool {
	return e.Fault == workload.Isolate && (e.Target == workload.Leader || e.Target == workload.Follower || e.Target == workload.FeedSource)
}

// build builds the binary, and returns the modules.
func build(ctx context.Context, shop *rig.Workshop, o Options) (map[string][]byte, error) {
	binary := sync.OnceValue(func() error { return shop.BuildBinary(ctx, o.File.NeedsFaultBuild()) })
	if o.Source != "" {
		if err := shop.UseSource(o.Source); err != nil {
			return nil, err
		}
		if err := binary(); err != nil {
			return nil, err
		}
	}
	go binary()
	modules, err := buildModules(ctx, shop, o.File)
	return modules, errors.Join(err, binary())
}

// buildModules returns the modules that a workload needs, by label.
func buildModules(ctx context.Context, shop *rig.Workshop, file *workload.File) (map[string][]byte, error) {
	var mu sync.Mutex
	var group errgroup.Group
	modules := map[string][]byte{}
	for i, label := range labelsOf(file) {
		group.Go(func() error {
			module, err := shop.BuildModule(ctx, label)
			mu.Lock()
			defer mu.Unlock()
			modules[label] = module
			return err
		})
		if i == 0 {
			group.Wait() // the first build compiles what all of them share
		}
	}
	return modules, group.Wait()
}

func labelsOf(file *workload.File) []string {
	labels := []string{file.First().String()}
	for _, u := range file.Upgrades() {
		labels = append(labels, u.Label)
	}
	slices.Sort(labels)
	return slices.Compact(labels)
}

// configOf returns the configuration of a client at a site, which reaches the replicas at the addresses in file.
func configOf(credentials *cluster.Credentials, file cluster.File, site string) client.Config {
	config := client.Config{Credentials: credentials, Site: site}
	for i, r := range file.All() {
		config.Replicas = append(config.Replicas, client.Replica{Name: r.Name, Site: r.Site, Address: r.Client, Observer: i >= len(file.Replicas)})
	}
	return config
}
