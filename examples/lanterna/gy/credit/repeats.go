package credit

import (
	"bytes"

	"example.com/rulebook/examples/lanterna/charging"
	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// repeatedIn finds a second AVP where a request may have only one, and reading the first alone would be a guess.
func repeatedIn(request diameter.AVPs) diameter.AVP {
	service := request.Group(serviceInformation)
	extra := differing(request, diameter.SessionID, requestType, requestNumber, requestedAction, serviceContext, eventTimestamp, servingNetwork, serviceInformation).
		Or(differing(service, psInformation)).
		Or(differing(service.Group(psInformation), servingNetwork)).
		Or(secondCounter(request))
	for v := range request.All(multipleServices) {
		extra = extra.Or(differing(v.Members(), ratingGroup)).Or(secondCounter(v.Members()))
	}
	for v := range request.All(subscription) {
		extra = extra.Or(differing(v.Members(), subscriptionType, subscriptionData))
	}
	for v := range request.All(subscriptionExtension) {
		extra = extra.Or(differing(v.Members(), extendedIDs[:]...))
	}
	return extra
}

// differing finds an AVP that has another value than the first of its attribute.
func differing(list diameter.AVPs, attributes ...diameter.Attribute) diameter.AVP {
	for a := range list.Repeated(attributes...) {
		var first diameter.AVP
		for v := range list.All(a) {
			if first = first.Or(v); !bytes.Equal(v.Data(), first.Data()) {
				return v
			}
		}
	}
	return nil
}

// secondCounter finds one even if it equals the first, since it may count other usage.
func secondCounter(entry diameter.AVPs) diameter.AVP {
	for _, units := range [...]diameter.Attribute{usedUnits, requestedUnits} {
		for group := range entry.All(units) {
			if v := second(group.Members(), counters[charging.Octets], counters[charging.Events], counters[charging.Seconds], inputOctets, outputOctets, money); v != nil {
				return v
			}
		}
	}
	return nil
}

func second(list diameter.AVPs, attributes ...diameter.Attribute) diameter.AVP {
	for a := range list.Repeated(attributes...) {
		count := 0
		for v := range list.All(a) {
			if count++; count == 2 {
				return v
			}
		}
	}
	return nil
}
