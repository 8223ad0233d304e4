package credit

import (
	"strings"

	"github.com/fiorix/go-diameter/v4/diam"

	"example.com/rulebook/examples/lanterna/gy/diameter"
)

// The values of Subscription-Id-Type that are read.
const (
	e164   = 0
	imsi   = 1
	sipURI = 2
)

// readSubscriber prefers an E.164 Subscription-Id, and otherwise takes the number in a SIP address. It refuses a request that names two subscribers.
func (r *Request) readSubscriber(avps diameter.AVPs) *Answer {
	var otherIMSI, otherNumber diameter.AVP
	r.IMSI, otherIMSI = onlyID(avps, imsi, func(data string) string { return data })
	r.Subscriber, otherNumber = onlyID(avps, e164, func(data string) string {
		return strings.TrimPrefix(strings.TrimPrefix(data, "tel:"), "+")
	})
	if r.Subscriber == "" {
		r.Subscriber, otherNumber = onlyID(avps, sipURI, func(data string) string {
			if number := numberIn(data); number != r.IMSI { // An IMS makes an address of the IMSI too.
				return number
			}
			return ""
		})
	}
	if other := otherNumber.Or(otherIMSI); other != nil {
		return &Answer{Result: diam.InvalidAVPValue, Reason: "the request names two subscribers", failed: other}
	}
	return nil
}

// onlyID returns what the Subscription-Ids of one type say, and the first that says something else. It passes over those that read as "".
func onlyID(avps diameter.AVPs, kind uint64, read func(data string) string) (id string, other diameter.AVP) {
	take := func(v diameter.AVP, data diameter.Attribute) {
		switch next := read(v.Members().Text(data)); {
		case id == "":
			id = next
		case next != "" && next != id:
			other = other.Or(v)
		}
	}
	for v := range avps.All(subscription) {
		if its := v.Members().Find(subscriptionType); its != nil && its.Number() == kind {
			take(v, subscriptionData)
		}
	}
	for v := range avps.All(subscriptionExtension) {
		take(v, extendedIDs[kind])
	}
	return id, other
}

// visualSeparators may stand anywhere in a phone number (RFC 3966).
var visualSeparators = strings.NewReplacer("-", "", ".", "", "(", "", ")", "")

// numberIn returns the number in an address such as sip:+447700900001@example.net or <tel:+44-7700-900001>, or else "".
func numberIn(address string) string {
	uri := address[strings.LastIndexByte(address, '<')+1:]
	scheme, user, _ := strings.Cut(strings.ToLower(uri), ":")
	if end := strings.IndexAny(user, "@;>"); end >= 0 {
		user = user[:end]
	}
	user, global := strings.CutPrefix(strings.Replace(user, "%2b", "+", 1), "+")
	if global || scheme == "tel" {
		user = visualSeparators.Replace(user)
	}
	if !allDigits(user) {
		return ""
	}
	return user
}

func allDigits(text string) bool { return strings.Trim(text, "0123456789") == "" }

func subscriber(kind uint64, data string) diameter.AVP {
	return subscription.Group(subscriptionType.Number(kind), subscriptionData.Text(data))
}
