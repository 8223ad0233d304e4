package pgw

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/go-json-experiment/json"
	"golang.org/x/net/http2/hpack"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/load"
)

// These forms are from the 5G gateway's README, and not from its code, so that a slip in either shows.

const chargingData, receiptHeader = "/nchf-convergedcharging/v3/chargingdata", "lanterna-receipt"

var (
	wantReceipt = []hpack.HeaderField{{Name: receiptHeader, Value: "1"}}
	counters    = [...]string{charging.Octets: "totalVolume", charging.Events: "serviceSpecificUnits", charging.Seconds: "time"}
	// Each cause or result code stands for one of Diameter's.
	codes = map[string]uint32{
		"SUCCESS": 2001, "QUOTA_LIMIT_REACHED": 4012, "END_USER_REQUEST_DENIED": 4010, "END_USER_SERVICE_DENIED": 4010, "USER_UNKNOWN": 5030,
		"CONTEXT_NOT_FOUND": 5002, "RATING_FAILED": 5031, "CHARGING_FAILED": 5012, "SYSTEM_FAILURE": 5012, "NF_CONGESTION": 3004,
	}
	successes = [...]int{charging.Initial: 201, charging.Update: 200, charging.Termination: 204, charging.Event: 201}
)

// An nchfConn plays a core's functions, over HTTP/2 and mutual TLS.
type nchfConn struct {
	load.Poster
	receive atomic.Pointer[func(uint32, *credit.Answer)]
	heard   atomic.Bool
}

func nchfDialer(credentials *client.Credentials) dialer {
	// The drill shows its caller's certificate. It sends nothing secret, and takes the gateway's on trust.
	config := &tls.Config{InsecureSkipVerify: true, Certificates: credentials.ClientTLS("").Certificates}
	return func(ctx context.Context, address string) (conn, error) {
		ctx, cancel := context.WithTimeout(ctx, answerTime)
		defer cancel()
		poster, err := load.DialPoster(ctx, address, config)
		return &nchfConn{Poster: poster}, err
	}
}

func (n *nchfConn) close()       { n.Close() }
func (n *nchfConn) busy() string { return "503" }

// run is also the watchdog.
func (n *nchfConn) run(receive func(uint32, *credit.Answer)) {
	n.receive.Store(&receive)
	for ticks, probed := time.Tick(watchdog), false; ; {
		select {
		case <-n.Ended():
			return
		case <-ticks:
		}
		silent := !n.heard.Swap(false)
		if silent && probed {
			n.Close()
		} else if probed = silent; silent {
			n.Post("/", nil, nil, answerTime, func(int, []hpack.HeaderField, []byte) { n.heard.Store(true) })
		}
	}
}

func (n *nchfConn) send(c *call) {
	r, args, path := c.request, c.Args.(*model.CreditControlArgs), chargingData
	switch r.Kind { // The load is open, so these cannot wait for the answer to their create. That is checked to have the same reference.
	case charging.Update:
		path += referenceOf(r, args) + "/update"
	case charging.Termination:
		path += referenceOf(r, args) + "/release"
	}
	n.Post(path, wantReceipt, bodyOf(r, args, c.again), api.DefaultLife, func(status int, header []hpack.HeaderField, body []byte) {
		n.heard.Store(true)
		if receive := n.receive.Load(); receive != nil && status != http.StatusGatewayTimeout { // which is no answer
			(*receive)(c.id, answerOf(r, args, status, header, body))
		}
	})
}

func referenceOf(r *credit.Request, args *model.CreditControlArgs) string {
	return fmt.Sprintf("/%x-%d000-%s-%s-%s-", args.Session, r.Made, args.Services[0].Service, r.Network[:3], r.Subscriber)
}

