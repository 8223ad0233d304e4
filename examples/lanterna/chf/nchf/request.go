// Package nchf reads the requests of Nchf_ConvergedCharging (3GPP TS 32.291), and writes their answers.
// It only translates: package charging decides.
package nchf

import (
	"cmp"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/tariff"
)

const (
	// Path is where sessions are created. Each one's own path is below it.
	Path = "/nchf-convergedcharging/v3/chargingdata"
	// MaxBody is the most bytes that a request may have. Beyond longBody, it is long.
	MaxBody, longBody = 1 << 20, 16 << 10
	// entryBytes is about the memory that an entry takes until it is answered, however short its text.
	entryBytes = 512
)

// Options say how requests are read.
type Options struct {
	// OnlineGroup is empty by default, since a group may have services that are counted only offline.
	// Set it for an SMF that reports a flow's two counts apart. It gains no speed. See journal/what-5g-containers-mean.md.
	OnlineGroup []uint32 `group:"5G" placeholder:"N" help:"Leave out the offline containers of this rating group, because all of its traffic is counted online too; repeat it for each."`
	// AcceptUnnamed is off because a repeat of such an event must be refused, though it may be a copy of one that was paid for.
	// Set it for a function that cannot name its events. It gains no speed. See journal/what-5g-containers-mean.md.
	AcceptUnnamed bool `group:"5G" help:"Serve events that have no identifier and a time in whole seconds. Every repeat of one is refused."`
}

// A body is the part of a ChargingDataRequest that matters here.
// Names match in either case, since 3GPP's own definitions have had both UsedUnitContainer and usedUnitContainer.
type body struct {
	SubscriberIdentifier string `json:"subscriberIdentifier"`
	ChargingID           int64  `json:"chargingId"`
	Consumer             *struct {
		Function string `json:"nodeFunctionality"`
		Name     string `json:"nFName"`
		FQDN     string `json:"nFFqdn"`
		IPv4     string `json:"nFIPv4Address"`
		IPv6     string `json:"nFIPv6Address"`
	} `json:"nfConsumerIdentification"`
	Stamp   string  `json:"invocationTimeStamp"`
	Number  uint32  `json:"invocationSequenceNumber"`
	Resent  bool    `json:"retransmissionIndicator"`
	Event   bool    `json:"oneTimeEvent"`
	Entries entries `json:"multipleUnitUsage"`

	PDU   *details  `json:"pDUSessionChargingInformation"`
	SMS   *details  `json:"sMSChargingInformation"`
	IMS   *details  `json:"iMSChargingInformation"`
	MMTel *struct{} `json:"mMTelChargingInformation"`
}

// details are what is read of the information on a PDU session, a message or a call.
type details struct {
	ChargingID    int64  `json:"chargingId"`
	SMFChargingID string `json:"sMFchargingId"`
	IMSChargingID string `json:"imsChargingIdentifier"`
	User          struct {
		GPSI string `json:"servedGPSI"`
	} `json:"userInformation"`
	Location struct {
		NR    location `json:"nrLocation"`
		EUTRA location `json:"eutraLocation"`
	} `json:"userLocationinfo"`
	Session struct {
		Serving plmn   `json:"servingCNPlmnId"`
		Began   string `json:"startTime"`
	} `json:"pduSessionInformation"`

	MessageType string `json:"sMMessageType"`
	Submitted   string `json:"submissionTime"`
	Reference   string `json:"messageReference"`
	Originator  struct {
		SUPI string `json:"originatorSUPI"`
		GPSI string `json:"originatorGPSI"`
	} `json:"originatorInfo"`
}

type location struct {
	Area struct {
		PLMN plmn `json:"plmnId"`
	} `json:"tai"`
}

type plmn struct {
	MCC string `json:"mcc"`
}

func orZero[T any](p *T) (value T) {
	if p != nil {
		value = *p
	}
	return value
}

// A Request is one that has been read.
type Request struct {
	charging.Request
	sequence uint32  // its own number, which the answer repeats
	entries  entries // Services begins with one for each
	askers   []int   // the entries that ask, and whose offline usage follows those in Services
	session  reference
	stamp    time.Time
	resent   bool // it is marked as a copy
	hints    tariff.Hint
	traced   bool // the account must know its Mark too
}

// Bytes is about how much memory the request's entries and their answers hold.
func (r *Request) Bytes() int { return len(r.Services) * entryBytes }

// Read reads the body of a POST. With a problem, it returns a request that has only its Kind.
func (o *Options) Read(path string, text []byte) (*Request, *Problem) {
	r := new(Request)
	if problem := r.parse(path, text, o); problem != nil {
		return &Request{Request: charging.Request{Kind: r.Kind}}, problem
	}
	r.Long, r.Earlier = max(len(text), r.Bytes()) > longBody, r.asIn150
	return r, nil
}

func (r *Request) parse(path string, text []byte, o *Options) *Problem {
	path, _, _ = strings.Cut(path, "?")
	if problem := r.readPath(path); problem != nil {
		return problem
	}
	if len(text) > MaxBody {
		return &Problem{Status: http.StatusRequestEntityTooLarge, Detail: "the body is over 1 MiB: report fewer containers at once"}
	}
	var b body
	if err := json.Unmarshal(text, &b, json.MatchCaseInsensitiveNames(true)); err != nil {
		return malformed(err)
	}
	return r.read(&b, text, o)
}

