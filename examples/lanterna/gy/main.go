// Gy is Lanterna's Diameter credit-control server. README.md says how to run it.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/examples/lanterna/gy/gateway"
	"example.com/rulebook/internal/decimal"
	"example.com/rulebook/internal/logs"
	"example.com/rulebook/internal/text"
)

type options struct {
	Listen         string          `group:"Diameter" default:"127.0.0.1:3868" placeholder:"HOST:PORT" help:"Where peers connect (default ${default})."`
	Peer           []diameter.Peer `group:"Diameter" placeholder:"HOST[@NETWORK]" help:"The Origin-Host of a peer that may connect, and where from; repeat it for each. With none, any peer on this machine may."`
	OriginHost     string          `group:"Diameter" placeholder:"NAME" help:"This gateway's own name, which no other may share. The default is made of the machine's name, the port and the realm."`
	OriginRealm    string          `group:"Diameter" default:"lanterna.example" placeholder:"NAME" help:"The realm of all the gateways (default ${default})."`
	Watchdog       time.Duration   `group:"Diameter" default:"30s" placeholder:"TIME" help:"Probe a peer after this much silence, and drop it after as much again (default ${default})."`
	QuotaThreshold int64           `group:"Diameter" default:"20" placeholder:"PERCENT" help:"Have clients ask for more when so much of a grant is left, from 0 for no threshold to 50 (default ${default})."`
	// TLSCert, with the two flags after it, proves who each peer is, and hides the traffic. It is off because each peer needs a certificate.
	// Set it unless the network between them is trusted. Neither its gain nor its cost was measured. See journal/diameter.md.
	TLSCert string `group:"Diameter" and:"tls" name:"tls-cert" placeholder:"FILE" help:"Speak TLS, with this certificate."`
	TLSKey  string `group:"Diameter" and:"tls" name:"tls-key" placeholder:"FILE" help:"The certificate's key."`
	TLSCA   string `group:"Diameter" and:"tls" name:"tls-ca" placeholder:"FILE" help:"The authorities that sign peers' certificates. Each peer's must name its Origin-Host."`

	Addr        []string      `group:"Cluster" env:"RULEBOOK_ADDR" placeholder:"HOST:PORT" help:"A replica to call; repeat it to fail over. The default is every replica that the credentials list, or else 127.0.0.1:7100."`
	Credentials string        `group:"Cluster" env:"RULEBOOK_CREDENTIALS" placeholder:"DIR" help:"A caller's folder. All gateways must use the same caller's name. A dev cluster needs none."`
	Site        string        `group:"Cluster" placeholder:"NAME" help:"Prefer the replicas of this site."`
	Timeout     time.Duration `group:"Cluster" default:"10s" placeholder:"TIME" help:"Answer 3004 to a request that has certainly not run after this long (default ${default})."`
	MaxPending  int           `group:"Cluster" default:"100000" placeholder:"N" help:"Answer 3004 at once while this many requests are waiting, or an eighth more for peers that have few (default ${default})."`
	MaxWait     time.Duration `group:"Cluster" default:"2s" placeholder:"TIME" help:"Answer 3004 at once to a peer while any of its requests has waited this long (default ${default})."`
	KeepEvents  time.Duration `group:"Cluster" default:"5m" placeholder:"TIME" help:"For at least this long, a copy of an event gets the first answer (default ${default}, at most 25h)."`

	HomeMCC     []string      `group:"Charging, the same at every gateway" name:"home-mcc" default:"001,999" placeholder:"CODE" help:"The mobile country codes of the home zone (default ${default})."`
	RatingGroup []ratingGroup `group:"Charging, the same at every gateway" placeholder:"N=SERVICE" help:"Charge a rating group as data, voice or sms, whatever the Service-Context-Id says; repeat it for each. Entries with no Rating-Group are in group 0."`
	// NewTerms lets the two flags above change in a roll. It is off because a mistake in them would then bill wrongly, with only an error in the log.
	// Set it for that roll alone. It gains no speed. See journal/gateways-compare-terms.md.
	NewTerms bool `group:"Charging, the same at every gateway" help:"Make this gateway's --home-mcc and --rating-group the cluster's, in order to change those one gateway at a time."`
	// AcceptUndated serves networks that send no Event-Timestamp. It is off because a late copy of an undated request can be charged again.
	// Set it only if the network cannot be made to send dates. See journal/gateway-units-and-dates.md.
	AcceptUndated bool `group:"Charging, the same at every gateway" help:"Serve events and initial requests that have no Event-Timestamp. A copy that comes after its account has forgotten it, as after a day or 256 more events, is then charged again."`

	// Monitor serves probes and scrapers. It is off because it is one more port, which asks for no credentials.
	// Set it in production, on a private network. Its gain was not measured. See journal/diameter.md.
	Monitor string `placeholder:"HOST:PORT" help:"Serve /metrics, /readyz and /livez here."`
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Name("gy"), decimal.Integers(), kong.Description("Serves Diameter credit control from a Rulebook cluster that runs Lanterna's rules."))
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(400) // the heap is small and nearly all garbage, so collecting less often is cheap
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // so a second signal ends it at once
	command.FatalIfErrorf(o.run(ctx))
}

