//go:build tools

package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"regexp"
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/internal/proof/story"
)

// TestTools puts the gateway before Diameter software that we did not write. .ci/run installs it.
func TestTools(t *testing.T) {
	var board switchboard
	tell(t, testscript.Params{Dir: "testdata/tools", Cmds: map[string]func(*testscript.TestScript, bool, []string){
		"subscribe": subscribe, "charged": charged, "capture": capture,
		"tap": board.tap.listen, "kamailio": kamailio, "dial": board.dial, "hang-up": board.hangUp, "cut-off": board.cutOff, "billed": board.billed,
	}})
}

// subscribe ACCOUNTS... opens accounts with plenty of money.
func subscribe(ts *testscript.TestScript, _ bool, accounts []string) {
	for _, account := range accounts {
		ts.Check(ts.Exec("rulebook", "call", "open", fmt.Sprintf(`{"account": %q}`, account)))
		ts.Check(ts.Exec("rulebook", "call", "topup", fmt.Sprintf(`{"account": %q, "amount": 100000000000}`, account)))
	}
}

// charged FILE N checks that N accounts have used just what network.erl says, and hold no reservation.
func charged(ts *testscript.TestScript, _ bool, args []string) {
	reports := regexp.MustCompile(`(?m)^(\d+) used (\d+) (\d+) (\d+)$`).FindAllStringSubmatch(ts.ReadFile(args[0]), -1)
	if fmt.Sprint(len(reports)) != args[1] {
		ts.Fatalf("%d subscribers finished", len(reports))
	}
	for _, r := range reports {
		ts.Check(ts.Exec("rulebook", "call", "account", fmt.Sprintf(`{"account": %q}`, r[1]), "--json"))
		want := fmt.Sprintf(`"voice_used":%s,"sms_used":%s,"data_used":%s,.*"reservations":\[\]`, r[2], r[3], r[4])
		if !regexp.MustCompile(want).MatchString(ts.ReadFile("stdout")) {
			ts.Fatalf("the account does not match %s", want)
		}
	}
}

var pgw = diameter.Node{Host: "pgw.lanterna.example", Realm: "lanterna.example"}

func greeting(from diameter.Node, application uint64) *diameter.Message {
	m := from.Request(diam.CapabilitiesExchange, 0, "")
	m.Add(diameter.AuthApplicationID.Number(application))
	return m
}

func ccr(subscriber, session string, kind charging.Kind, number uint32, services ...credit.Service) *diameter.Message {
	r := credit.Request{Session: session, Kind: kind, Number: number, Subscriber: subscriber, Context: credit.PacketData, Services: services}
	r.Made = uint32(time.Now().Unix())
	return r.Message(pgw)
}

func asking(label credit.Label, n int64, unit charging.Unit) credit.Service {
	return credit.Service{Label: label, Asks: true, Requested: charging.Amount(n, unit)}
}

// requests provoke every kind of answer that a working gateway gives.
func requests() []*diameter.Message {
	const rich, poor = "447700900001", "447700900002"
	data, endless := asking(credit.RatingGroup(1), 1e6, charging.Octets), asking(credit.RatingGroup(2), 1e9, charging.Seconds)
	var sixteen []credit.Service
	for group := range uint32(16) {
		sixteen = append(sixteen, asking(credit.RatingGroup(100+group), 1e6, charging.Octets))
	}
	without := func(code uint32) *diameter.Message {
		m := ccr(rich, "incomplete", charging.Initial, 0)
		m.AVP = bytes.Replace(m.AVP, m.AVP.Find(diameter.Attribute{Code: code}), nil, 1)
		return m
	}
	short := ccr(rich, "short", charging.Initial, 0)
	short.Add(diameter.AuthApplicationID.Text("?"))
	return []*diameter.Message{
		ccr(rich, "text", charging.Event, 0, asking(credit.Label{Bare: true}, 1, charging.Events)),
		ccr(rich, "bare", charging.Initial, 0, asking(credit.Label{Bare: true}, 30, charging.Seconds)),
		ccr(rich, "s", charging.Initial, 0, data),
		ccr(rich, "s", charging.Update, 1, data, endless, asking(credit.RatingGroup(3), 1, charging.Events)),
		ccr(rich, "s", charging.Termination, 2),
		ccr(rich, "s", charging.Termination, 2, data),
		ccr(rich, "s", charging.Update, 3, data),
		ccr(rich, "wide", charging.Initial, 0, sixteen...),
		ccr(rich, "wider", charging.Initial, 0, sixteen...),
		ccr(rich, "one too many", charging.Initial, 0, data),
		ccr(poor, "poor", charging.Initial, 0, data),
		ccr("447700900003", "unknown", charging.Initial, 0, data),
		ccr(rich, "nothing", charging.Event, 0),
		ccr(rich, "seconds", charging.Initial, 0, asking(credit.RatingGroup(1), 30, charging.Seconds)),
		ccr(rich, "wide", charging.Update, 1, asking(credit.RatingGroup(1), 30, charging.Seconds)),
		without(avp.EventTimestamp),
		ccr(rich, "fifth", 5, 0),
		without(avp.SessionID), without(avp.CCRequestType), without(avp.CCRequestNumber), without(avp.SubscriptionID),
		short,
		pgw.Request(diam.ReAuth, diameter.Application, "s"),
		pgw.Request(diam.CreditControl, diam.GX_CHARGING_CONTROL_APP_ID, "s"),
		pgw.Request(diam.DeviceWatchdog, 0, ""),
		pgw.Request(diam.DisconnectPeer, 0, ""),
	}
}

// firstMessage removes the bytes of one Diameter message from a buffer.
func firstMessage(heard *bytes.Buffer) []byte {
	return heard.Next(int(binary.BigEndian.Uint32(heard.Bytes()) & 0xffffff))
}

// capture ADDRESS FILE CONVERSATIONS... adds what a gateway says to a hex dump, one message to a packet.
func capture(ts *testscript.TestScript, _ bool, args []string) {
	dump, err := os.OpenFile(ts.MkAbs(args[1]), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	ts.Check(err)
	defer dump.Close()
	// converse sends each message and records what comes next. For a nil one, it only listens.
	converse := func(messages ...*diameter.Message) {
		socket, err := net.Dial("tcp", args[0])
		ts.Check(err)
		defer socket.Close()
		socket.SetDeadline(time.Now().Add(story.Patience))
		var heard bytes.Buffer
		reader := diameter.NewReader(io.TeeReader(socket, &heard))
		for _, m := range messages {
			if m != nil {
				_, err := m.WriteTo(socket)
				ts.Check(err)
			}
			_, err := reader.Read()
			ts.Check(err)
			fmt.Fprintf(dump, "000000 % x\n", firstMessage(&heard))
		}
	}
	hello := greeting(pgw, diameter.Application)
	for _, conversation := range args[2:] {
		switch conversation {
		case "greetings":
			converse(greeting(diameter.Node{Host: "stranger.example.net", Realm: "example.net"}, diameter.Application))
			converse(greeting(pgw, diam.GX_CHARGING_CONTROL_APP_ID))
		case "requests":
			converse(append([]*diameter.Message{hello}, requests()...)...)
		case "request":
			converse(hello, ccr("447700900001", "late", charging.Initial, 0))
		case "silence":
			converse(hello, nil)
		}
	}
}