func (r *Request) readPath(path string) *Problem {
	if path == Path {
		r.Kind = charging.Initial
		return nil
	}
	below, ours := strings.CutPrefix(path, Path+"/")
	ref, operation, _ := strings.Cut(below, "/")
	switch {
	case ours && operation == "update":
		r.Kind = charging.Update
	case ours && operation == "release":
		r.Kind = charging.Termination
	default:
		return &Problem{Status: http.StatusNotFound, Cause: "RESOURCE_URI_STRUCTURE_NOT_FOUND", Detail: "the paths are " + Path + ", and below it {ref}/update and {ref}/release"}
	}
	if !r.session.read(ref) {
		return &Problem{Status: http.StatusNotFound, Cause: noContext, Detail: "no gateway gave out this reference: take it from the Location of the answer to a create"}
	}
	return nil
}

func (r *Request) read(b *body, text []byte, o *Options) *Problem {
	stamp, err := timeOf(b.Stamp)
	switch {
	case b.Consumer == nil:
		return missing("/nfConsumerIdentification")
	case b.Stamp == "":
		return missing("/invocationTimeStamp")
	case err != nil || stamp.Unix() < 1 || stamp.Unix() > math.MaxUint32:
		return incorrect("/invocationTimeStamp", "it must be a time such as 2027-01-05T12:00:00Z")
	case b.Event && r.Kind != charging.Initial:
		return incorrect("/oneTimeEvent", "an event belongs to no session: post it to "+Path)
	case b.Event:
		r.Kind = charging.Event
	}
	if b.Event && !o.AcceptUnnamed && !b.isNamed() && !strings.Contains(b.Stamp, ".") {
		p := missing("/chargingId")
		p.Detail = "the event could not be told from another: give it a chargingId, a messageReference or a time with a fraction of a second, " +
			"or start the gateway with --accept-unnamed"
		return p
	}
	r.sequence, r.Number, r.stamp, r.Made, r.resent = b.Number, b.Number, stamp, uint32(stamp.Unix()), b.Resent
	if problem := cmp.Or(r.readParties(b), r.readEntries(b, o)); problem != nil {
		return problem
	}
	r.identify(b, text)
	return nil
}

func timeOf(text string) (time.Time, error) { return time.Parse(time.RFC3339, strings.ToUpper(text)) }

// later returns the later of a time and one that a request may mention.
func later(than time.Time, text string) time.Time {
	if text == "" {
		return than
	}
	if at, err := timeOf(text); err == nil && at.After(than) {
		return at
	}
	return than
}

// readParties finds who is charged, for which service, and in which country. A session's reference has what a later request leaves out,
// and the rules know whether it has moved since.
func (r *Request) readParties(b *body) *Problem {
	said := reference{imsi: digitsAfter("imsi-", b.SubscriberIdentifier), number: digitsAfter("msisdn-", b.SubscriberIdentifier), service: b.service()}
	for _, d := range [...]*details{b.PDU, b.SMS, b.IMS} {
		if d == nil {
			continue
		}
		number := digitsAfter("msisdn-", cmp.Or(d.User.GPSI, d.senderIfCharged(b.SubscriberIdentifier)))
		if differ(number, said.number) {
			return incorrect("/subscriberIdentifier", "the request names two subscribers")
		}
		said.number = cmp.Or(said.number, number)
		said.country = cmp.Or(said.country, d.Session.Serving.MCC, d.Location.NR.Area.PLMN.MCC, d.Location.EUTRA.Area.PLMN.MCC)
	}
	s := &r.session
	switch begins := r.Kind == charging.Initial || r.Kind == charging.Event; {
	case said.country != "" && !charging.IsCountryCode(said.country):
		return &Problem{Status: http.StatusBadRequest, Cause: "OPTIONAL_IE_INCORRECT", Detail: "the mcc of the serving network must be three digits"}
	case differ(said.number, s.number) || differ(said.imsi, s.imsi):
		return incorrect("/subscriberIdentifier", "the session was created for another subscriber")
	case begins && said.number == "" && b.SubscriberIdentifier == "":
		return missing("/subscriberIdentifier")
	case begins && said.number == "" && said.imsi == "":
		return &Problem{Status: http.StatusNotFound, Cause: userUnknown, Detail: "name the subscriber as imsi-DIGITS or msisdn-DIGITS"}
	case begins:
		*s = said
	case s.country == "": // Whatever a request of it leaves out is at home.
	case said.country == "":
		r.hints = tariff.SameZone
	case said.country != s.country:
		r.hints = tariff.MovedZone
	}
	r.Subscriber, r.IMSI, r.Usual, r.Network = s.number, s.imsi, s.service, cmp.Or(said.country, s.country)
	return nil
}

func differ(a, b string) bool { return a != "" && b != "" && a != b }

// senderIfCharged returns the GPSI of a message's sender, if it is certain that the charge is for sending it.
func (d *details) senderIfCharged(subscriber string) string {
	if sender := d.Originator; sender.SUPI != "" && sender.SUPI == subscriber || d.MessageType == "SUBMISSION" && !differ(sender.SUPI, subscriber) {
		return sender.GPSI
	}
	return ""
}

// digitsAfter returns the digits of an identifier that has this prefix, and otherwise "".
func digitsAfter(prefix, identifier string) string {
	if digits, found := strings.CutPrefix(identifier, prefix); found && isNumber(digits) {
		return digits
	}
	return ""
}

// isNumber reports whether text is empty, or could be a phone number or an IMSI.
func isNumber(text string) bool { return len(text) <= 15 && strings.Trim(text, "0123456789") == "" }

// service goes by the kind of information that a request has, or else by who sent it.
func (b *body) service() string {
	switch function := b.Consumer.Function; {
	case b.SMS != nil:
		return "sms"
	case b.IMS != nil, b.MMTel != nil:
		return "voice"
	case b.PDU != nil, strings.HasSuffix(function, "SMF"):
		return "data"
	case function == "SMSF", function == "SMS":
		return "sms"
	case function == "IMS_Node":
		return "voice"
	}
	return ""
}
