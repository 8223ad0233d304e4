package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"

	"example.com/rulebook/internal/archive"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/size"
)

const (
	devFolder   = ".rulebook"
	devPort     = 7100
	devReplicas = 3
	// Peer ports lie this far above client ports, and so all lie below --port plus 100.
	mostDevReplicas = 50

	clockStill, clockRunning = "still", "running"
)

type devCommand struct {
	Rules        string        `xor:"start" placeholder:"RULES" help:"Version 1 of a new cluster: a Go package folder or a .wasm file."`
	Restore      string        `xor:"start" placeholder:"PLACE" help:"Make the new cluster from a backup or an archive instead."`
	Dir          string        `default:".rulebook" placeholder:"DIR" help:"Where the cluster is kept (default ${default})."`
	Replicas     int           `placeholder:"N" help:"How many replicas there are (default 3, or as before). A cluster that has another number gains or loses voters as it runs."`
	Port         int           `placeholder:"P" help:"The first client port (default 7100, or as before). All ports lie below P+100."`
	RestartAfter time.Duration `default:"5s" placeholder:"TIME" help:"How long a replica that dies stays down (default ${default})."`
	// Clock, if it is still, keeps a restored copy's reads at the balances of its state. It is off for the latest state, since no timer
	// or expiry then falls due. Set it to look into a backup. It gains no speed. See journal/bugs/a-past-copy-shows-a-later-balance.md.
	Clock string `enum:"still,running," default:"" placeholder:"still|running" help:"Whether a restored cluster's time stands still at its state's, or goes on to the present (default still if a past state is chosen, or as before)."`
	sheetFiles
	restoring
	importing
}

func (*devCommand) Help() string {
	return `Each replica is a process of its own, with its own disk, on loopback and without credentials. A line that starts with "ready" says that they answer. Ctrl-C stops them all, and running dev again on the same folder resumes where it stopped. To start afresh, remove that folder.

Other commands find a cluster in .rulebook by themselves, when they are run beside that folder.

A copy of an archive's past state has a clock that stands still, so its reads give the balances of that time.

	rulebook dev --rules examples/lanterna/v1
	rulebook dev --rules ./rules --replicas 7 --dir /tmp/trial --port 8100
	rulebook dev --rules ./rules --import accounts.csv --expect money=3213117996953
	rulebook dev --restore monday.backup --clock still --replicas 7 --dir /tmp/copy
	rulebook dev --restore /mnt/archive --until-index 81000 --dir /tmp/then`
}

func (c *devCommand) Run(ctx context.Context, out *output) error {
	if c.CancelSchedule && c.Restore == "" {
		return errors.New("--cancel-schedule goes with --restore. In a cluster that runs, use `rulebook cancel`")
	}
	if c.Import != "" && c.Rules == "" {
		return errors.New("--import goes with --rules, which must have the layouts of its entries")
	}
	if c.Pause && c.Restore == "" && c.Import == "" {
		return errors.New("--pause goes with --restore or --import. In a cluster that runs, use `rulebook timers pause` and `rulebook migration pause`")
	}
	if c.Clock == clockStill && c.Restore == "" {
		return errors.New("--clock still goes with --restore. A cluster that was restored so keeps its time until it is resumed with --clock running")
	}
	if c.chosen() && c.Restore == "" {
		return errors.New("an index, a time or a version to go back to needs an archive: name one with --restore")
	}
	if len(c.Sheets) > 0 && c.Rules == "" {
		return errors.New("--sheet goes with --rules: change the sheets of a running cluster with `rulebook upgrade --sheet`")
	}
	fill, err := c.filler(ctx, out, c.Pause)
	if err != nil {
		return err
	}
	dir, err := openFolder(c.Dir)
	if err != nil {
		return err
	}
	defer dir.close()
	prepare := func(ctx context.Context, out *output, dir *folder) (cluster.File, error) {
		return c.create(ctx, out, dir, fill)
	}
	if exists(dir.join(cluster.FileName)) {
		prepare = c.resume
	}
	file, err := prepare(ctx, out, dir)
	if err != nil {
		return err
	}
	s := &supervisor{dir: dir, file: file, wanted: cmp.Or(c.Replicas, len(file.Present())), out: out, restartAfter: c.RestartAfter}
	return s.run(ctx)
}

func (c *devCommand) create(ctx context.Context, out *output, dir *folder, fill node.Filler) (cluster.File, error) {
	if c.Rules == "" && c.Restore == "" {
		return cluster.File{}, fmt.Errorf("there is no cluster in %s to resume: pass --rules to make one", c.Dir)
	}
	replicas, err := placeReplicas(cmp.Or(c.Replicas, devReplicas), cmp.Or(c.Port, devPort))
	if err != nil {
		return cluster.File{}, err
	}
	file, err := cluster.New(replicas)
	if err != nil {
		return file, err
	}
	if c.Restore != "" {
		file.ID += cluster.RestoredSuffix
	}
	out.say("making a cluster in %s, from %s", c.Dir, cmp.Or(c.Restore, "the rules in "+c.Rules))
	err = dir.fill(ctx, func(draft string) (err error) {
		if c.Restore != "" {
			var point archive.Point
			point, err = c.restore(ctx, out, c.checker(out), c.Restore, draft, file, nil, nil)
			file.StillAt = c.stillAt(point)
		} else {
			err = c.createDisks(ctx, out, draft, file, c.Rules, firstQuotas(size.Memory(), len(replicas)).Limits(), []string{cluster.Developer}, fill)
		}
		if err != nil {
			return err
		}
		return file.Save(filepath.Join(draft, cluster.FileName))
	})
	return file, err
}

