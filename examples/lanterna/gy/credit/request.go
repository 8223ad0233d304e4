package credit

import (
	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// The endings of 3GPP's Service-Context-Ids, which are the numbers of its specifications.
const (
	PacketData = "32251@3gpp.org"
	IMS        = "32260@3gpp.org"
	SMS        = "32274@3gpp.org"
)

// maxKept bounds the bytes of a request that are read and not skipped, since they stay in memory until it is answered.
// A request may exceed it only by its services, whose usage must be charged. It is then long.
const maxKept = 8 << 10

// A Request is a Credit-Control-Request.
type Request struct {
	Session string
	Kind    charging.Kind
	Number  uint32
	// Subscriber is a phone number in E.164 form without its +, or empty if no Subscription-Id holds one.
	Subscriber string
	IMSI       string // or empty
	Context    string
	Network    string // the MCC and MNC of the serving network, if they are given
	Services   []Service
	// Made is the Event-Timestamp in Unix seconds, or 0 if there is none.
	Made uint32
	// WantsReceipt asks for the ledger's own account of the request.
	WantsReceipt bool
	// Long is set if its services take it over 8 KiB.
	Long bool
}

// A Service is what a request says about one service.
type Service struct {
	Label
	Used charging.Units
	// Asks is set if more is requested. Requested may then be empty, which leaves the amount to the server.
	Asks      bool
	Requested charging.Units
}

// ReadRequest reads a request. If it is malformed, the answer that refuses it is returned too.
// AVPs that are not needed are ignored, even with the M flag, since real requests carry dozens.
func ReadRequest(m *diameter.Message) (Request, *Answer) {
	avps := m.AVP
	r := Request{
		Session:      avps.Text(diameter.SessionID),
		Kind:         charging.Kind(avps.Number(requestType)),
		Number:       uint32(avps.Number(requestNumber)),
		Context:      avps.Text(serviceContext),
		Network:      string(networkIn(avps).Data()),
		Made:         unixTime(uint32(avps.Number(eventTimestamp))),
		WantsReceipt: avps.Number(receiptWanted) != 0,
		Long:         m.Len() > maxKept,
	}
	besideServices := m.Len()
	for v := range avps.All(multipleServices) {
		besideServices -= v.Len()
		r.Services = append(r.Services, readService(v.Members(), readLabel(v)))
	}
	bare := readService(avps, Label{Bare: true})
	standsAlone := len(r.Services) == 0 && (avps.Has(usedUnits) || r.Kind == charging.Event)
	if bare.Asks || !bare.Used.IsZero() || standsAlone {
		bare.source = avps.Find(requestedUnits).Or(avps.Find(usedUnits)).Or(unitsAs(requestedUnits, charging.Amount(0, charging.Events))) // the last is an example of what is missing
		r.Services = append(r.Services, bare)
	}
	if refusal := r.refusal(m, besideServices); refusal != nil {
		return r, refusal
	}
	refusal := r.readSubscriber(avps)
	return r, refusal
}

func networkIn(avps diameter.AVPs) diameter.AVP {
	if v := avps.Group(serviceInformation).Group(psInformation).Find(servingNetwork); len(v.Data()) > 0 {
		return v
	}
	return avps.Find(servingNetwork)
}

// ntpEra is how many seconds before 1970 Diameter's clock began.
const ntpEra = 2_208_988_800

// unixTime converts a Diameter Time, which wraps in 2036. A time of 0 is taken for none.
func unixTime(ntp uint32) uint32 {
	if ntp == 0 {
		return 0
	}
	return ntp - ntpEra
}

func readService(entry diameter.AVPs, label Label) Service {
	return Service{Label: label, Used: readUnits(entry, usedUnits), Asks: entry.Has(requestedUnits), Requested: readUnits(entry, requestedUnits)}
}

func (r *Request) refusal(m *diameter.Message, besideServices int) *Answer {
	const directDebiting = 0
	avps := m.AVP
	missing := func(name string, example diameter.AVP) *Answer {
		return &Answer{Result: diam.MissingAVP, Reason: "every request needs a " + name, failed: example}
	}
	switch {
	case m.DecodeErr != nil:
		return &Answer{Result: diam.InvalidAVPLenght, Reason: "an AVP has the wrong length"}
	case besideServices > maxKept:
		return &Answer{Result: diam.InvalidMessageLength, Reason: "the request is too long"}
	case r.Session == "":
		return missing("Session-Id", diameter.SessionID.Text("0"))
	case !avps.Has(requestType):
		return missing("CC-Request-Type", requestType.Number(uint64(charging.Initial)))
	case !avps.Has(requestNumber):
		return missing("CC-Request-Number", requestNumber.Number(0))
	case !avps.Has(subscription) && !avps.Has(subscriptionExtension):
		return missing("Subscription-Id", subscriber(sipURI, "sip:0"))
	case r.Kind < charging.Initial || r.Kind > charging.Event:
		return &Answer{Result: diam.InvalidAVPValue, Reason: "there is no such CC-Request-Type", failed: avps.Find(requestType)}
	case r.Kind == charging.Event && avps.Number(requestedAction) != directDebiting:
		return &Answer{Result: diam.InvalidAVPValue, Reason: "an event may only ask for direct debiting", failed: avps.Find(requestedAction)}
	case r.Network != "" && !charging.IsCountryCode(r.Network[:min(3, len(r.Network))]):
		return &Answer{Result: diam.InvalidAVPValue, Reason: "the 3GPP-SGSN-MCC-MNC must begin with three digits", failed: networkIn(avps)}
	}
	for v := range avps.All(subSession) {
		if v.Number() != 0 { // It would end the grants of the others, and its termination the whole session.
			return &Answer{Result: diam.AVPUnsupported, Reason: "sub-sessions are not supported: give each a Session-Id of its own", failed: v}
		}
	}
	if extra := repeatedIn(avps); extra != nil {
		return &Answer{Result: diam.AVPOccursTooManyTimes, Reason: "an AVP that may occur once is repeated", failed: extra}
	}
	return nil
}

// RefuseDate returns the answer to a request whose Event-Timestamp cannot be accepted.
func RefuseDate(request *diameter.Message, reason string) *Answer {
	return &Answer{Result: diam.InvalidAVPValue, Reason: reason, failed: request.AVP.Find(eventTimestamp)}
}

// RefuseUndated returns the answer to a request that lacks an Event-Timestamp.
func RefuseUndated(reason string) *Answer {
	return &Answer{Result: diam.MissingAVP, Reason: reason, failed: eventTimestamp.Number(0)}
}

// Message writes the request, as a client would send it to a server in its own realm.
func (r *Request) Message(from diameter.Node) *diameter.Message {
	m := from.Request(diam.CreditControl, diameter.Application, r.Session)
	m.Header.CommandFlags |= diam.ProxiableFlag
	m.Add(
		diameter.DestinationRealm.Text(from.Realm), diameter.AuthApplicationID.Number(diameter.Application), serviceContext.Text(r.Context),
		requestType.Number(uint64(r.Kind)), requestNumber.Number(uint64(r.Number)),
	)
	if r.Subscriber != "" || r.IMSI == "" {
		m.Add(subscriber(e164, r.Subscriber))
	}
	if r.IMSI != "" {
		m.Add(subscriber(imsi, r.IMSI))
	}
	for _, s := range r.Services {
		var entry diameter.AVPs
		if s.Asks {
			entry = append(entry, unitsAs(requestedUnits, s.Requested)...)
		}
		if s.Used != (charging.Units{}) {
			entry = append(entry, unitsAs(usedUnits, s.Used)...)
		}
		s.place(m, append(entry, s.names...))
	}
	if r.Made != 0 {
		m.Add(eventTimestamp.Number(uint64(r.Made + ntpEra)))
	}
	if r.Network != "" {
		m.Add(serviceInformation.Group(psInformation.Group(servingNetwork.Text(r.Network))))
	}
	if r.WantsReceipt {
		m.Add(receiptWanted.Number(1))
	}
	return m
}
