// Compare gives PostgreSQL, etcd and Rulebook this machine in turn, with the same
// seven places, distances and traffic, and says what each sustains. README.md explains it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"example.com/rulebook/internal/decimal"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
)

type commands struct {
	Run        comparison      `cmd:"" default:"withargs" help:"Run the comparison. This is the default."`
	Workload   workloadCommand `cmd:"" help:"Print the comparison's traffic as a workload, for a drill of Rulebook on other machines."`
	EtcdMember etcdMember      `cmd:"" hidden:""`
}

func main() {
	rig.RunSidecar()
	debug.SetGCPercent(400)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	command := kong.Parse(new(commands), kong.Name("compare"), decimal.Integers(), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Gives PostgreSQL, etcd and Rulebook this machine in turn, under the same charges and top-ups."))
	command.FatalIfErrorf(command.Run())
}

type comparison struct {
	Systems  []string      `default:"postgres,etcd,rulebook" enum:"postgres,etcd,rulebook" help:"Measure these."`
	Measures []string      `default:"rate,rewrite" enum:"rate,rewrite" help:"Find the highest sustained rate, time a rewrite under load, or both."`
	Styles   []string      `help:"Use only the styles of client with these names."`
	Accounts int           `default:"1000000" help:"Open this many accounts."`
	Trial    time.Duration `default:"10s" help:"Try each rate for this long."`
	Limit    time.Duration `default:"250ms" help:"A rate is sustained if all is answered, with a p99 within this."`
	Refine   int           `default:"2" help:"Halve the gap between a rate that is sustained and one that is not this many times."`
	Rates    []float64     `help:"Try only these rates, in this order, in place of a search."`
	Common   float64       `default:"30000" help:"Rewrite under this many commands a second."`
	Rewrite  time.Duration `default:"30s" help:"Keep the load up this long for a rewrite."`
	Repeats  int           `default:"1" help:"Do it all this many times."`
	Source   string        `help:"Build Rulebook from this checkout, such as an older release's."`
	Dir      string        `help:"Keep the disks under this folder, and not the system's temporary one."`
	Postgres []string      `placeholder:"HOST:PORT" help:"Start nothing, and use these seven members on other machines, the primary first. Run this at the primary's site."`
}

// A system is seven members, and the ways in which clients may use them.
type system struct {
	start  func(context.Context, *comparison) (cluster, error)
	styles []style
}

var systems = map[string]system{
	"postgres": {startPostgres, postgresStyles},
	"etcd":     {startEtcd, etcdStyles},
	"rulebook": {startRulebook, rulebookStyles},
}

// A cluster runs workloads. It returns an error if the money does not add up after one.
type cluster interface {
	try(context.Context, style, *workload.File) (trial, error)
	// rewrite changes every record under the workload, in each way that is worth trying.
	rewrite(context.Context, style, *workload.File) ([]rewrite, error)
	close()
}

func (c *comparison) Run(ctx context.Context) error {
	var found findings
	for range c.Repeats {
		for _, name := range c.Systems {
			for _, s := range systems[name].styles {
				if err := c.measure(ctx, name, s, &found); err != nil {
					return fmt.Errorf("%s %s: %w", name, s.name, err)
				}
			}
		}
	}
	return found.write(os.Stdout)
}

// measure starts a new cluster for each figure, since PostgreSQL does much worse on one that earlier trials have worn.
func (c *comparison) measure(ctx context.Context, name string, s style, found *findings) error {
	if len(c.Styles) > 0 && !slices.Contains(c.Styles, s.name) {
		return nil
	}
	for _, figure := range c.Measures {
		find := c.findRate
		if figure == "rewrite" {
			if find = c.timeRewrites; !s.rewrites {
				continue
			}
		}
		members, err := systems[name].start(ctx, c)
		if err != nil {
			return err
		}
		err = find(ctx, members, s, name+" "+s.name, found)
		members.close()
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *comparison) findRate(ctx context.Context, members cluster, s style, label string, found *findings) error {
	best, err := c.highest(s.guess, func(rate float64) (trial, error) {
		t, err := members.try(ctx, s, traffic(c.Accounts, c.Trial, rate))
		if err == nil {
			sayf("%s: %v", label, t)
		}
		return t, err
	})
	found.addRate(label, best)
	return err
}

func (c *comparison) timeRewrites(ctx context.Context, members cluster, s style, label string, found *findings) error {
	rewrites, err := members.rewrite(ctx, s, traffic(c.Accounts, c.Rewrite, c.Common))
	for _, r := range rewrites {
		sayf("%s, %s: rewritten in %.1f s at %v", label, r.way, r.took.Seconds(), r.trial)
		if rewriteAt+r.took > c.Rewrite {
			return errors.New("the rewrite outlasted its load: raise --rewrite")
		}
		found.addRewrite(label+", "+r.way, r)
	}
	return err
}

// traffic is what every system is sent: nine charges to a top-up, half of them to a few busy accounts.
// Each rate in turn lasts for the given time.
func traffic(accounts int, each time.Duration, rates ...float64) *workload.File {
	file := &workload.File{
		Name: "compare", Seed: 1, Accounts: accounts, Clients: 1000, Mix: workload.Mix{Charge: 9, Topup: 1},
		Keys: workload.Keys{Zipf: 0.99, ZipfShare: 0.5}, LowBalanceShare: 1.0 / emptyEvery,
	}
	for _, rate := range rates {
		file.Rate = append(file.Rate, workload.Step{At: file.Duration, PerSecond: rate})
		file.Duration += workload.Seconds(each.Seconds())
	}
	return file
}

func sayf(format string, args ...any) { fmt.Fprintf(os.Stderr, format+"\n", args...) }
