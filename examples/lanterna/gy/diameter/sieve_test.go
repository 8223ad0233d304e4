package diameter

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/dict"
)

var counter = DefineOptional(Vendor3GPP, 9998, Uint64)

// dictionary tells go-diameter of the attributes that were defined.
func dictionary(f *testing.F) *dict.Parser {
	names := [...]string{Text: "OctetString", Uint32: "Unsigned32", Uint64: "Unsigned64", Grouped: "Grouped"}
	var avps strings.Builder
	for id, kind := range defined {
		fmt.Fprintf(&avps, `<avp name="avp-%d-%d" vendor-id="%[1]d" code="%[2]d"><data type=%[3]q/></avp>`, id.vendor, id.code, names[kind])
	}
	text := fmt.Sprintf(`<diameter><application id="0">%s</application><application id="%d">%[1]s</application></diameter>`, &avps, Application)
	parser := &dict.Parser{MaxGroupedDepth: maxDepth}
	if err := parser.Load(strings.NewReader(text)); err != nil {
		f.Fatal(err)
	}
	return parser
}

// onlyDefined is the sieve, on go-diameter's AVPs.
func onlyDefined(avps []*diam.AVP) []*diam.AVP {
	return slices.DeleteFunc(avps, func(v *diam.AVP) bool {
		if group, ok := v.Data.(*diam.GroupedAVP); ok {
			group.AVP = onlyDefined(group.AVP)
		}
		_, wanted := defined[attributeID{v.VendorID, v.Code}]
		return !wanted
	})
}

// lookThrough reads every AVP, and so panics if a length cannot be trusted.
func lookThrough(avps AVPs) {
	for id, kind := range defined {
		for v := range avps.All(Attribute{Vendor: id.vendor, Code: id.code}) {
			if v.Number(); kind == Grouped {
				lookThrough(v.Members())
			}
		}
	}
}

// FuzzSieve requires that the sieve finds the same messages malformed as go-diameter does,
// and keeps of any other the very bytes that go-diameter writes for its defined AVPs.
func FuzzSieve(f *testing.F) {
	unknown, nest := Attribute{Vendor: Vendor3GPP, Code: 9999}, vendorApplication.Group
	for _, v := range []AVP{
		nest(unknown.Group(vendorID.Number(1)), productName.Text("five!"), nest()), counter.Number(1 << 40),
		nest(nest(nest(nest()))), nest(nest(nest(nest(nest())))), counter.Text("four"), nest(vendorID.Text("")),
		nest(vendorID.Number(1)[:8]), vendorID.Number(1)[:4], nest(productName.Text("five!")[:13]),
	} {
		m := ccr("odd")
		m.Add(unknown.Text("x"), v)
		f.Add(m.Append(nil))
	}
	parser := dictionary(f)
	f.Fuzz(func(t *testing.T, wire []byte) {
		sieved, err := NewReader(bytes.NewReader(wire)).Read()
		if err != nil {
			return
		}
		if lookThrough(sieved.AVP); sieved.Header.ApplicationID != Application {
			return
		}
		whole, err := diam.ReadMessage(bytes.NewReader(wire), parser)
		if sound := err == nil && whole.DecodeErr == nil; sound != (sieved.DecodeErr == nil) {
			t.Fatalf("the sieve says %v, and go-diameter %v of %v", sieved.DecodeErr, err, whole)
		} else if !sound {
			return
		}
		if want := (&diam.GroupedAVP{AVP: onlyDefined(whole.AVP)}).Serialize(); !bytes.Equal(sieved.AVP, want) || sieved.Header != *whole.Header {
			t.Fatalf("%x was sieved into %x", want, sieved.AVP)
		}
	})
}
