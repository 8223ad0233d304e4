package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/release"
	"example.com/rulebook/internal/server/budget"
	"example.com/rulebook/internal/server/servertest"
)

const ada, adasSIM, voiceGroup = "447700900001", "001010000000001", 70

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// A site is two gateways before a ledger whose time the test sets. Requests go to each in turn.
type site struct {
	*testing.T
	*servertest.Manual
	cluster  *client.Client
	gateways []string
	turn     int
	smf      *http.Client
	others   uint64 // sessions that did not go through the gateways
}

func newSite(t *testing.T, rules string, money int64) *site {
	t.Parallel()
	module, err := build.Module(t.Context(), "../"+rules)
	must(t, err)
	s := &site{T: t, Manual: servertest.StartManual(t, release.Highest, false, module), smf: &http.Client{Transport: &http.Transport{Protocols: onlyHTTP2()}}}
	s.Set(s.Now().Truncate(24 * time.Hour).Add(36 * time.Hour)) // Prices depend on the hour.
	s.cluster, err = client.New(client.Addresses(s.Serve(s.Manual)))
	must(t, err)
	t.Cleanup(s.cluster.Close)
	s.call("open", tariff.Lookup{Account: ada})
	s.call("topup", tariff.Payment{Account: ada, Amount: money})
	s.restart(nchf.Options{AcceptUnnamed: true})
	return s
}

func (s *site) restart(o nchf.Options) {
	s.gateways = []string{"http://" + s.start(&server{reading: o}), "http://" + s.start(&server{reading: o})}
}

func onlyHTTP2() *http.Protocols {
	p := new(http.Protocols)
	p.SetHTTP2(true)
	p.SetUnencryptedHTTP2(true)
	return p
}

// start completes a server, and returns its address.
func (s *site) start(g *server) string { return s.startWith(g, s.cluster) }

func (s *site) startWith(g *server, cluster *client.Client) string {
	g.log, g.memory = slog.New(slog.DiscardHandler), budget.New(1<<28)
	terms := charging.Terms{Home: []string{"001"}, Groups: map[uint32]charging.Unit{voiceGroup: charging.Seconds}}
	g.core = charging.New(cluster, charging.Config{Program: "chf", Terms: terms, Limits: charging.Limits{Pending: 1000, Wait: time.Minute}, Threshold: 20, Log: g.log})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(s.T, err)
	ctx, stop := context.WithCancel(context.Background())
	s.Cleanup(stop)
	go g.serve(ctx, listener)
	return listener.Addr().String()
}

func (s *site) call(method string, args any) (account tariff.Statement) {
	s.Helper()
	ran, err := s.cluster.Call(s.Context(), method, args, nil)
	if must(s.T, err); method == "account" {
		must(s.T, ran.Decode(&account))
	}
	return account
}

func (s *site) account() tariff.Statement { return s.call("account", tariff.Lookup{Account: ada}) }

// paid checks how many kilobytes and messages have been charged.
func (s *site) paid(kilobytes, messages int64) {
	s.Helper()
	if a := s.account(); a.DataUsed != kilobytes || a.SMSUsed != messages {
		s.Fatalf("%d kB and %d messages were charged, and not %d and %d", a.DataUsed, a.SMSUsed, kilobytes, messages)
	}
}

// advance sets the time, and lets the gateways' client learn it.
func (s *site) advance(d time.Duration) {
	s.Set(s.Now().Add(d))
	servertest.Eventually(s.T, "the client knows the time", func() bool {
		s.cluster.Call(s.Context(), "balance", nil, nil)
		return !s.cluster.Now().Before(s.Now())
	})
}

// request returns one of ada's SMF, which is dated now.
func (s *site) request(number int, entries ...object) object {
	return object{
		"subscriberIdentifier": "imsi-" + adasSIM, "nfConsumerIdentification": object{"nodeFunctionality": "SMF", "nFName": "smf-1"},
		"invocationTimeStamp": s.Now(), "invocationSequenceNumber": number, "multipleUnitUsage": entries,
		"pDUSessionChargingInformation": object{"chargingId": 7, "userInformation": object{"servedGPSI": "msisdn-" + ada}},
	}
}

