package tariff_test

import (
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// What the tests of credit control share.

// An account knows at most so many events, and so many requests of sessions, by name.
const eventsKnown, requestsKnown = 16 + 256, 256

// A network dates its requests, unless it is undated.
type network struct {
	*sdktest.Book
	now     int64
	undated bool
}

func newNetwork(t *testing.T) *network {
	return &network{Book: withAda(t, "v1", 5_000_000), now: start}
}

// networkUnder is newNetwork for the rules in any folder.
func networkUnder(t *testing.T, rules string) *network {
	n := &network{Book: sdktest.Start(t, rules), now: start}
	n.Call("open", `{"account": "ada"}`).OK(nil)
	n.Call("topup", `{"account": "ada", "amount": 5000000}`).OK(nil)
	return n
}

// withSeconds returns a network whose account has money for so many seconds.
func withSeconds(t *testing.T, seconds int64) *network {
	return &network{Book: withAda(t, "v1", seconds*1500), now: start}
}

func (n *network) wait(d time.Duration) {
	n.Advance(d)
	n.now += int64(d / time.Second)
}

func (n *network) request(kind string, session uint64, number uint32, services ...tariff.ServiceUse) tariff.CreditRequest {
	r := tariff.CreditRequest{Account: "ada", Kind: kind, Session: session, Number: number, Services: services}
	if !n.undated {
		r.Made = uint32(n.now)
	}
	if !n.undated || kind != "event" {
		r.Kept = 300
	}
	return r
}

func (n *network) send(r tariff.CreditRequest) sdktest.Answer { return n.Call("credit_control", r) }

// ask sends a request that has no date.
func ask(book *sdktest.Book, kind string, session uint64, number uint32, services ...tariff.ServiceUse) sdktest.Answer {
	return book.Call("credit_control", tariff.CreditRequest{Account: "ada", Kind: kind, Session: session, Number: number, Services: services, Kept: 300})
}

// undated is a request with neither its date nor the life of its receipt.
func undated(r tariff.CreditRequest) tariff.CreditRequest {
	r.Made, r.Kept = 0, 0
	return r
}

func inWorld(r tariff.CreditRequest) tariff.CreditRequest {
	r.Zone = "world"
	return r
}

func seconds(used, want int64) tariff.ServiceUse {
	return tariff.ServiceUse{Group: 100, Service: "voice", Used: used, Want: want}
}

func octets(used, want int64) tariff.ServiceUse {
	return tariff.ServiceUse{Group: 1, Service: "data", Used: used, Want: want}
}

// inGroup is an entry of voice, for one part of a rating group.
func inGroup(part uint64, used, want int64) tariff.ServiceUse {
	return tariff.ServiceUse{Group: 1, Part: part, Service: "voice", Used: used, Want: want}
}

// single is the part of just one service.
func single(service uint64) uint64 { return 1<<32 + service }

var oneText = tariff.ServiceUse{Service: "sms", Want: 1}

func credit(charged, balance int64, grants ...tariff.Grant) tariff.Credit {
	return tariff.Credit{Grants: grants, ValidFor: 150, Charged: charged, Balance: balance}
}

func grantOf(a sdktest.Answer) int64 {
	var reply tariff.Credit
	a.OK(nil).Reply.Decode(&reply)
	return reply.Grants[0].Units
}

func statement(book *sdktest.Book, account string) (s tariff.Statement) {
	book.Call("account", tariff.Lookup{Account: account}).OK(nil).Reply.Decode(&s)
	return s
}

func requirePaid(t *testing.T, book *sdktest.Book) {
	t.Helper()
	if unpaid := ada(book).Overrun; unpaid > 0 {
		t.Errorf("the account could not pay for what it was granted: %d is unpaid", unpaid)
	}
}

// spendTheRest has another session take and use all that the account has free.
func spendTheRest(book *sdktest.Book) {
	var rest tariff.Granted
	talk(book, 99, 0, 1e9).Reply.Decode(&rest)
	talk(book, 99, rest.Granted, 0).OK(nil)
}
