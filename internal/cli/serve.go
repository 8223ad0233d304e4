package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/logs"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/size"
)

const loopback = "127.0.0.1"

type serveCommand struct {
	Dir    string `required:"" placeholder:"DIR" help:"The replica's folder, made by init or restore, or an observer's, made by credentials."`
	Data   string `placeholder:"DIR" help:"Where its disk is, if not in DIR/data. An empty one is filled from the other replicas. One with a log or snapshots that no replica wrote is refused."`
	Listen string `placeholder:"HOST" help:"The host to listen on, such as 0.0.0.0, if not the one in the cluster file."`
	// Monitor serves probes and scrapers that have no certificate. It is off because anyone who reaches that port can read the counts.
	// Set it under an orchestrator or a balancer, on a private network. Its gain was not measured. See journal/console.md.
	Monitor string `placeholder:"HOST:PORT" help:"Also serve /metrics, /livez and /readyz here, without TLS or credentials."`
	FeedMiB uint16 `name:"feed-mib" placeholder:"N" help:"Keep this many MiB of the latest writes, for readers of the feed. The default is 256, but 64 on one core and more on over eight."`
	// Pprof shows where time and memory go. It is off because any user of the machine can then profile the replica.
	// Set it while you look into a slow one. Neither its gain nor its cost was measured. See journal/attacks.md.
	Pprof uint16 `placeholder:"PORT" help:"Serve Go's profiles at /debug/pprof/ on this loopback port."`

	// SnapshotEvery is for tests that must know which snapshot a replica holds. A long time lets the log fill the disk.
	SnapshotEvery time.Duration `hidden:""`
}

func (*serveCommand) Help() string {
	return `It listens on its two ports in the cluster file, with mutual TLS, and logs to standard error. SIGINT or SIGTERM makes it hand over the lead, answer what is under way, and stop. Killing it is safe too.

	rulebook serve --dir prod/a1`
}

func (c *serveCommand) Run(ctx context.Context, out *output) error {
	logs.OutlastHangUps(out.logger())
	credentials, err := cluster.LoadCredentials(c.Dir)
	if err != nil {
		return fmt.Errorf("%w\nA replica needs credentials: --dir must be one replica's folder, such as %s. Only `rulebook dev` runs without", err, memberFolder(c.Dir, "NAME"))
	}
	self, _ := credentials.File.Number(credentials.Name)
	if _, listed := credentials.File.Find(credentials.Name); !listed && self == 0 || !credentials.Role.IsReplica() {
		return fmt.Errorf("%s holds the credentials of %s, which is not a replica: name a replica's folder", c.Dir, credentials.Name)
	}
	if _, _, err := net.SplitHostPort(c.Listen); err == nil {
		return errors.New("--listen takes only a host, such as 0.0.0.0: the ports are those in the cluster file")
	}
	if _, _, err := net.SplitHostPort(c.Monitor); err != nil && c.Monitor != "" {
		return errors.New("--monitor takes HOST:PORT, such as 127.0.0.1:9100")
	}
	if c.Pprof != 0 {
		if err := serveProfiles(c.Pprof); err != nil {
			return err
		}
	}
	data := cmp.Or(c.Data, filepath.Join(c.Dir, cluster.DataFolder))
	if err := durable.OS.AdoptFiles(c.Dir); err != nil {
		return err
	}
	return serve(ctx, c.Listen, c.Monitor, node.Config{
		File: credentials.File, Self: self, Credentials: credentials,
		Folder: c.Dir, Data: data, Log: out.logger(), SnapshotEvery: c.SnapshotEvery, FeedBytes: int(c.FeedMiB) << 20,
	})
}

