package gateway

import (
	"testing"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/gy/credit"
	"example.com/rulebook/examples/lanterna/gy/diameter"
	"example.com/rulebook/internal/release"
)

// The answer lies unread while the gateway stands still. It then sets the client's clock to the time at which it was written.
func TestAnAnswerAgesWhileItLiesUnread(t *testing.T) {
	t.Parallel()
	for pause, want := range map[time.Duration]struct {
		units  int64
		result uint32
	}{0: {1, diam.Success}, 5 * time.Minute: {0, credit.ServiceDenied}} {
		s := newSite(t, release.LowestServed, 0)
		s.handle = func(peer *diameter.Conn, m *diameter.Message) {
			began := time.Now().Add(-pause)
			x := &exchange{Gateway: s.gateway, peer: peer, message: m, arrived: began, sent: began}
			x.request, _ = credit.ReadRequest(m)
			x.call, _ = terms.callOf(&x.request)
			x.chooseLife()
			x.place = x.admission.enter(peer.Peer, credit.Initial, time.Now())
			s.cluster.Go(client.Command{Method: method, Args: x.args}, x.done)
		}
		one := credit.Service{Label: credit.RatingGroup(1), Asks: true, Requested: credit.Amount(1, credit.Events)}
		r := credit.Request{Session: "s", Kind: credit.Initial, Subscriber: payer, Context: credit.SMS, Services: []credit.Service{one}, Made: uint32(s.Now().Unix())}
		s.peer.Send(r.Message(smsc))
		if got := (<-s.answers).Grants[0]; got.Units.Of(credit.Events) != want.units || got.Result != want.result {
			t.Errorf("after a pause of %v, the grant was %+v", pause, got)
		}
	}
}

// The gateway stands still between an attempt whose answer was lost and the next.
func TestACommandInDoubtIsNotRunAgainAfterItsReceiptHasGone(t *testing.T) {
	t.Parallel()
	s := newSite(t, release.LowestServed, 0)
	made := s.Now()
	s.text(credit.Termination, "report", made)
	s.advance(10 * time.Minute)
	s.handle = func(peer *diameter.Conn, m *diameter.Message) {
		x := &exchange{Gateway: s.gateway, peer: peer, message: m, arrived: time.Now().Add(-10 * time.Minute), firstSent: made, inDoubt: true}
		x.request, _ = credit.ReadRequest(m)
		x.call, _ = s.gateway.config.Terms.callOf(&x.request)
		x.chooseLife()
		x.place = x.admission.enter(peer.Peer, credit.Termination, time.Now())
		x.send()
		s.gateway.Drain()
		peer.Disconnect()
	}
	if got := s.text(credit.Termination, "report", made); got.Result != 0 {
		t.Errorf("the request that was charged got %d %s", got.Result, got.Reason)
	}
}
