// Package credit reads and writes the messages of Diameter credit control (RFC 8506), with the few
// additions that 3GPP's Gy and Ro need. It knows nothing of prices or accounts.
package credit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// vendorLanterna is the enterprise number that RFC 5612 sets aside for examples.
const vendorLanterna = 32473

var (
	requestType     = diameter.Define(0, avp.CCRequestType, diameter.Uint32)
	requestNumber   = diameter.Define(0, avp.CCRequestNumber, diameter.Uint32)
	subSession      = diameter.Define(0, avp.CCSubSessionID, diameter.Uint64)
	requestedAction = diameter.Define(0, avp.RequestedAction, diameter.Uint32)
	serviceContext  = diameter.Define(0, avp.ServiceContextID, diameter.Text)
	eventTimestamp  = diameter.Define(0, avp.EventTimestamp, diameter.Uint32)
	sessionFailover = diameter.Define(0, avp.CCSessionFailover, diameter.Uint32)
	failureHandling = diameter.Define(0, avp.CreditControlFailureHandling, diameter.Uint32)

	subscription     = diameter.Define(0, avp.SubscriptionID, diameter.Grouped)
	subscriptionType = diameter.Define(0, avp.SubscriptionIDType, diameter.Uint32)
	subscriptionData = diameter.Define(0, avp.SubscriptionIDData, diameter.Text)

	subscriptionExtension = diameter.Define(0, 659, diameter.Grouped)
	// Its members, by the Subscription-Id-Type that each stands for.
	extendedIDs = [...]diameter.Attribute{
		e164:   diameter.Define(0, 660, diameter.Text),
		imsi:   diameter.Define(0, 661, diameter.Text),
		sipURI: diameter.Define(0, 662, diameter.Text),
	}

	multipleServices = diameter.Define(0, avp.MultipleServicesCreditControl, diameter.Grouped)
	ratingGroup      = diameter.Define(0, avp.RatingGroup, diameter.Uint32)
	serviceID        = diameter.Define(0, avp.ServiceIdentifier, diameter.Uint32)
	requestedUnits   = diameter.Define(0, avp.RequestedServiceUnit, diameter.Grouped)
	usedUnits        = diameter.Define(0, avp.UsedServiceUnit, diameter.Grouped)
	grantedUnits     = diameter.Define(0, avp.GrantedServiceUnit, diameter.Grouped)
	validityTime     = diameter.Define(0, avp.ValidityTime, diameter.Uint32)
	finalUnit        = diameter.Define(0, avp.FinalUnitIndication, diameter.Grouped)
	finalUnitAction  = diameter.Define(0, avp.FinalUnitAction, diameter.Uint32)

	tariffChange = diameter.Define(0, avp.TariffChangeUsage, diameter.Uint32)
	inputOctets  = diameter.Define(0, avp.CCInputOctets, diameter.Uint64)
	outputOctets = diameter.Define(0, avp.CCOutputOctets, diameter.Uint64)
	counters     = [...]diameter.Attribute{
		charging.Octets:  diameter.Define(0, avp.CCTotalOctets, diameter.Uint64),
		charging.Events:  diameter.Define(0, avp.CCServiceSpecificUnits, diameter.Uint64),
		charging.Seconds: diameter.Define(0, avp.CCTime, diameter.Uint32),
	}

	money       = diameter.Define(0, avp.CCMoney, diameter.Grouped)
	unitValue   = diameter.Define(0, avp.UnitValue, diameter.Grouped)
	valueDigits = diameter.Define(0, avp.ValueDigits, diameter.Uint64)
	// A Failed-AVP repeats these.
	_ = diameter.Define(0, avp.Exponent, diameter.Uint32)
	_ = diameter.Define(0, avp.CurrencyCode, diameter.Uint32)

	// These are 3GPP's. They go without the M flag, so that a client which knows only the RFC ignores them.
	thresholds = [...]diameter.Attribute{
		charging.Octets:  diameter.DefineOptional(diameter.Vendor3GPP, avp.VolumeQuotaThreshold, diameter.Uint32),
		charging.Events:  diameter.DefineOptional(diameter.Vendor3GPP, avp.UnitQuotaThreshold, diameter.Uint32),
		charging.Seconds: diameter.DefineOptional(diameter.Vendor3GPP, avp.TimeQuotaThreshold, diameter.Uint32),
	}

	serviceInformation = diameter.Define(diameter.Vendor3GPP, avp.ServiceInformation, diameter.Grouped)
	psInformation      = diameter.Define(diameter.Vendor3GPP, avp.PSInformation, diameter.Grouped)
	servingNetwork     = diameter.Define(diameter.Vendor3GPP, avp.TGPPSGSNMCCMNC, diameter.Text)

	receiptWanted  = diameter.DefineOptional(vendorLanterna, 1, diameter.Uint32)
	receipt        = diameter.DefineOptional(vendorLanterna, 2, diameter.Grouped)
	receiptIndex   = diameter.DefineOptional(vendorLanterna, 3, diameter.Uint64)
	receiptVersion = diameter.DefineOptional(vendorLanterna, 4, diameter.Uint32)
	receiptTime    = diameter.DefineOptional(vendorLanterna, 5, diameter.Uint64)
	receiptOutcome = diameter.DefineOptional(vendorLanterna, 6, diameter.Text)
	receiptCharged = diameter.DefineOptional(vendorLanterna, 7, diameter.Uint64)
	receiptBalance = diameter.DefineOptional(vendorLanterna, 8, diameter.Uint64)
)

