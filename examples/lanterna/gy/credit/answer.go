package credit

import (
	"math"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// An Answer is a Credit-Control-Answer.
type Answer struct {
	Result  uint32
	Reason  string // for people, in Error-Message
	Grants  []Grant
	Receipt *charging.Receipt

	failed diameter.AVP // what was wrong with the request
}

// A Grant is what an answer says about one service.
type Grant struct {
	Label
	Result   uint32
	Units    charging.Units
	ValidFor time.Duration
	Final    bool // the service must end once these units are used
	// Threshold has the client ask for more when so many units are left, and go on using those until it is answered.
	Threshold charging.Units
}

// Blame makes an entry of the request the answer's Failed-AVP, unless it has one. RFC 6733, section 7.5, asks only for the first.
func (a *Answer) Blame(entry Label) { a.failed = a.failed.Or(entry.source) }

// Message writes the answer to a request.
func (a *Answer) Message(from diameter.Node, request *diameter.Message) *diameter.Message {
	const failoverSupported, retryAndTerminate = 1, 2
	m := from.Answer(request, a.Result)
	m.Add(diameter.AuthApplicationID.Number(diameter.Application))
	asked := request.AVP
	for _, echoed := range [...]diameter.Attribute{requestType, requestNumber} {
		if asked.Has(echoed) {
			m.Add(echoed.Number(asked.Number(echoed)))
		}
	}
	if a.Result == diam.Success && charging.Kind(asked.Number(requestType)) == charging.Initial {
		// Without these, a client ends its sessions when their gateway dies.
		m.Add(sessionFailover.Number(failoverSupported), failureHandling.Number(retryAndTerminate))
	}
	for i := range a.Grants {
		a.Grants[i].addTo(m)
	}
	if a.Reason != "" {
		m.Add(diameter.ErrorMessage.Text(a.Reason))
	}
	if a.failed != nil {
		m.Add(diameter.FailedAVP.Group(a.failed))
	}
	if r := a.Receipt; r != nil {
		m.Add(receipt.Group(
			receiptIndex.Number(r.Index), receiptVersion.Number(uint64(r.Version)), receiptTime.Number(uint64(r.Time.UnixNano())),
			receiptOutcome.Text(r.Outcome), receiptCharged.Number(uint64(r.Charged)), receiptBalance.Number(uint64(r.Balance)),
		))
	}
	return m
}

func (g *Grant) addTo(m *diameter.Message) {
	const terminate = 0
	entry := make(diameter.AVPs, 0, 128)
	if g.Units != (charging.Units{}) {
		entry = append(entry, unitsAs(grantedUnits, g.Units)...)
	}
	entry = append(entry, g.names...)
	if g.ValidFor > 0 {
		entry = append(entry, validityTime.Number(uint64(g.ValidFor/time.Second))...)
	}
	if !g.Bare {
		entry = append(entry, diameter.ResultCode.Number(uint64(g.Result))...)
	}
	if g.Final {
		entry = append(entry, finalUnit.Group(finalUnitAction.Number(terminate))...)
	}
	for unit, threshold := range thresholds {
		if left := g.Threshold.Of(charging.Unit(unit)); left > 0 {
			entry = append(entry, threshold.Number(uint64(min(left, math.MaxUint32)))...)
		}
	}
	g.place(m, entry)
}

// ReadAnswer reads an answer.
func ReadAnswer(m *diameter.Message) Answer {
	avps := m.AVP
	a := Answer{Result: uint32(avps.Number(diameter.ResultCode)), Reason: avps.Text(diameter.ErrorMessage)}
	for v := range avps.All(multipleServices) {
		a.Grants = append(a.Grants, readGrant(v.Members(), readLabel(v)))
	}
	if avps.Has(grantedUnits) {
		a.Grants = append(a.Grants, readGrant(avps, Label{Bare: true}))
	}
	if r := avps.Group(receipt); len(r) > 0 {
		a.Receipt = &charging.Receipt{
			Index: r.Number(receiptIndex), Version: uint32(r.Number(receiptVersion)), Time: time.Unix(0, int64(r.Number(receiptTime))),
			Outcome: r.Text(receiptOutcome), Charged: int64(r.Number(receiptCharged)), Balance: int64(r.Number(receiptBalance)),
		}
	}
	return a
}

func readGrant(entry diameter.AVPs, label Label) Grant {
	g := Grant{
		Label: label, Result: uint32(entry.Number(diameter.ResultCode)), Units: readUnits(entry, grantedUnits),
		ValidFor: time.Duration(entry.Number(validityTime)) * time.Second, Final: entry.Has(finalUnit),
	}
	for unit, threshold := range thresholds {
		if entry.Has(threshold) {
			g.Threshold.Add(entry.Number(threshold), charging.Unit(unit))
		}
	}
	return g
}
