package diameter

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
)

// shown lists the defined AVPs among some, with their values.
func shown(avps AVPs) string {
	var text strings.Builder
	for _, v := range avps {
		switch kind, wanted := defined[attributeID{v.VendorID, v.Code}]; {
		case kind == Grouped:
			fmt.Fprintf(&text, "%d{%s}", v.Code, shown(Members(v)))
		case wanted:
			fmt.Fprintf(&text, "%d=%x ", v.Code, v.Data.Serialize())
		}
	}
	return text.String()
}

// FuzzSieve requires that the sieve changes nothing about a sound message, but for the AVPs that nobody reads.
func FuzzSieve(f *testing.F) {
	unknown := Attribute{Vendor: Vendor3GPP, Code: 9999}
	m := ccr("odd")
	Add(m, unknown.Text("x"), vendorApplication.Group(unknown.Group(vendorID.Number(1)), productName.Text("five!"), vendorApplication.Group()))
	wire, _ := m.Serialize()
	f.Add(wire)
	f.Fuzz(func(t *testing.T, wire []byte) {
		sieved, err := NewReader(bytes.NewReader(wire)).Read()
		if err != nil || sieved.Header.ApplicationID != Application {
			return
		}
		whole, err := diam.ReadMessage(bytes.NewReader(wire), dictionary())
		if err == nil && whole.DecodeErr == nil && (sieved.DecodeErr != nil || shown(whole.AVP) != shown(sieved.AVP)) {
			t.Fatalf("%s was sieved into %s, %v", shown(whole.AVP), shown(sieved.AVP), sieved.DecodeErr)
		}
	})
}
