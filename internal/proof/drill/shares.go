package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"os"
	"runtime"
	"slices"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
)

// On its own machine too, the drill leaves its clients to load processes. See journal/drill-load.md.

// shareThreads is the most that one of those has. More would spend their time waking each other.
// With only one, all of its clients would stand still whenever a busy machine took its core away.
const shareThreads = 4

const shareJob = "load"

func init() { rig.AddSidecar(shareJob, runOwnShare) }

// shareOrders tell a load process on the drill's own machine what to do.
type shareOrders struct {
	File        *workload.File
	Via         Via
	Credentials string // a folder
	Site        string
	Timeout     time.Duration
	Checker     string
	Number, Of  int
	Threads     int
}

func runOwnShare() error {
	var o shareOrders
	if err := json.NewDecoder(os.Stdin).Decode(&o); err != nil {
		return err
	}
	caller, err := client.Load(o.Credentials)
	if err != nil {
		return err
	}
	caller.Site, caller.Timeout = o.Site, o.Timeout
	runtime.GOMAXPROCS(o.Threads)
	return Share{File: o.File, Via: o.Via, Caller: caller, Checker: o.Checker, Number: o.Number, Of: o.Of, sameHost: true}.Run(context.Background())
}

// divideLoad returns how many load processes to start on so many cores, and the threads of each. Every site has the same number.
func divideLoad(via Via, clients, sites, cores int) (processes, threads int) {
	coresOfSite := max(cores/sites, 1)
	each := (coresOfSite + shareThreads - 1) / shareThreads
	if via.ByGateway() { // a site's clients share their sessions
		each = 1
	}
	return min(each*sites, clients), (coresOfSite + each - 1) / each
}

// ownLoad is the source that runs every client on this machine, in equal parts at each site.
func (d *drill) ownLoad(ctx context.Context) (func(context.Context) error, error) {
	if err := d.saveDisks(); err != nil {
		return nil, err
	}
	if err := d.settle(ctx); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	sites := slices.Sorted(maps.Keys(d.cluster.Callers))
	orders := shareOrders{File: d.File, Via: d.Via, Timeout: d.Timeout, Checker: listener.Addr().String()}
	orders.Of, orders.Threads = divideLoad(d.Via, d.File.Clients, len(sites), d.cluster.LoadCores())
	for orders.Number = range orders.Of {
		orders.Site = sites[orders.Number%len(sites)]
		orders.Credentials = d.cluster.CallerFolder(orders.Site)
		if err := d.startShare(ctx, orders); err != nil {
			return nil, err
		}
	}
	return d.gather(ctx, listener, orders.Of, 0)
}

// startShare starts a load process, whose failure ends the run.
func (d *drill) startShare(ctx context.Context, orders shareOrders) error {
	input, err := json.Marshal(orders)
	if err != nil {
		return err
	}
	return d.cluster.StartLoad(ctx, shareJob, bytes.NewReader(input), func(err error) {
		d.abort(fmt.Errorf("load process %d failed, so the run is void: %w", orders.Number, err))
	})
}