// text returns an event for one message of ada's.
func (s *site) text(more object) object {
	return with(object{
		"subscriberIdentifier": "imsi-" + adasSIM, "nfConsumerIdentification": object{"nodeFunctionality": "SMSF"},
		"invocationTimeStamp": s.Now(), "invocationSequenceNumber": 0, "oneTimeEvent": true,
		"sMSChargingInformation": object{"originatorInfo": object{"originatorSUPI": "imsi-" + adasSIM, "originatorGPSI": "msisdn-" + ada}},
	}, more)
}

func with(o, more object) object {
	o = maps.Clone(o)
	maps.Copy(o, more)
	return o
}

var marked = object{"retransmissionIndicator": true}

// redated returns the copy that is sent now, by a function which gives each one the present time.
func (s *site) redated(o object) object {
	return with(with(o, marked), object{"invocationTimeStamp": s.Now()})
}

// octets returns an entry of group 1, which reports and asks unless the amounts are 0.
func octets(used, want int64) object {
	entry := object{"ratingGroup": 1}
	if used > 0 {
		entry["usedUnitContainer"] = []object{{"localSequenceNumber": 1, "totalVolume": used}}
	}
	if want > 0 {
		entry["requestedUnit"] = object{"totalVolume": want}
	}
	return entry
}

// A response is what an SMF reads.
type response struct {
	status           int
	session, receipt string // the first is a path
	nchf.Problem
	InvocationSequenceNumber int
	InvocationResult         struct{ Error nchf.Problem }
	MultipleUnitInformation  []struct {
		ResultCode, UPFID   string
		GrantedUnit         map[string]int64
		FinalUnitIndication *struct{}
		Triggers            []struct{ TriggerType string }
	}
}

// String has the status, and then the cause or each entry's result and units.
func (r response) String() string {
	text := strings.TrimSpace(fmt.Sprint(r.status, " ", r.Cause))
	for _, e := range r.MultipleUnitInformation {
		text += " " + e.ResultCode
		for _, units := range e.GrantedUnit {
			text += fmt.Sprint(" ", units)
		}
	}
	return text
}

// post sends a body, and checks the response.
func (s *site) post(path string, body any, want string, header ...string) response {
	s.Helper()
	r := s.send(path, body, header...)
	if r.String() != want {
		s.Fatalf("%.400s\ngot %v, and not %s:\n%+v", fmt.Sprint(body), r, want, r.Problem)
	}
	return r
}

// send sends a body, as JSON unless it is a string.
func (s *site) send(path string, body any, header ...string) response {
	s.Helper()
	text, err := json.Marshal(body)
	if must(s.T, err); fmt.Sprintf("%T", body) == "string" {
		text = []byte(body.(string))
	}
	s.turn++
	gateway := s.gateways[s.turn%len(s.gateways)]
	request, err := http.NewRequest(http.MethodPost, gateway+path, bytes.NewReader(text))
	must(s.T, err)
	request.Header = http.Header{"Content-Type": {"application/json"}, "Lanterna-Receipt": {"1"}}
	if len(header) > 0 {
		request.Header.Set(header[0], header[1])
	}
	got, err := s.smf.Do(request)
	must(s.T, err)
	defer got.Body.Close()
	r := response{status: got.StatusCode, session: strings.TrimPrefix(got.Header.Get("Location"), gateway), receipt: got.Header.Get(receiptHeader)}
	answer, err := io.ReadAll(got.Body)
	if must(s.T, err); r.status != http.StatusNoContent {
		must(s.T, json.Unmarshal(answer, &r))
	}
	if r.status >= 400 && (got.Header.Get("Content-Type") != problemType || r.Status != r.status) {
		s.Fatalf("%.400s\ngot a malformed problem: %s", text, answer)
	}
	return r
}

// open creates a session with a grant of 1,000,000 octets, and returns its path.
func (s *site) open() string {
	s.Helper()
	return s.post(nchf.Path, s.request(0, octets(0, 1e6)), "201 SUCCESS 1000000").session
}