// Validate is called by kong.
func (o *options) Validate() error {
	if o.QuotaThreshold < 0 || o.QuotaThreshold > 50 {
		return errors.New("--quota-threshold must be from 0 to 50")
	}
	if o.Watchdog <= 0 || o.MaxWait <= 0 || o.MaxPending <= 0 {
		return errors.New("--watchdog, --max-wait and --max-pending must be above zero")
	}
	if o.Timeout <= 0 || o.Timeout > time.Minute {
		return errors.New("--timeout must be above zero, and at most a minute")
	}
	if o.KeepEvents < 5*time.Minute || o.KeepEvents > 25*time.Hour {
		return errors.New("--keep-events must be from 5m to 25h")
	}
	for _, peer := range o.Peer {
		if o.TLSCert == "" && !peer.Network.IsValid() && !isLoopback(o.Listen) {
			return fmt.Errorf("without TLS anyone could claim to be %s: say where it connects from, as in --peer %[1]s@10.1.0.0/16", peer.Host)
		}
	}
	if len(o.Peer) == 0 && !isLoopback(o.Listen) {
		return fmt.Errorf("other machines could reach %s: name each peer that may connect, with --peer", o.Listen)
	}
	return nil
}

func isLoopback(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err != nil || resolved.IP.IsLoopback() // listening will explain the error
}

func (o *options) run(ctx context.Context) error {
	stderr := logs.ToStderr(false)
	defer stderr.Flush()
	log := stderr.Logger
	logs.OutlastHangUps(log)
	terms, err := o.terms()
	if err != nil {
		return err
	}
	cluster, err := o.cluster()
	if err != nil {
		return err
	}
	defer cluster.Close()
	listener, err := o.listen()
	if err != nil {
		return err
	}
	// That has shown any mistake in the options. Until it can answer, the gateway refuses connections, so that peers try another at once.
	listener.Close()
	o.Listen = listener.Addr().String() // the system may have chosen the port
	node := o.node(listener.Addr().(*net.TCPAddr).Port)
	g := gateway.New(cluster, gateway.Config{Node: node, Terms: terms, NewTerms: o.NewTerms, Limits: gateway.Limits{Pending: o.MaxPending, Wait: o.MaxWait}, KeepEvents: o.KeepEvents, Threshold: o.QuotaThreshold, Log: log})
	server := &diameter.Server{Node: node, Peers: o.Peer, Watchdog: o.Watchdog, Handle: g.Handle, Log: log}
	if o.Monitor != "" {
		if err := monitor(ctx, o.Monitor, g, server); err != nil {
			return err
		}
	}
	if err := awaitCluster(ctx, g, log); err != nil || ctx.Err() != nil {
		return err
	}
	if listener, err = o.listen(); err != nil {
		return err
	}
	go g.WatchTerms(ctx)
	fmt.Printf("ready: %s listens on %v\n", node.Host, listener.Addr())

	serving, disconnect := context.WithCancel(context.Background())
	context.AfterFunc(ctx, func() {
		g.Drain()
		disconnect()
	})
	server.Serve(serving, listener)
	return nil
}

// awaitCluster returns once the cluster serves or ctx ends, or with an error that waiting will not mend.
func awaitCluster(ctx context.Context, g *gateway.Gateway, log *slog.Logger) error {
	for {
		err := g.Check(ctx)
		if err == nil {
			err = g.CheckTerms(ctx)
		}
		if failure, ok := errors.AsType[*client.Error](err); !ok || !failure.Retryable {
			return err
		}
		log.Warn("waiting for the cluster, and refusing connections until it serves", "error", err)
		select {
		case <-time.After(time.Second):
		case <-ctx.Done():
			return nil
		}
	}
}

func (o *options) cluster() (_ *client.Client, err error) {
	config := client.Addresses("127.0.0.1:7100")
	if o.Credentials != "" {
		if config, err = client.Load(o.Credentials); err != nil {
			return nil, err
		}
	}
	if len(o.Addr) > 0 {
		config.Replicas = client.Addresses(o.Addr...).Replicas
	}
	config.Site, config.Timeout = o.Site, o.Timeout
	config.MaxOutstanding = 2 * o.MaxPending // so that the gateway's own limit is the one that counts
	return client.New(config)
}

func (o *options) node(port int) diameter.Node {
	machine, _ := os.Hostname() // any name will do
	return diameter.Node{Host: cmp.Or(o.OriginHost, fmt.Sprintf("%s-%d.%s", cmp.Or(machine, "gy"), port, o.OriginRealm)), Realm: o.OriginRealm}
}

func (o *options) listen() (net.Listener, error) {
	if o.TLSCert == "" {
		return net.Listen("tcp", o.Listen)
	}
	certificate, err := text.ReadKeyPair(o.TLSCert, o.TLSKey)
	if err != nil {
		return nil, fmt.Errorf("reading --tls-cert and --tls-key: %w", err)
	}
	authorities, err := text.ReadAuthorities(o.TLSCA)
	if err != nil {
		return nil, fmt.Errorf("reading --tls-ca: %w", err)
	}
	return tls.Listen("tcp", o.Listen, &tls.Config{Certificates: []tls.Certificate{certificate}, ClientCAs: authorities, ClientAuth: tls.RequireAndVerifyClientCert})
}
