// Drill puts a Rulebook cluster that runs Lanterna's rules under load, upgrades
// and faults, and checks every answer. docs/drill.md explains it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/decimal"
	"example.com/rulebook/internal/proof/drill"
	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
	"example.com/rulebook/internal/proof/rig"
	"example.com/rulebook/internal/size"
	"example.com/rulebook/workloads"
)

type commands struct {
	Run    runCommand    `cmd:"" default:"withargs" help:"Start replicas here, run a workload and check it. This is the default."`
	Check  checkCommand  `cmd:"" help:"Lead a drill against a new cluster on other machines, and check what its load processes see."`
	Load   loadCommand   `cmd:"" help:"Run one share of a workload's clients, for a checker."`
	Floor  floorCommand  `cmd:"" help:"Pass probes that do no work through this machine, for a checker that measures the floor."`
	Broker brokerCommand `cmd:"" help:"Run franz-go's Kafka broker for tests, as somewhere for rulebook kafka to deliver to."`
}

func main() {
	rig.RunSidecar()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // a second signal ends the drill at once
	command := kong.Parse(new(commands), kong.Name("drill"), decimal.Integers(), kong.BindTo(ctx, (*context.Context)(nil)),
		kong.Description("Puts a Rulebook cluster under load, upgrades and faults, and checks every answer. Run without arguments, it gives a demonstration."))
	command.FatalIfErrorf(command.Run())
}

// workloadFlags choose the commands.
type workloadFlags struct {
	Workload  string  `arg:"" optional:"" help:"A workload file. The default is workloads/demo.json."`
	Seed      *int64  `help:"Use this seed, and not the file's."`
	Accounts  *int    `help:"Open this many accounts, and not the file's number."`
	RateScale float64 `default:"1" help:"Multiply every rate by this."`
	// NoEvents shows how much of a result is the machine's own. It is off because the events are what a drill tests.
	// Set it for a control beside each measurement. It gains no speed. journal/baseline.md has one.
	NoEvents bool `help:"Leave out every event, for a control run."`
	// NoFaults shows what the other events cost by themselves. It is off because the faults are part of the workload.
	// Set it to compare with a control. It gains no speed. journal/midnight.md has such runs.
	NoFaults bool `help:"Leave out only the faults."`
}

func (w workloadFlags) read() (*workload.File, error) {
	file, err := workload.Parse(workloads.Demo)
	if w.Workload != "" {
		file, err = workload.Read(w.Workload)
	}
	if err != nil {
		return nil, err
	}
	if w.Seed != nil {
		file.Seed = *w.Seed
	}
	if w.Accounts != nil {
		file.Accounts = *w.Accounts
	}
	if w.NoEvents {
		file.Events = nil
	}
	if w.NoFaults {
		file.Events = slices.DeleteFunc(file.Events, func(e workload.Event) bool { return e.Fault != "" })
	}
	if !(w.RateScale > 0) {
		return nil, errors.New("--rate-scale must be above 0")
	}
	file.ScaleRate(w.RateScale)
	return file, file.Validate()
}

// resultFlags say where a drill works, and what becomes of its result.
type resultFlags struct {
	// JSON gives programs one object to parse. It is off because people read the text more easily.
	// Set it in scripts. Its gain was not measured. See journal/baseline.md.
	JSON   bool   `help:"Print the result as one JSON object."`
	Report string `default:"drill-report.html" placeholder:"FILE" help:"Write the report here (default: ${default}). An empty name writes none."`
	Dir    string `placeholder:"DIR" help:"Keep the replicas' disks and the history under this folder, and not the system's temporary one."`
	// Feed adds a check of the feed. It is off because its reader adds load that the workload does not ask for.
	// Set it after a change to the feed. It gains no speed. See journal/feed.md.
	Feed bool `help:"Follow the feed during the load, measure its lag, and check it against what the clients were told."`
}

func (f resultFlags) options(file *workload.File) drill.Options {
	return drill.Options{File: file, Dir: f.Dir, Feed: f.Feed, Progress: os.Stderr}
}

// present prints the result last, and exits with 1 if it holds a violation.
func (f resultFlags) present(result *report.Result, err error) error {
	if err != nil {
		return err
	}
	if f.Report != "" {
		if err := writePage(f.Report, result); err != nil {
			fmt.Fprintln(os.Stderr, "The report could not be written:", err)
		} else {
			fmt.Fprintf(os.Stderr, "The report is in %s.\n", f.Report)
		}
	}
	if f.JSON {
		err = json.NewEncoder(os.Stdout).Encode(result)
	} else {
		err = result.WriteText(os.Stdout)
	}
	if err == nil && len(result.Violations) > 0 {
		os.Exit(1)
	}
	return err
}

