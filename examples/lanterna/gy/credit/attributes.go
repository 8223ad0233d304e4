// Package credit reads and writes the messages of Diameter credit control (RFC 8506), with the few
// additions that 3GPP's Gy and Ro need. It knows nothing of prices or accounts.
package credit

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// vendorLanterna is the enterprise number that RFC 5612 sets aside for examples.
const vendorLanterna = 32473

var (
	requestType     = diameter.Define(0, avp.CCRequestType, diameter.Uint32)
	requestNumber   = diameter.Define(0, avp.CCRequestNumber, diameter.Uint32)
	requestedAction = diameter.Define(0, avp.RequestedAction, diameter.Uint32)
	serviceContext  = diameter.Define(0, avp.ServiceContextID, diameter.Text)
	eventTimestamp  = diameter.Define(0, avp.EventTimestamp, diameter.Uint32)
	sessionFailover = diameter.Define(0, avp.CCSessionFailover, diameter.Uint32)
	failureHandling = diameter.Define(0, avp.CreditControlFailureHandling, diameter.Uint32)

	subscription     = diameter.Define(0, avp.SubscriptionID, diameter.Grouped)
	subscriptionType = diameter.Define(0, avp.SubscriptionIDType, diameter.Uint32)
	subscriptionData = diameter.Define(0, avp.SubscriptionIDData, diameter.Text)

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
		Octets:  diameter.Define(0, avp.CCTotalOctets, diameter.Uint64),
		Events:  diameter.Define(0, avp.CCServiceSpecificUnits, diameter.Uint64),
		Seconds: diameter.Define(0, avp.CCTime, diameter.Uint32),
	}

	// These are 3GPP's. They go without the M flag, so that a client which knows only the RFC ignores them.
	thresholds = [...]diameter.Attribute{
		Octets:  diameter.DefineOptional(diameter.Vendor3GPP, avp.VolumeQuotaThreshold, diameter.Uint32),
		Events:  diameter.DefineOptional(diameter.Vendor3GPP, avp.UnitQuotaThreshold, diameter.Uint32),
		Seconds: diameter.DefineOptional(diameter.Vendor3GPP, avp.TimeQuotaThreshold, diameter.Uint32),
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

// A Unit is what a service is measured in.
type Unit uint8

// The units.
const (
	Octets Unit = iota
	Events      // CC-Service-Specific-Units
	Seconds
)

// Units is an amount in any of the units. The zero value names none, and that differs from an amount of 0.
type Units struct {
	amounts [len(counters)]int64
	named   [len(counters)]bool
}

// Amount returns n of one unit.
func Amount(n int64, unit Unit) (u Units) {
	u.add(uint64(n), unit)
	return u
}

// Of returns the amount in one unit.
func (u Units) Of(unit Unit) int64 { return u.amounts[unit] }

// Names reports whether a unit was mentioned at all.
func (u Units) Names(unit Unit) bool { return u.named[unit] }

// NamesOnlyOthersThan reports whether some unit was mentioned, and not this one.
func (u Units) NamesOnlyOthersThan(unit Unit) bool { return u != Units{} && !u.named[unit] }

// IsZero reports whether every amount is 0, whichever units were mentioned.
func (u Units) IsZero() bool { return u.amounts == Units{}.amounts }

func (u *Units) add(n uint64, unit Unit) {
	u.amounts[unit], u.named[unit] = int64(sum(uint64(u.amounts[unit]), n)), true
}

// sum stops at the largest int64, so that an absurd report stays absurd and does not wrap round.
func sum(a, b uint64) uint64 {
	return min(min(a, math.MaxInt64)+min(b, math.MaxInt64), math.MaxInt64)
}

// readUnits adds up every group of an attribute. Some gateways count octets in each direction, and give no total.
// Others give both, perhaps in separate groups, and those are the same octets, unless they lie on different sides of a change of tariff.
func readUnits(avps diameter.AVPs, a diameter.Attribute) (u Units) {
	var directed uint64
	var sides [3]struct{ total, directed uint64 } // before, after, and indeterminate
	for v := range avps.All(a) {
		group := v.Members()
		for unit, counter := range counters {
			if group.Has(counter) {
				u.add(group.Number(counter), Unit(unit))
			}
		}
		both := sum(group.Number(inputOctets), group.Number(outputOctets))
		if group.Has(inputOctets) || group.Has(outputOctets) {
			directed, u.named[Octets] = sum(directed, both), true
		}
		if group.Has(tariffChange) {
			side := &sides[min(group.Number(tariffChange), 2)]
			side.total, side.directed = sum(side.total, group.Number(counters[Octets])), sum(side.directed, both)
		}
	}
	var bySide uint64
	for _, side := range sides {
		bySide = sum(bySide, max(side.total, side.directed))
	}
	u.amounts[Octets] = max(u.amounts[Octets], int64(directed), int64(bySide))
	return u
}

func (u Units) as(a diameter.Attribute) diameter.AVP {
	members := make(diameter.AVPs, 0, 64)
	for unit, counter := range counters {
		if u.named[unit] {
			members = append(members, counter.Number(uint64(u.amounts[unit]))...)
		}
	}
	return a.GroupOf(members)
}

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

// FormerGroup returns the first Service-Identifier of a label with no rating group, and otherwise 0.
func (l Label) FormerGroup() uint32 {
	if l.names.Has(ratingGroup) {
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