// serve runs a replica until ctx ends. It listens on host, and at monitor, unless they are empty.
func serve(ctx context.Context, host, monitor string, config node.Config) error {
	if err := durable.OS.Adopt(config.Data); err != nil {
		return err
	}
	// The state lies outside the heap, so a roomy one costs little memory, and
	// spares commands most collections.
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(300)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(max(status.HeapOf(size.Memory()), min(512<<20, size.Memory()/2))) // the rest is the state's
	}
	config.Log = config.Log.With("replica", config.Who().Name)
	return keepServing(ctx, config.Log, func() error { return serveOnce(ctx, host, monitor, config) })
}

// keepServing starts a replica again whenever it asks for that, or waits for room or for its own port.
func keepServing(ctx context.Context, log *slog.Logger, once func() error) error {
	var restartedAt, warnedAt time.Time
	for ctx.Err() == nil {
		switch err := once(); {
		case err == errRestart:
			restartedAt = time.Now()
		case errors.Is(err, syscall.EADDRINUSE) && time.Since(restartedAt) < portsFreeWithin:
			log.Info("waiting for its own port to come free")
			time.Sleep(pollEvery)
		case storage.IsFull(err):
			if time.Since(warnedAt) > time.Minute {
				log.Error("the disk is too full to start on. Free some bytes or inodes, and the replica will start by itself", "error", err)
				warnedAt = time.Now()
			}
			_ = pause(ctx, time.Second)
			restartedAt = time.Now()
		default:
			return err
		}
	}
	return nil
}

// portsFreeWithin is how long a replica that restarts itself waits for its ports. One may still be bound just after its listener was closed.
const portsFreeWithin = 30 * time.Second

var errRestart = errors.New("the replica starts again, on a disk that an operator has changed, or that has room again")

func serveOnce(ctx context.Context, host, monitor string, config node.Config) error {
	self := config.Who()
	clients, err := listen(host, self.Client)
	if err != nil {
		return err
	}
	defer clients.Close()
	if config.Peers, err = listen(host, self.Peer); err != nil {
		return err
	}
	n, err := node.Start(config)
	if err != nil {
		return err
	}
	defer n.Close()
	s := server.New(server.Config{
		Backend: n, Advice: n.Advice(), Recovery: n, Rehearser: n, Credentials: config.Credentials, Revocations: n.Revocations(), Book: n.Book(),
		Log: config.Log, Metrics: n.Metrics(),
	})
	defer s.Stop()
	failed := make(chan error, 2)
	if monitor != "" {
		plain := s.Monitor(monitor)
		defer plain.Close()
		go func() { failed <- fmt.Errorf("--monitor: %w", plain.ListenAndServe()) }()
	}
	go func() { failed <- s.Serve(clients) }()
	config.Log.Info("listening", "clients", clients.Addr(), "peers", config.Peers.Addr(), "cluster", config.File.ID, "binary", node.Binary())

	select {
	case err = <-failed:
	case <-n.Restarting():
		err = errRestart
	case <-n.Removed():
		config.Log.Warn("this voter was removed from the cluster, and will not start again")
	case <-ctx.Done():
	}
	config.Log.Info("stopping")
	n.Leave()
	return err
}

func listen(host, address string) (net.Listener, error) {
	own, port, _ := net.SplitHostPort(address) // the cluster file is valid
	listener, err := net.Listen("tcp", net.JoinHostPort(cmp.Or(host, own), port))
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return nil, fmt.Errorf("%w. Is the replica already running? If not, stop what is using that port", err)
	case err != nil:
		return nil, fmt.Errorf("%w. If that address is not this machine's own, pass one that is as --listen, or 0.0.0.0", err)
	}
	return listener, nil
}

// serveProfiles serves until the process ends.
func serveProfiles(port uint16) error {
	listener, err := net.Listen("tcp", loopbackPort(int(port)))
	if err != nil {
		return fmt.Errorf("--pprof: %w", err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	go http.Serve(listener, server.OnlyAsLoopback(mux))
	return nil
}

func loopbackPort(port int) string { return net.JoinHostPort(loopback, strconv.Itoa(port)) }
