// Package nchf reads the requests of Nchf_ConvergedCharging (3GPP TS 32.291), and writes their answers.
// It only translates: package charging decides.
package nchf

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"example.com/rulebook/examples/lanterna/charging"
)

const (
	// Path is where sessions are created. Each one's own path is below it.
	Path = "/nchf-convergedcharging/v3/chargingdata"
	// MaxBody is the most bytes that a request may have. Beyond longBody, it is long.
	MaxBody, longBody = 1 << 20, 16 << 10
	// mostEntries is far more than a session can have quotas.
	mostEntries = 1000
	// mostUPF is the longest uPFID, which should be a UUID of 36 characters.
	mostUPF = 255
)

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

// An entry is a MultipleUnitUsage.
type entry struct {
	Group     *uint32    `json:"ratingGroup"`
	Requested *counters  `json:"requestedUnit"`
	Used      containers `json:"usedUnitContainer"`
	UPF       string     `json:"uPFID"`
}

// entries and containers are read one by one, so that a body of empty objects cannot grow to many times its size.
type (
	entries    []entry
	containers struct {
		charging.Units // their sum
		any            bool
		last           int64  // the localSequenceNumber of the last
		closed         string // its triggerTimestamp
	}
)

var errTooManyEntries = fmt.Errorf("a request may have at most %d entries", mostEntries)

// UnmarshalJSONFrom is called by package json.
func (l *entries) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return eachOf(in, func(e *entry) error {
		if *l = append(*l, *e); len(*l) > mostEntries {
			return errTooManyEntries
		}
		return nil
	})
}

// UnmarshalJSONFrom is called by package json.
func (l *containers) UnmarshalJSONFrom(in *jsontext.Decoder) error {
	return eachOf(in, func(c *counters) error {
		l.any, l.last, l.closed = true, c.Number, c.Closed
		c.addTo(&l.Units)
		return nil
	})
}

// eachOf reads an array, or null.
func eachOf[T any](in *jsontext.Decoder, take func(*T) error) error {
	start, err := in.ReadToken()
	if err != nil || start.Kind() == 'n' {
		return err
	} else if start.Kind() != '[' {
		return errors.New("it must be an array")
	}
	for in.PeekKind() != ']' {
		var element T
		if err := json.UnmarshalDecode(in, &element); err != nil {
			return err
		} else if err := take(&element); err != nil {
			return err
		}
	}
	_, err = in.ReadToken()
	return err
}

// counters are those of a RequestedUnit or a UsedUnitContainer.
type counters struct {
	Seconds *uint32 `json:"time"`
	Total   *uint64 `json:"totalVolume"`
	Up      *uint64 `json:"uplinkVolume"`
	Down    *uint64 `json:"downlinkVolume"`
	Events  *uint64 `json:"serviceSpecificUnits"`
	Number  int64   `json:"localSequenceNumber"`
	Closed  string  `json:"triggerTimestamp"`
}

func (c *counters) addTo(u *charging.Units) {
	if c.Seconds != nil {
		u.Add(uint64(*c.Seconds), charging.Seconds)
	}
	if c.Events != nil {
		u.Add(*c.Events, charging.Events)
	}
	if cmp.Or(c.Total, c.Up, c.Down) != nil {
		u.Add(max(orZero(c.Total), charging.Sum(orZero(c.Up), orZero(c.Down))), charging.Octets)
	}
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
	session  reference
}

// Read reads the body of a POST. If it returns a problem, only the request's Kind means anything.
func Read(path string, text []byte) (*Request, *Problem) {
	r := new(Request)
	path, _, _ = strings.Cut(path, "?")
	if problem := r.readPath(path); problem != nil {
		return r, problem
	}
	if len(text) > MaxBody {
		return r, &Problem{Status: http.StatusRequestEntityTooLarge, Detail: "the body is over 1 MiB: report fewer containers at once"}
	}
	var b body
	if err := json.Unmarshal(text, &b, json.MatchCaseInsensitiveNames(true)); err != nil {
		return r, malformed(err)
	}
	r.Long = len(text) > longBody
	return r, r.read(&b, text)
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

func (r *Request) read(b *body, text []byte) *Problem {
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
	r.sequence, r.Number, r.Made = b.Number, b.Number, uint32(stamp.Unix())
	if problem := cmp.Or(r.readParties(b), r.readEntries(b)); problem != nil {
		return problem
	}
	r.identify(b, text, stamp)
	return nil
}

func timeOf(text string) (time.Time, error) { return time.Parse(time.RFC3339, strings.ToUpper(text)) }

// readParties finds who is charged, for which service, and in which country. A session's reference has what a later request leaves out.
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

func (r *Request) readEntries(b *body) *Problem {
	if r.entries = b.Entries; r.Kind == charging.Event && len(r.entries) == 0 {
		r.entries = entries{{Group: new(uint32)}} // which for SMS means one message
	}
	r.Services = make([]charging.Service, len(r.entries))
	var split []uint32
	for i, e := range r.entries {
		if e.Group == nil {
			return missing(pointerTo(i) + "/ratingGroup")
		} else if len(e.UPF) > mostUPF {
			return incorrect(pointerTo(i)+"/uPFID", "it must be a UUID")
		}
		s := &r.Services[i]
		s.Group, s.Used, s.Asks = *e.Group, e.Used.Units, e.Requested != nil && r.Kind != charging.Termination
		if s.Asks {
			if orZero(e.Requested.Total) > 0 { // The directions are then limits within it.
				e.Requested.Up, e.Requested.Down = nil, nil
			}
			e.Requested.addTo(&s.Requested)
		}
		if e.UPF == "" {
			continue
		}
		// Each UPF has a quota of its own, as a service of the group would.
		s.Part = 1<<32 + charging.SessionNumber(e.UPF)>>32
		if s.Asks && r.Kind == charging.Update && !slices.Contains(split, s.Group) {
			split = append(split, s.Group)
		}
	}
	// Those replace any grant that the whole group got before the SMF had chosen a UPF. An empty report ends it.
	for _, group := range split {
		r.Services = append(r.Services, charging.Service{Group: group})
	}
	return nil
}

func pointerTo(entry int) string { return fmt.Sprint("/multipleUnitUsage/", entry) }