// The result codes that credit control adds to those in package diam.
const (
	ServiceDenied = 4010
	LimitReached  = 4012
	UserUnknown   = 5030
	RatingFailed  = 5031
)

// A Label says which service an entry of a message is about.
type Label struct {
	// Bare is set for units that stand in the message itself, outside any Multiple-Services-Credit-Control.
	Bare bool
	// names are the Service-Identifier and Rating-Group AVPs, which an answer repeats.
	names diameter.AVPs
	// source is the AVP that the entry was read from, for an answer that blames it.
	source diameter.AVP
}

// RatingGroup returns the label of a rating group.
func RatingGroup(group uint32) Label {
	return Label{names: diameter.AVPs(ratingGroup.Number(uint64(group)))}
}

// Group returns the rating group, or 0. So the services that have none share one.
func (l Label) Group() uint32 { return uint32(l.names.Number(ratingGroup)) }

// HasGroup reports whether the label names a rating group, which may be 0.
func (l Label) HasGroup() bool { return l.names.Has(ratingGroup) }

// FormerGroup returns the first Service-Identifier of a label with no rating group, and otherwise 0.
func (l Label) FormerGroup() uint32 {
	if l.HasGroup() {
		return 0
	}
	return uint32(l.names.Number(serviceID))
}

// Part tells apart the labels of one Group (RFC 8506, section 8.16).
// It is 0 for one that names no service, 2³² plus the identifier for just one service, and for a list a hash of what it names, in any order.
func (l Label) Part() uint64 {
	var services []uint64
	for id := range l.names.All(serviceID) {
		services = append(services, id.Number())
	}
	switch len(services) {
	case 0:
		return 0
	case 1:
		return 1<<32 + services[0]
	}
	slices.Sort(services)
	hash := sha256.Sum256(fmt.Append(nil, l.names.Has(ratingGroup), services))
	return binary.BigEndian.Uint64(hash[:])
}

// readLabel reads that of a Multiple-Services-Credit-Control.
func readLabel(v diameter.AVP) Label {
	l, entry := Label{source: v}, v.Members()
	for id := range entry.All(serviceID) {
		l.names = append(l.names, id...)
	}
	if group := entry.Find(ratingGroup); group != nil {
		l.names = append(l.names, group...)
	}
	return l
}

// place puts an entry's AVPs into a message, where its label says.
func (l Label) place(m *diameter.Message, entry diameter.AVPs) {
	if l.Bare {
		m.AVP = append(m.AVP, entry...)
	} else {
		m.Add(multipleServices.GroupOf(entry))
	}
}
