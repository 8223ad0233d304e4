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
