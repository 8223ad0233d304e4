// Package network plays a mobile network's side of Diameter credit control, from the gateway's README and RFC 8506.
// It shares no code with the gateway but the Diameter library.
package network

import (
	"fmt"
	"net"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/fiorix/go-diameter/v4/diam/dict"
)

// Timeout is how long a peer waits for an answer before it hangs up.
const Timeout = 2 * time.Second

// The kinds of request, and the results that the audit expects.
const (
	Initial, Update, Termination, Event = 1, 2, 3, 4
	Success, TooBusy, NoCredit          = 2001, 3004, 4012
)

// Request is for seconds of a call, or if it is an Event for messages. The subscriber is abroad.
type Request struct {
	Session, Subscriber      string
	Kind, Number, Used, Want uint32
	Made                     time.Time
}

// Answer is what a gateway said.
type Answer struct {
	Result, Granted uint32
	Final           bool
}

// Peer sends one request at a time, to any of the gateways.
type Peer struct {
	name      string
	addresses []string
	conns     []net.Conn
}

// NewPeer returns a peer, which connects to a gateway when it first needs it.
func NewPeer(name string, gateways []string) *Peer {
	return &Peer{name: name, addresses: append([]string(nil), gateways...), conns: make([]net.Conn, len(gateways))}
}

// Close hangs up on every gateway.
func (p *Peer) Close() {
	for g := range p.conns {
		p.hangUp(g)
	}
}

func (p *Peer) hangUp(g int) {
	if p.conns[g] != nil {
		p.conns[g].Close()
		p.conns[g] = nil
	}
}

// Ask sends a request once, with the T flag if it is marked as a repeat.
func (p *Peer) Ask(gateway int, r Request, marked bool) (got Answer, err error) {
	defer func() {
		if err != nil {
			p.hangUp(gateway)
		}
	}()
	if p.conns[gateway] == nil {
		if err := p.connect(gateway); err != nil {
			return got, err
		}
	}
	m := p.creditControl(r)
	if marked {
		m.Header.CommandFlags |= diam.RetransmittedFlag
	}
	return exchange(p.conns[gateway], m)
}

func (p *Peer) connect(gateway int) (err error) {
	if p.conns[gateway], err = net.DialTimeout("tcp", p.addresses[gateway], Timeout); err != nil {
		return err
	}
	got, err := exchange(p.conns[gateway], p.message(diam.CapabilitiesExchange, 0,
		field(avp.HostIPAddress, datatype.Address(net.IPv4(127, 0, 0, 1))), field(avp.VendorID, datatype.Unsigned32(0)),
		field(avp.ProductName, datatype.UTF8String("audit"))))
	if err == nil && got.Result != Success {
		return fmt.Errorf("the capabilities exchange ended with %d", got.Result)
	}
	return err
}

func field(code uint32, value datatype.Type) *diam.AVP { return diam.NewAVP(code, avp.Mbit, 0, value) }

func group(code uint32, fields ...*diam.AVP) *diam.AVP {
	return field(code, &diam.GroupedAVP{AVP: fields})
}

func vendors(f *diam.AVP) *diam.AVP { return diam.NewAVP(f.Code, avp.Mbit|avp.Vbit, 10415, f.Data) }

func (p *Peer) message(command, application uint32, fields ...*diam.AVP) *diam.Message {
	m := diam.NewRequest(command, application, dict.Default)
	for _, f := range append(fields, field(avp.OriginHost, datatype.DiameterIdentity(p.name+".audit.example")),
		field(avp.OriginRealm, datatype.DiameterIdentity("audit.example")), field(avp.AuthApplicationID, datatype.Unsigned32(4))) {
		m.AddAVP(f)
	}
	return m
}

func (p *Peer) creditControl(r Request) *diam.Message {
	context, service := "32260@3gpp.org", []*diam.AVP{field(avp.RatingGroup, datatype.Unsigned32(1))}
	want := field(avp.CCTime, datatype.Unsigned32(r.Want))
	if r.Kind == Event {
		context, want = "32274@3gpp.org", field(avp.CCServiceSpecificUnits, datatype.Unsigned64(r.Want))
	}
	if r.Kind != Termination {
		service = append(service, group(avp.RequestedServiceUnit, want))
	}
	if r.Number > 0 {
		service = append(service, group(avp.UsedServiceUnit, field(avp.CCTime, datatype.Unsigned32(r.Used))))
	}
	const serviceInformation, psInformation, sgsnMCCMNC = 873, 874, 18
	m := p.message(diam.CreditControl, 4,
		field(avp.SessionID, datatype.UTF8String(r.Session)),
		field(avp.DestinationRealm, datatype.DiameterIdentity("lanterna.example")),
		field(avp.ServiceContextID, datatype.UTF8String(context)),
		field(avp.EventTimestamp, datatype.Time(r.Made)),
		field(avp.CCRequestType, datatype.Enumerated(r.Kind)),
		field(avp.CCRequestNumber, datatype.Unsigned32(r.Number)),
		group(avp.SubscriptionID, field(avp.SubscriptionIDType, datatype.Enumerated(0)), field(avp.SubscriptionIDData, datatype.UTF8String(r.Subscriber))),
		group(avp.MultipleServicesCreditControl, service...),
		vendors(group(serviceInformation, vendors(group(psInformation, vendors(field(sgsnMCCMNC, datatype.UTF8String("310260"))))))))
	if r.Kind == Event {
		m.AddAVP(field(avp.RequestedAction, datatype.Enumerated(0)))
	}
	return m
}

// exchange sends a request and reads its answer. The gateway's own requests go unanswered.
func exchange(conn net.Conn, request *diam.Message) (got Answer, err error) {
	if err := conn.SetDeadline(time.Now().Add(Timeout)); err != nil {
		return got, err
	}
	if _, err := request.WriteTo(conn); err != nil {
		return got, err
	}
	for {
		m, err := diam.ReadMessage(conn, dict.Default)
		if err != nil {
			return got, err
		}
		if m.Header.CommandFlags&diam.RequestFlag == 0 && m.Header.HopByHopID == request.Header.HopByHopID {
			got.read(m.AVP, true)
			return got, nil
		}
	}
}

func (a *Answer) read(fields []*diam.AVP, top bool) {
	for _, f := range fields {
		switch value := f.Data.(type) {
		case *diam.GroupedAVP:
			a.Final = a.Final || f.Code == avp.FinalUnitIndication
			a.read(value.AVP, false)
		case datatype.Unsigned32:
			if f.Code == avp.ResultCode && top {
				a.Result = uint32(value)
			} else if f.Code == avp.CCTime {
				a.Granted = uint32(value)
			}
		}
	}
}
