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
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/examples/lanterna/gy/gateway"
	"example.com/rulebook/internal/decimal"
	"example.com/rulebook/internal/text"
)

type options struct {
	Listen      string          `group:"Diameter" default:"127.0.0.1:3868" placeholder:"HOST:PORT" help:"Where peers connect (default ${default})."`
	Peer        []diameter.Peer `group:"Diameter" placeholder:"HOST[@NETWORK]" help:"The Origin-Host of a peer that may connect, and where from; repeat it for each. With none, any peer on this machine may."`
	OriginHost  string          `group:"Diameter" placeholder:"NAME" help:"This gateway's own name, which no other may share. The default is made of the machine's name, the port and the realm."`
	OriginRealm string          `group:"Diameter" default:"lanterna.example" placeholder:"NAME" help:"The realm of all the gateways (default ${default})."`
	Watchdog    time.Duration   `group:"Diameter" default:"30s" placeholder:"TIME" help:"Probe a peer after this much silence, and drop it after as much again (default ${default})."`
	// TLSCert, with the two flags after it, proves who each peer is, and hides the traffic. It is off because each peer needs a certificate.
	// Set it unless the network between them is trusted. Neither its gain nor its cost was measured. See journal/diameter.md.
	TLSCert string `group:"Diameter" and:"tls" name:"tls-cert" placeholder:"FILE" help:"Speak TLS, with this certificate."`
	TLSKey  string `group:"Diameter" and:"tls" name:"tls-key" placeholder:"FILE" help:"The certificate's key."`
	TLSCA   string `group:"Diameter" and:"tls" name:"tls-ca" placeholder:"FILE" help:"The authorities that sign peers' certificates. Each peer's must name its Origin-Host."`

	charging.Options
	// AcceptUndated serves networks that send no Event-Timestamp. It is off because a late copy of an undated request can be charged again.
	// Set it only if the network cannot be made to send dates. See journal/gateway-units-and-dates.md.
	AcceptUndated bool `group:"Charging, the same at every gateway" help:"Serve events and initial requests that have no Event-Timestamp. A copy that comes after its account has forgotten it, as after a day or 256 more events, is then charged again."`
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Name("gy"), decimal.Integers(), kong.Description("Serves Diameter credit control from a Rulebook cluster that runs Lanterna's rules."))
	command.FatalIfErrorf(o.Run("gy", o.serve))
}

// Validate is called by kong.
func (o *options) Validate() error {
	if err := o.Options.Check(); err != nil {
		return err
	}
	if o.Watchdog <= 0 {
		return errors.New("--watchdog must be above zero")
	}
	for _, peer := range o.Peer {
		if o.TLSCert == "" && !peer.Network.IsValid() && !charging.IsLoopback(o.Listen) {
			return fmt.Errorf("without TLS anyone could claim to be %s: say where it connects from, as in --peer %[1]s@10.1.0.0/16", peer.Host)
		}
	}
	if len(o.Peer) == 0 && !charging.IsLoopback(o.Listen) {
		return fmt.Errorf("other machines could reach %s: name each peer that may connect, with --peer", o.Listen)
	}
	return nil
}

func (o *options) serve(ctx context.Context, core *charging.Gateway, log *slog.Logger) error {
	listener, err := o.listen()
	if err != nil {
		return err
	}
	// That has shown any mistake in the options. Until it can answer, the gateway refuses connections, so that peers try another at once.
	listener.Close()
	o.Listen = listener.Addr().String() // the system may have chosen the port
	node := o.node(listener.Addr().(*net.TCPAddr).Port)
	g := &gateway.Gateway{Core: core, Node: node, AcceptUndated: o.AcceptUndated}
	server := &diameter.Server{Node: node, Peers: o.Peer, Watchdog: o.Watchdog, Handle: g.Handle, Log: log}
	prometheus.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "gy_peer_connections", Help: "Open connections that have exchanged capabilities."},
		func() float64 { return float64(server.Connected()) },
	))
	if err := core.Await(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	if listener, err = o.listen(); err != nil {
		return err
	}
	fmt.Printf("ready: %s listens on %v\n", node.Host, listener.Addr())
	server.Serve(core.DrainAfter(ctx), listener)
	return nil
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
