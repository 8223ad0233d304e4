package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

const method = "credit_control"

// A session is one of ada's. Its requests go from bytes through the real rules to an answer, with no cluster and so with no receipts.
type session struct {
	*testing.T
	book    *sdktest.Book
	context string
	later   uint32            // by how many seconds its requests are dated after noon
	last    *diameter.Message // the latest answer
}

func newSession(t *testing.T, context string, money int64) *session {
	book := sdktest.Start(t, "../../v1")
	book.Call("open", `{"account": "44"}`).OK(nil)
	book.Call("topup", tariff.Payment{Account: "44", Amount: money}).OK(nil)
	return &session{T: t, book: book, context: context}
}

// buyTalk spends 6,000,000 on a bundle of 12,000 s.
func (s *session) buyTalk() { s.book.Call("buy", `{"account": "44", "offer": "talk-month"}`).OK(nil) }

func (s *session) account() (account tariff.Statement) {
	s.book.Call("account", `{"account": "44"}`).OK(nil).Reply.Decode(&account)
	return account
}

// send returns the answer to a request, as a client reads it.
func (s *session) send(kind charging.Kind, number uint32, avps ...*diam.AVP) credit.Answer {
	s.Helper()
	m, err := decode(request(kind, s.context, append(avps, ada)...))
	must(s.T, err)
	r, c, answer := translate(m)
	if answer == nil {
		c.Args.Number, c.Args.Kept = number, 300
		c.Args.Made += s.later
		ran := s.book.Call(method, c.Args)
		var reply tariff.Credit
		ran.Reply.Decode(&reply)
		answer = answerOf(&r, c.Answer(&client.Answer{Outcome: client.Outcome(ran.Outcome), Reason: ran.Reason}, &reply))
	}
	s.last = answer.Message(diameter.Node{Host: "gy", Realm: "example"}, m)
	must(s.T, keepsPromises(&r, s.last))
	return credit.ReadAnswer(s.last)
}

// expect sends a request, and compares the answer's own result and then those of its groups.
func (s *session) expect(results []uint32, kind charging.Kind, number uint32, avps ...*diam.AVP) {
	s.Helper()
	answer := s.send(kind, number, avps...)
	if got := resultsOf(answer); !slices.Equal(got, results) {
		s.Errorf("the %v numbered %d got %v %s, and not %v", kind, number, got, answer.Reason, results)
	}
}

// blames checks what the latest answer has in its Failed-AVP.
func (s *session) blames(want *diam.AVP) {
	s.Helper()
	failed := s.last.AVP.Find(diameter.FailedAVP)
	if failed == nil {
		s.Fatal("the answer has no Failed-AVP")
	}
	if wanted, _ := group(avp.FailedAVP, want).Serialize(); !slices.Equal(failed, wanted) {
		s.Errorf("the Failed-AVP is %x, and not %x", failed, wanted)
	}
}

func resultsOf(a credit.Answer) []uint32 {
	results := []uint32{a.Result}
	for _, g := range a.Grants {
		if !g.Bare {
			results = append(results, g.Result)
		}
	}
	return results
}

// keepsPromises checks what holds of every answer: a 5031 has a Failed-AVP, and whatever asks gets units or a failure.
func keepsPromises(r *credit.Request, answer *diameter.Message) error {
	a := credit.ReadAnswer(answer)
	if slices.Contains(resultsOf(a), credit.RatingFailed) && !answer.AVP.Has(diameter.FailedAVP) {
		return fmt.Errorf("a 5031 has no Failed-AVP: %+v", a)
	}
	if a.Result != diam.Success || r.Kind == charging.Termination {
		return nil
	}
	for i, s := range r.Services {
		if s.Asks && (i >= len(a.Grants) || a.Grants[i].Result == diam.Success && a.Grants[i].Units.IsZero()) {
			return fmt.Errorf("service %d asked, and got neither units nor a failure: %+v", i, a)
		}
	}
	return nil
}

func wants(seconds uint32) *diam.AVP {
	return group(avp.RequestedServiceUnit, u32(avp.CCTime, seconds))
}

func used(seconds uint32) *diam.AVP { return group(avp.UsedServiceUnit, u32(avp.CCTime, seconds)) }
