package diameter

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strings"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
)

// greetingTime bounds the TLS handshake and the capabilities exchange together.
const greetingTime = 10 * time.Second

// A Peer is a node that may connect, and where from.
type Peer struct {
	Host    string       // its Origin-Host
	Network netip.Prefix // anywhere, if it is not valid
}

// UnmarshalText reads HOST, HOST@ADDRESS or HOST@NETWORK/BITS.
func (p *Peer) UnmarshalText(text []byte) error {
	host, network, limited := strings.Cut(string(text), "@")
	*p = Peer{Host: host}
	if address, err := netip.ParseAddr(network); err == nil {
		p.Network = netip.PrefixFrom(address, address.BitLen())
	} else {
		p.Network, _ = netip.ParsePrefix(network) // checked below
	}
	if host == "" || limited && !p.Network.IsValid() {
		return fmt.Errorf("%q is not a peer: write its Origin-Host, as in pgw1.example.net or pgw1.example.net@10.1.0.0/16", text)
	}
	return nil
}

func (p Peer) mayBeAt(address netip.Addr) bool {
	return !p.Network.IsValid() || p.Network.Contains(address)
}

func addressOf(a net.Addr) netip.Addr {
	address, _ := netip.ParseAddrPort(a.String()) // the zero address is in no network
	return address.Addr().Unmap().WithZone("")
}

func (c *Conn) withCapabilities(m *Message) *Message {
	m.Add(
		hostIPAddress.Text(string(datatype.Address(addressOf(c.socket.LocalAddr()).AsSlice()).Serialize())),
		vendorID.Number(0),
		productName.Text("Lanterna Gy"),
		supportedVendorID.Number(Vendor3GPP),
		AuthApplicationID.Number(Application),
		vendorApplication.Group(vendorID.Number(Vendor3GPP), AuthApplicationID.Number(Application)),
	)
	return m
}

// speaksCreditControl reports whether capabilities name that application, or relaying.
func speaksCreditControl(capabilities AVPs) bool {
	for id := range capabilities.All(AuthApplicationID) {
		if n := id.Number(); n == Application || n == relay {
			return true
		}
	}
	for group := range capabilities.All(vendorApplication) {
		if speaksCreditControl(group.Members()) {
			return true
		}
	}
	return capabilities.Number(acctApplicationID) == relay
}

// greet answers a new connection's first message, and returns an error unless it may go on.
func (c *Conn) greet(allowed func(host string) bool) error {
	c.socket.SetDeadline(time.Now().Add(greetingTime))
	defer c.socket.SetDeadline(time.Time{})
	request, err := c.reader.Read()
	if err != nil {
		return err
	}
	if !isRequest(request) || request.Header.CommandCode != diam.CapabilitiesExchange {
		return errors.New("its first message was not a capabilities exchange request")
	}
	c.Peer = request.AVP.Text(OriginHost)
	result, refusal := c.judge(request, allowed)
	answer := c.withCapabilities(c.local.Answer(request, result))
	if refusal != nil {
		answer.Add(ErrorMessage.Text(refusal.Error()))
	}
	_, err = answer.WriteTo(c.socket)
	return cmp.Or(refusal, err)
}

func (c *Conn) judge(request *Message, allowed func(host string) bool) (result uint32, refusal error) {
	switch {
	case request.DecodeErr != nil:
		return diam.InvalidAVPLenght, errors.New("an AVP has the wrong length")
	case c.Peer == "":
		return diam.MissingAVP, errors.New("there is no Origin-Host")
	case !allowed(c.Peer):
		return diam.UnknownPeer, errors.New("this Origin-Host is not allowed, or not from this address")
	case !c.certifies(c.Peer):
		return diam.UnknownPeer, errors.New("the certificate does not name the Origin-Host")
	case !speaksCreditControl(request.AVP):
		return diam.NoCommonApplication, errors.New("only credit control, application 4, is served here")
	}
	return diam.Success, nil
}

// certifies reports whether the peer's certificate, if it was asked for one, names a host.
func (c *Conn) certifies(host string) bool {
	secure, ok := c.socket.(*tls.Conn)
	if !ok {
		return true
	}
	certificates := secure.ConnectionState().PeerCertificates
	return len(certificates) == 0 || certificates[0].VerifyHostname(host) == nil
}

// Open exchanges capabilities as the client, over a socket that it then owns. Call Run next.
func Open(ctx context.Context, socket net.Conn, local Node, watchdog time.Duration) (*Conn, error) {
	c := newConn(socket, local, watchdog)
	defer context.AfterFunc(ctx, c.Close)()
	if err := c.introduce(); err != nil {
		c.Close()
		return nil, fmt.Errorf("exchanging capabilities with %v: %w", socket.RemoteAddr(), cmp.Or(ctx.Err(), err))
	}
	return c, nil
}

func (c *Conn) introduce() error {
	c.socket.SetDeadline(time.Now().Add(greetingTime))
	defer c.socket.SetDeadline(time.Time{})
	if _, err := c.withCapabilities(c.local.Request(diam.CapabilitiesExchange, 0, "")).WriteTo(c.socket); err != nil {
		return err
	}
	m, err := c.reader.Read()
	if err != nil {
		return err
	}
	answer := m.AVP
	if result := answer.Number(ResultCode); result != diam.Success {
		return fmt.Errorf("result %d: %s", result, answer.Text(ErrorMessage))
	}
	c.Peer = answer.Text(OriginHost)
	return nil
}