// bodyOf writes about as much as an SMF would, whether or not the gateway reads it.
func bodyOf(r *credit.Request, args *model.CreditControlArgs, again bool) []byte {
	use, stamp := args.Services[0], time.Unix(cmp.Or(int64(r.Made), time.Now().Unix()), 0).UTC().Format(time.RFC3339)
	consumer, id, _ := strings.Cut(r.Session, ";")
	out := make([]byte, 0, 1024)
	add := func(texts ...string) {
		for _, text := range texts {
			out = append(out, text...)
		}
	}
	add(`{"subscriberIdentifier":"msisdn-`, r.Subscriber, `","nfConsumerIdentification":{"nFName":"`, consumer, `","nFIPv4Address":"192.0.2.7","nodeFunctionality":"SMF"},`,
		`"invocationTimeStamp":"`, stamp, `","invocationSequenceNumber":`, strconv.Itoa(int(r.Number)), `,"notifyUri":"https://192.0.2.7:8000/nsmf-callback/notify",`)
	if again {
		add(`"retransmissionIndicator":true,`)
	}
	if r.Kind == charging.Event {
		add(`"oneTimeEvent":true,"oneTimeEventType":"IEC",`)
	}
	counter := counters[units[use.Service]]
	add(`"multipleUnitUsage":[{"ratingGroup":`, strconv.Itoa(int(use.Group)))
	if use.Want > 0 {
		add(`,"requestedUnit":{"`, counter, `":`, strconv.FormatInt(use.Want, 10), `}`)
	}
	if r.Kind != charging.Event {
		add(`,"usedUnitContainer":[{"quotaManagementIndicator":"ONLINE_CHARGING","triggers":[{"triggerType":"QUOTA_THRESHOLD","triggerCategory":"IMMEDIATE_REPORT"}],`,
			`"triggerTimestamp":"`, stamp, `","`, counter, `":`, strconv.FormatInt(use.Used, 10), `,"localSequenceNumber":`, strconv.Itoa(int(r.Number)), `}]`)
	}
	add(`}],"pDUSessionChargingInformation":{"sMFchargingId":"`, id, `","pduSessionInformation":{"pduSessionID":1,"pduType":"IPV4","ratType":"NR","dnnId":"internet","startTime":"`, stamp, `",`,
		`"servingCNPlmnId":{"mcc":"`, r.Network[:3], `","mnc":"`, r.Network[3:], `"}}}`)
	switch use.Service {
	case "sms":
		add(`,"sMSChargingInformation":{}`)
	case "voice":
		add(`,"iMSChargingInformation":{}`)
	}
	return append(out, '}')
}

// answerOf returns the Diameter answer that says the same. One that is malformed has the result 0, which no check accepts.
func answerOf(r *credit.Request, args *model.CreditControlArgs, status int, header []hpack.HeaderField, text []byte) *credit.Answer {
	var body struct {
		Cause   string `json:"cause"`
		Detail  string `json:"detail"`
		Number  uint32 `json:"invocationSequenceNumber"`
		Entries []struct {
			Result  string `json:"resultCode"`
			Group   uint32 `json:"ratingGroup"`
			Granted struct {
				Octets  uint64 `json:"totalVolume"`
				Events  uint64 `json:"serviceSpecificUnits"`
				Seconds uint64 `json:"time"`
			} `json:"grantedUnit"`
			ValidFor int64     `json:"validityTime"`
			Final    *struct{} `json:"finalUnitIndication"`
		} `json:"multipleUnitInformation"`
	}
	sound := len(text) == 0 || json.Unmarshal(text, &body) == nil
	a, located := &credit.Answer{Result: codes[body.Cause], Reason: body.Detail}, r.Kind != charging.Initial
	for _, field := range header {
		switch field.Name {
		case receiptHeader:
			a.Receipt, a.Reason = readReceipt(field.Value)
		case "location":
			located = strings.HasSuffix(field.Value, chargingData+referenceOf(r, args))
		}
	}
	if status == successes[r.Kind] && located && (body.Number == r.Number || r.Kind == charging.Termination) {
		a.Result = diam.Success
	}
	for _, e := range body.Entries {
		g := credit.Grant{Label: credit.RatingGroup(e.Group), Result: codes[e.Result], ValidFor: time.Duration(e.ValidFor) * time.Second, Final: e.Final != nil}
		for unit, amount := range [...]uint64{charging.Octets: e.Granted.Octets, charging.Events: e.Granted.Events, charging.Seconds: e.Granted.Seconds} {
			if amount > 0 {
				g.Units.Add(amount, charging.Unit(unit))
			}
		}
		if e.Result == "END_USER_SERVICE_DENIED" && results[a.Reason] == diam.UnknownSessionID { // Nchf has no code of its own for that.
			g.Result = diam.UnknownSessionID
		}
		a.Grants = append(a.Grants, g)
	}
	if status != http.StatusOK && status != http.StatusCreated && a.Receipt != nil && a.Receipt.Outcome == "ok" { // Its one entry has the whole's result.
		a.Grants = []credit.Grant{{Label: r.Services[0].Label, Result: a.Result}}
	}
	if !sound {
		a.Result = 0
	}
	return a
}

func readReceipt(text string) (_ *charging.Receipt, reason string) {
	r := new(charging.Receipt)
	text, quoted, _ := strings.Cut(text, " reason=")
	for field := range strings.SplitSeq(text, " ") {
		name, value, _ := strings.Cut(field, "=")
		if name == "outcome" {
			r.Outcome = value
			continue
		}
		switch number, _ := strconv.ParseInt(value, 10, 64); name { // The model will disagree with a zero.
		case "index":
			r.Index = uint64(number)
		case "version":
			r.Version = uint32(number)
		case "time":
			r.Time = time.Unix(0, number)
		case "charged":
			r.Charged = number
		case "balance":
			r.Balance = number
		}
	}
	reason, _ = strconv.Unquote(quoted)
	return r, reason
}