// stillAt returns the time at which a restored cluster's clock stands, or zero if it runs.
// With a running clock, the first read of a past state would renew and expire all that has fallen due since.
func (c *devCommand) stillAt(restored archive.Point) time.Time {
	switch {
	case c.Clock == clockRunning || c.Clock == "" && !c.chosen():
		return time.Time{}
	case c.UntilTime != nil:
		return c.UntilTime.UTC()
	case restored.Index == 0: // no command has brought a time yet
		return time.Time{}
	}
	return restored.Time
}

func (c *devCommand) resume(_ context.Context, out *output, dir *folder) (cluster.File, error) {
	file, err := loadDevCluster(c.Dir)
	if err != nil {
		return file, err
	}
	if c.Restore != "" {
		return file, fmt.Errorf("there is a cluster in %s already, and a restore replaces nothing: choose another --dir", c.Dir)
	}
	if c.Import != "" {
		return file, fmt.Errorf("there is a cluster in %s already, and an import only starts a new one: choose another --dir, or leave out --import to resume", c.Dir)
	}
	if c.Clock == clockRunning {
		file.StillAt = time.Time{}
	}
	for _, r := range file.Replicas {
		file, _ = node.LatestFile(file, cluster.DataDir(c.Dir, r.Name)) // a copy that cannot be read leaves it as it is
	}
	if err := checkSize(cmp.Or(c.Replicas, len(file.Present())), cmp.Or(c.Port, portOf(file.Replicas[0]))); err != nil {
		return file, err
	}
	if c.Port != 0 {
		movePorts(file.Replicas, c.Port)
	}
	if err = checkPorts(file.Present()); err == nil {
		err = file.Save(dir.join(cluster.FileName))
	}
	if err == nil {
		out.say("resuming the cluster in %s, with the rules that it has; `rulebook upgrade` changes them, and removing that folder starts afresh", c.Dir)
	}
	return file, err
}

// loadDevCluster refuses any cluster that was meant to have credentials.
func loadDevCluster(dir string) (cluster.File, error) {
	file, err := cluster.Load(filepath.Join(dir, cluster.FileName))
	if err != nil {
		return file, err
	}
	for _, r := range file.Replicas {
		local := strings.HasPrefix(r.Client, loopback+":") && strings.HasPrefix(r.Peer, loopback+":")
		if !local || exists(filepath.Join(dir, cluster.KeyFile)) || exists(filepath.Join(dir, r.Name, cluster.KeyFile)) {
			return file, fmt.Errorf("the cluster in %s was not made by dev: run its replicas with `rulebook serve`", dir)
		}
	}
	return file, nil
}

// placeReplicas names n replicas, and gives them ports that are free.
func placeReplicas(n, port int) ([]cluster.Replica, error) {
	if err := checkSize(n, port); err != nil {
		return nil, err
	}
	replicas := make([]cluster.Replica, n)
	for i := range replicas {
		replicas[i] = devReplica(i+1, port+i)
	}
	return replicas, checkPorts(replicas)
}

func checkSize(n, port int) error {
	if n < 1 || n > mostDevReplicas {
		return fmt.Errorf("--replicas must be from 1 to %d", mostDevReplicas)
	}
	if most := 1<<16 - mostDevReplicas - n; port < 1 || port > most {
		return fmt.Errorf("--port must be from 1 to %d", most)
	}
	return nil
}

// movePorts shifts every replica's ports alike, so that the first replica's is the given one.
func movePorts(replicas []cluster.Replica, first int) {
	shift := first - portOf(replicas[0])
	for i, r := range replicas {
		replicas[i] = devReplica(i+1, portOf(r)+shift)
		replicas[i].Name, replicas[i].Stage = r.Name, r.Stage
	}
}

func checkPorts(replicas []cluster.Replica) error {
	for _, r := range replicas {
		for _, address := range []string{r.Client, r.Peer} {
			listener, err := net.Listen("tcp", address)
			if err != nil {
				return fmt.Errorf("%w: stop what is using that port, or choose another --port", err)
			}
			listener.Close()
		}
	}
	return nil
}

// devReplicaCommand is what dev runs in each child. Its standard input is a
// pipe that only dev holds open, so it ends when dev does, however dev ends.
type devReplicaCommand struct {
	Dir  string `arg:""`
	Name string `arg:""`
}

func (c *devReplicaCommand) Run(ctx context.Context, out *output) error {
	if info, err := os.Stdin.Stat(); err != nil || info.Mode()&os.ModeNamedPipe == 0 {
		return errors.New("only `rulebook dev` may run a replica without credentials")
	}
	go func() {
		io.Copy(io.Discard, os.Stdin)
		os.Exit(1)
	}()
	file, err := loadDevCluster(c.Dir)
	if err != nil {
		return err
	}
	self, ok := file.Number(c.Name)
	if !ok {
		return fmt.Errorf("the cluster in %s has no replica %s", c.Dir, c.Name)
	}
	return serve(ctx, "", "", node.Config{File: file, Self: self, Data: cluster.DataDir(c.Dir, c.Name), Log: out.logger()})
}