func writePage(path string, result *report.Result) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(result.WritePage(file), file.Close())
}

// wayFlags say how the load is sent.
type wayFlags struct {
	Via string `default:"go" enum:"go,http,grpc,gy,chf" help:"Send the load this way: through the Go client (go), as JSON with a key on every write (http), as one gRPC Call each (grpc), or with usage and charges in Diameter (gy) or 5G's Nchf (chf) and the rest as JSON."`
	// NoRetry keeps up an overload that polite callers would end. It is off because callers are told to retry.
	// Set it to test admission control. It gains no speed. journal/http.md has a run at 1.25 times the capacity.
	NoRetry bool `help:"With --via http, be callers that never slow down: drop a call that is refused as overloaded, and count only the waits of the others."`
	// Lean offers more load from the same cores. Its gain over net/http was not measured by itself. It is off because real callers
	// use clients like net/http. Set it when the load machines are the limit. See journal/http.md.
	Lean bool `help:"With --via http, gy or chf, use a minimal HTTP/2 client and not net/http, to offer more load from the same cores."`
	// FirstTry shortens the wait at a frozen replica: at 120ms, the slowest call of one run took 178 ms, against 633 ms. It is off because
	// a plain caller sets no such limit. Set it to play one that follows docs/api.md. See journal/http.md.
	FirstTry time.Duration `placeholder:"TIME" help:"With --via http, gy or chf, give up an HTTP call's first try after this long, such as 120ms, and send it to the next replica under its key."`
}

// Validate implements kong's check of a command line.
func (f wayFlags) Validate() error {
	if f.NoRetry && f.Via != "http" || (f.Lean || f.FirstTry > 0) && f.Via != "http" && !f.via(nil).ByGateway() {
		return errors.New("--no-retry goes with --via http, and --lean and --first-try with --via http, gy or chf")
	}
	return nil
}

func (f wayFlags) via(gateways map[string][]string) drill.Via {
	return drill.Via{Protocol: f.Via, NoRetry: f.NoRetry, Lean: f.Lean, FirstTry: f.FirstTry, Gateways: gateways}
}

type runCommand struct {
	workloadFlags
	wayFlags
	resultFlags
	// KeepLogs leaves evidence of a run that passed. It is off because the logs would pile up.
	// Set it to trace a slow window. Its gain was not measured. See journal/drill-checks.md.
	KeepLogs bool   `help:"Keep the replicas' logs even if all goes well."`
	Voters   int    `default:"7" enum:"1,3,7,9" help:"Start this many voters: 1 with no distances, or 3, 7 or 9 in three sites."`
	Source   string `placeholder:"DIR" help:"Build rulebook and the gateways from this checkout, such as an older release's, and the drill's own rules on its SDK."`
	// Timeout shows what impatient callers would get. It is off because a command that is given up may leave its account unchecked.
	// Set it to measure overload as such callers see it. It gains no speed. See journal/surges-and-shares.md.
	Timeout        time.Duration `placeholder:"TIME" help:"Have the Go clients give up a command after this long, such as 1s, and not a minute."`
	TimeoutPercent float64       `default:"1" help:"With --timeout, how many in a hundred commands may run out of it while a majority serves."`
	Observers      uint          `help:"Start this many observers too. Clients use them as they do voters."`
	Cores          uint          `xor:"cores" placeholder:"N" help:"Pin each replica to N cores, as on a small machine. Needs taskset."`
	// SharedCores keeps the load from taking the replicas' cores. It is off because either side may then be short while the other idles.
	// Set it to measure what a given number of cores can do. Its gain was not measured. See journal/the-gains-together.md.
	SharedCores uint `xor:"cores" placeholder:"N" help:"Pin all replicas to the same N cores, and the drill to the rest. Needs taskset."`
	// Profiles shows where the voters' time goes. It is off because sampling disturbs the waits.
	// Set it to renew the profile that guides a release's build. It gains no speed itself. See journal/a-guided-build.md.
	Profiles string `placeholder:"DIR" help:"Write each voter's processor profile of the load into this folder."`
}

