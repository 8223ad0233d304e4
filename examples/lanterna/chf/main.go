// Chf is Lanterna's charging function for a 5G core. README.md says how to run it.
package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/internal/decimal"
	"example.com/rulebook/internal/server/budget"
	"example.com/rulebook/internal/text"
)

type options struct {
	Listen  string `group:"5G" default:"127.0.0.1:8090" placeholder:"HOST:PORT" help:"Where the network's functions connect (default ${default})."`
	Peer    []peer `group:"5G" placeholder:"NAME|NETWORK" help:"Admit only a function whose certificate has this name, or whose address is in this network; repeat it for each."`
	TLSCert string `group:"5G" and:"tls" name:"tls-cert" placeholder:"FILE" help:"Speak TLS, with this certificate. Only a dev cluster's gateway may do without."`
	TLSKey  string `group:"5G" and:"tls" name:"tls-key" placeholder:"FILE" help:"The certificate's key."`
	TLSCA   string `group:"5G" name:"tls-ca" placeholder:"FILE" help:"Require of each function a certificate from these authorities, and trust them for the NRF's."`

	NRF       string `group:"Registration" name:"nrf" placeholder:"URL" help:"Register with this NRF, such as https://nrf.example.net:8000, and send it heartbeats."`
	Advertise string `group:"Registration" placeholder:"HOST:PORT" help:"Where the NRF says that this gateway is. The default is --listen."`
	// Free5GC is off because 3GPP's apiPrefix is a path, which other functions would append to the address.
	// Set it if the SMF is free5GC's, which finds a CHF by that member alone. It gains no speed. See journal/the-5g-gateway.md.
	Free5GC bool `group:"Registration" name:"free5gc" help:"Register the gateway's whole URL as its apiPrefix, which is where free5GC's SMF looks for it."`

	Reading nchf.Options `embed:""`
	charging.Options
}

// A peer is one value of --peer.
type peer struct {
	name    string
	network netip.Prefix
}

// UnmarshalText is called by kong.
func (p *peer) UnmarshalText(text []byte) error {
	if ip, err := netip.ParseAddr(string(text)); err == nil {
		p.network = netip.PrefixFrom(ip, ip.BitLen())
	} else if p.network, err = netip.ParsePrefix(string(text)); err != nil {
		if p.name = string(text); p.name == "" || strings.ContainsAny(p.name, "/@: ") {
			return fmt.Errorf("%q is neither a name such as smf.example.net, nor a network such as 10.1.0.0/16", text)
		}
	}
	return nil
}

func (p peer) admits(from *net.TCPAddr, state *tls.ConnectionState) bool {
	if p.name == "" {
		return p.network.Contains(from.AddrPort().Addr().Unmap().WithZone(""))
	}
	return len(state.VerifiedChains) > 0 && state.PeerCertificates[0].VerifyHostname(p.name) == nil
}

func main() {
	var o options
	command := kong.Parse(&o, kong.Name("chf"), decimal.Integers(), kong.Description("Serves 5G converged charging from a Rulebook cluster that runs Lanterna's rules."))
	command.FatalIfErrorf(o.Run("chf", o.serve))
}

// Validate is called by kong.
func (o *options) Validate() error {
	nrf, err := url.Parse(o.NRF)
	switch {
	case o.TLSCert == "" && (o.Credentials != "" || o.TLSCA != ""):
		return errors.New("only a dev cluster's gateway speaks plain HTTP/2: pass --tls-cert and --tls-key")
	case o.TLSCA == "" && len(o.Peer) == 0 && !charging.IsLoopback(o.Listen):
		return fmt.Errorf("other machines could reach %s, and charge any account: say who may, with --tls-ca or --peer", o.Listen)
	case o.NRF != "" && (err != nil || nrf.Host == "" || nrf.Scheme != "http" && nrf.Scheme != "https"):
		return errors.New("--nrf must be a URL such as https://nrf.example.net:8000")
	case o.NRF == "" && (o.Advertise != "" || o.Free5GC):
		return errors.New("--advertise and --free5gc go with --nrf")
	}
	for _, p := range o.Peer {
		if p.name != "" && o.TLSCA == "" {
			return fmt.Errorf("without --tls-ca anyone could claim to be %s: pass that, or give --peer a network such as 10.1.0.0/16", p.name)
		}
	}
	return o.Check()
}

func (o *options) serve(ctx context.Context, core *charging.Gateway, log *slog.Logger) error {
	inward, outward, err := o.security()
	if err != nil {
		return err
	}
	s := &server{
		core: core, reading: o.Reading, tls: inward, peers: o.Peer, log: log, complain: rate.Sometimes{Interval: time.Second},
		memory: budget.New(256*nchf.MaxBody + int64(o.MaxPending)<<14),
	}
	prometheus.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "chf_peer_connections", Help: "Open connections of admitted functions."},
		func() float64 { return float64(s.connected.Load()) },
	))
	listener, err := net.Listen("tcp", o.Listen)
	if err != nil {
		return err
	}
	// That has shown any mistake in the address. Until it can answer, the gateway refuses connections, so that peers try another at once.
	listener.Close()
	o.Listen = listener.Addr().String() // the system may have chosen the port
	at, err := o.endpoint(s.scheme())
	if err != nil {
		return err
	}
	if err := core.Await(ctx); err != nil || ctx.Err() != nil {
		return err
	}
	if listener, err = net.Listen("tcp", o.Listen); err != nil {
		return err
	}
	var registering sync.WaitGroup
	defer registering.Wait()
	if o.NRF != "" {
		r := newRegistration(strings.TrimRight(o.NRF, "/"), at, outward, core.Check, log)
		prometheus.MustRegister(r.registered)
		registering.Go(func() { r.keep(ctx) })
	}
	fmt.Printf("ready: serving %s://%v%s\n", s.scheme(), listener.Addr(), nchf.Path)
	s.serve(core.DrainAfter(ctx), listener)
	return nil
}

// security returns the settings of TLS for the network's functions, and for calling the NRF. Both are nil without a certificate.
func (o *options) security() (inward, outward *tls.Config, _ error) {
	if o.TLSCert == "" {
		return nil, nil, nil
	}
	certificate, err := text.ReadKeyPair(o.TLSCert, o.TLSKey)
	if err != nil {
		return nil, nil, fmt.Errorf("reading --tls-cert and --tls-key: %w", err)
	}
	outward = &tls.Config{Certificates: []tls.Certificate{certificate}}
	inward = &tls.Config{Certificates: outward.Certificates, NextProtos: []string{"h2"}}
	if o.TLSCA != "" {
		if outward.RootCAs, err = text.ReadAuthorities(o.TLSCA); err != nil {
			return nil, nil, fmt.Errorf("reading --tls-ca: %w", err)
		}
		inward.ClientCAs, inward.ClientAuth = outward.RootCAs, tls.RequireAndVerifyClientCert
	}
	return inward, outward, nil
}

func (o *options) endpoint(scheme string) (endpoint, error) {
	address := cmp.Or(o.Advertise, o.Listen)
	host, digits, _ := net.SplitHostPort(address) // which are empty after an error
	port, err := strconv.ParseUint(digits, 10, 16)
	if o.NRF != "" && (err != nil || port == 0 || host == "" || net.ParseIP(host).IsUnspecified()) {
		return endpoint{}, fmt.Errorf("the NRF cannot send anyone to %s: pass --advertise, with this gateway's HOST:PORT", address)
	}
	at := endpoint{scheme: scheme, host: host, port: uint16(port)}
	if o.Free5GC {
		at.prefix = scheme + "://" + address
	}
	return at, nil
}
