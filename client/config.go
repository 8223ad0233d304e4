package client

import (
	"context"
	"net"
	"os"
	"time"

	"example.com/rulebook/internal/cluster"
)

// Replica is a place to send commands.
type Replica struct {
	Name    string // defaults to the address
	Site    string
	Address string // host:port
	// Observer marks a replica without a vote. It serves as any other does, but cannot change the rules.
	Observer bool
}

// Credentials prove who the client is, and recognise its cluster.
type Credentials = cluster.Credentials

// Config says where the cluster is. Any number of clients may share one.
type Config struct {
	Replicas []Replica
	// Credentials are nil only for a cluster started by `rulebook dev`.
	Credentials *Credentials
	// Site is where this client is. It picks one replica there at random, uses
	// others only while that one does not serve, and then returns.
	Site string

	// Pinned keeps the client to these Replicas. Otherwise it follows the changes of voters: it forgets those that are removed, and learns of new ones.
	// It is off because a pinned client is stranded once its voters have moved. Set it to ask particular replicas, or if only those can be reached.
	// Its gain was not measured. See journal/changing-the-voters.md.
	Pinned bool

	// Timeout is how long a command is tried, and how long the cluster keeps its
	// receipt. The default is a minute.
	Timeout time.Duration
	// MaxOutstanding bounds the unanswered commands. Those beyond it fail at once,
	// as "overloaded". The default is 65,536.
	MaxOutstanding int
	// MaxConnections bounds the open connections, for a program that holds thousands of clients.
	// Fewer mean fewer standbys, and so a slower move to another site. The default is 7, and the
	// least 3. Only commands and requests that name their replica can open more, and a client
	// that makes requests such as Status or Upgrade has a second connection to each replica that it asks.
	MaxConnections int
	// Dial replaces the plain TCP dialler.
	Dial func(ctx context.Context, to Replica) (net.Conn, error)
	// OnAttempt hears of every attempt at a command as it ends. It must be quick,
	// and may be called from several goroutines at once.
	OnAttempt func(Attempt)
}

// Addresses returns the configuration for replicas known only by host:port.
func Addresses(addresses ...string) Config {
	var config Config
	for _, address := range addresses {
		config.Replicas = append(config.Replicas, Replica{Address: address})
	}
	return config
}

// Load returns the configuration in a credentials folder, or in a cluster file,
// which gives the replicas but no credentials.
func Load(path string) (Config, error) {
	if info, err := os.Stat(path); err == nil && !info.IsDir() {
		file, err := cluster.Load(path)
		return Config{Replicas: replicasOf(file)}, err
	}
	credentials, err := cluster.LoadCredentials(path)
	if err != nil {
		return Config{}, err
	}
	return Config{Replicas: replicasOf(credentials.File), Credentials: credentials}, nil
}

func replicasOf(file cluster.File) []Replica {
	var replicas []Replica
	for i, r := range file.All() {
		replicas = append(replicas, Replica{Name: r.Name, Site: r.Site, Address: r.Client, Observer: i >= len(file.Present())})
	}
	return replicas
}

// Split returns the configuration with only its voters, and the observers apart.
func (config Config) Split() (voters Config, observers []Replica) {
	voters = config
	voters.Replicas = nil
	for _, r := range config.Replicas {
		if r.Observer {
			observers = append(observers, r)
		} else {
			voters.Replicas = append(voters.Replicas, r)
		}
	}
	return voters, observers
}