func (c *runCommand) Run(ctx context.Context) error {
	file, err := c.read()
	if err != nil {
		return err
	}
	if c.Timeout < 0 || c.Timeout > api.DefaultLife || c.Timeout > 0 && c.Via != "go" {
		return errors.New("--timeout goes with --via go, and is at most a minute")
	}
	options := c.options(file)
	debug.SetGCPercent(200) // the check makes much garbage, and each collection marks the whole model
	options.Voters, options.Source, options.Timeout, options.TimeoutPercent = c.Voters, c.Source, c.Timeout, c.TimeoutPercent
	options.KeepLogs, options.Observers, options.Profiles = c.KeepLogs, int(c.Observers), c.Profiles
	options.Pinning = rig.Pinning{Cores: int(max(c.Cores, c.SharedCores)), Shared: c.SharedCores > 0}
	options.Via = c.via(nil) // the drill starts its own gateways
	// Or the kernel writes what an earlier build left, minutes later, and every replica waits. See journal/the-lone-slow-window.md.
	syscall.Sync()
	return c.present(drill.Run(ctx, options))
}

// clusterFlags say how to reach a cluster on other machines.
type clusterFlags struct {
	Credentials string `required:"" placeholder:"DIR" help:"A credentials folder: the operator's for the checker, and a caller's for the load."`
	Site        string `required:"" help:"The site that this machine is at."`
	Shares      int    `required:"" help:"How many load processes there are."`
}

func (f clusterFlags) config() (client.Config, error) {
	if f.Shares < 1 {
		return client.Config{}, errors.New("--shares must be at least 1")
	}
	config, err := client.Load(f.Credentials)
	config.Site = f.Site
	return config, err
}

type checkCommand struct {
	workloadFlags
	resultFlags
	clusterFlags
	Listen   string        `required:"" placeholder:"HOST:PORT" help:"Take the load processes' histories here. They are not encrypted, so keep to a private network."`
	Floor    string        `placeholder:"HOST:PORT" help:"Measure the floor: wait here for a 'drill floor' beside each voter and each load process."`
	Stations uint          `placeholder:"N" help:"With --floor, wait for a station beside only so many of the load processes, such as one at each site."`
	Modules  string        `placeholder:"DIR" help:"Take v2.wasm, v3-bad.wasm and so on from this folder, and do not build them."`
	Faults   string        `placeholder:"FILE" help:"Follow this file, to which you add a line such as 'isolate A' before you inject a fault, and 'undo isolate A' after you end it."`
	Restored string        `placeholder:"DIR" help:"You will destroy the cluster during the load, and restore it. Wait for DIR/restored.json and DIR/operator, and check that cluster's accounts."`
	Drift    time.Duration `default:"100ms" help:"How far another machine's clock may gain or lose on this one's during the load."`
}

func (c *checkCommand) Run(ctx context.Context) error {
	file, fileErr := c.read()
	config, configErr := c.config()
	if err := errors.Join(fileErr, configErr); err != nil {
		return err
	}
	debug.SetMemoryLimit(size.Memory() / 4 * 3) // the model may fill half of a small machine
	debug.SetGCPercent(400)                     // and each collection has to mark all of it
	listener, err := net.Listen("tcp", c.Listen)
	if err != nil {
		return err
	}
	checker := drill.Checker{Options: c.options(file), Operator: config, Listener: listener, Shares: c.Shares, Drift: c.Drift, Modules: c.Modules, Faults: c.Faults, Restored: c.Restored}
	if c.Floor != "" {
		checker.FloorCallers = int(c.Stations)
		if checker.Floor, err = net.Listen("tcp", c.Floor); err != nil {
			return err
		}
	}
	return c.present(checker.Run(ctx))
}

type loadCommand struct {
	workloadFlags
	wayFlags
	clusterFlags
	Share   int      `required:"" help:"Which share this is, from 0."`
	Checker string   `required:"" placeholder:"HOST:PORT" help:"Where the checker listens."`
	Gateway []string `placeholder:"HOST:PORT" help:"For --via gy or chf: a gateway. Repeat it for each, starting with this site's, in the order in which to fail over."`
}

func (c *loadCommand) Run(ctx context.Context) error {
	file, fileErr := c.read()
	config, configErr := c.config()
	if err := errors.Join(fileErr, configErr); err != nil {
		return err
	}
	if c.via(nil).ByGateway() != (len(c.Gateway) > 0) {
		return errors.New("--gateway goes with --via gy or chf, and they need it")
	}
	return drill.Share{File: file, Via: c.via(map[string][]string{c.Site: c.Gateway}), Caller: config, Checker: c.Checker, Number: c.Share, Of: c.Shares}.Run(ctx)
}
