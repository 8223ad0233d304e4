package diameter

import (
	"fmt"
	"iter"
	"strings"
	"sync"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/fiorix/go-diameter/v4/diam/dict"
)

// A Type is an AVP's data format, by its name in go-diameter's dictionaries.
type Type string

// The types. Enumerations are read as Uint32, and identities as Text.
const (
	Text    Type = "OctetString"
	Uint32  Type = "Unsigned32"
	Uint64  Type = "Unsigned64"
	Grouped Type = "Grouped"
	// Opaque AVPs are written or copied, and never looked into.
	Opaque = Text
)

// Vendor3GPP is the vendor of the AVPs that mobile networks add.
const Vendor3GPP = 10415

// An Attribute is one kind of AVP.
type Attribute struct {
	Vendor, Code uint32
	flags        uint8
	kind         Type
}

type attributeID struct{ vendor, code uint32 }

var defined = map[attributeID]Type{}

// Define declares an attribute that is sent with the M flag. Call it only to initialize a package's variables.
func Define(vendor, code uint32, kind Type) Attribute {
	a := DefineOptional(vendor, code, kind)
	a.flags = avp.Mbit
	return a
}

// DefineOptional is Define for an attribute that a receiver may ignore.
func DefineOptional(vendor, code uint32, kind Type) Attribute {
	defined[attributeID{vendor, code}] = kind
	return Attribute{Vendor: vendor, Code: code, kind: kind}
}

// dictionary has only the attributes that were defined. A real request carries dozens of others,
// and with a full dictionary one quirk in any of them would spoil the group around it.
var dictionary = sync.OnceValue(func() *dict.Parser {
	var avps strings.Builder
	for id, kind := range defined {
		fmt.Fprintf(&avps, `<avp name="avp-%d-%d" vendor-id="%[1]d" code="%[2]d"><data type=%[3]q/></avp>`, id.vendor, id.code, kind)
	}
	text := fmt.Sprintf(`<diameter><application id="0">%s</application><application id="%d">%[1]s</application></diameter>`, &avps, Application)
	parser := &dict.Parser{MaxGroupedDepth: maxDepth}
	if err := parser.Load(strings.NewReader(text)); err != nil {
		panic(err)
	}
	return parser
})

// The attributes of the base protocol.
var (
	SessionID         = Define(0, avp.SessionID, Text)
	OriginHost        = Define(0, avp.OriginHost, Text)
	OriginRealm       = Define(0, avp.OriginRealm, Text)
	DestinationRealm  = Define(0, avp.DestinationRealm, Text)
	AuthApplicationID = Define(0, avp.AuthApplicationID, Uint32)
	ResultCode        = Define(0, avp.ResultCode, Uint32)
	ErrorMessage      = DefineOptional(0, avp.ErrorMessage, Text)
	FailedAVP         = Define(0, avp.FailedAVP, Opaque)
	ProxyInfo         = Define(0, avp.ProxyInfo, Opaque)

	acctApplicationID = Define(0, avp.AcctApplicationID, Uint32)
	vendorApplication = Define(0, avp.VendorSpecificApplicationID, Grouped)
	hostIPAddress     = Define(0, avp.HostIPAddress, Opaque)
	vendorID          = Define(0, avp.VendorID, Uint32)
	supportedVendorID = Define(0, avp.SupportedVendorID, Uint32)
	productName       = DefineOptional(0, avp.ProductName, Text)
	disconnectCause   = Define(0, avp.DisconnectCause, Uint32)
)

func (a Attribute) with(data datatype.Type) *diam.AVP {
	return diam.NewAVP(a.Code, a.flags, a.Vendor, data)
}

// Text makes an AVP that holds a string.
func (a Attribute) Text(s string) *diam.AVP { return a.with(datatype.OctetString(s)) }

// Number makes an AVP that holds n, in as many bits as the attribute has.
func (a Attribute) Number(n uint64) *diam.AVP {
	if a.kind == Uint64 {
		return a.with(datatype.Unsigned64(n))
	}
	return a.with(datatype.Unsigned32(n))
}

// Group makes an AVP that holds others.
func (a Attribute) Group(members ...*diam.AVP) *diam.AVP {
	return a.with(&diam.GroupedAVP{AVP: members})
}

// AVPs are those of a message, or of a group. Whatever is absent reads as zero.
type AVPs []*diam.AVP

// All yields the AVPs of an attribute, in order.
func (list AVPs) All(a Attribute) iter.Seq[*diam.AVP] {
	return func(yield func(*diam.AVP) bool) {
		for _, v := range list {
			if v.Code == a.Code && v.VendorID == a.Vendor && !yield(v) {
				return
			}
		}
	}
}

// Find returns the first AVP of an attribute, or nil.
func (list AVPs) Find(a Attribute) *diam.AVP {
	for v := range list.All(a) {
		return v
	}
	return nil
}

// Has reports whether an attribute is present.
func (list AVPs) Has(a Attribute) bool { return list.Find(a) != nil }

// Text returns the string in an attribute's first AVP.
func (list AVPs) Text(a Attribute) string {
	s, _ := dataOf(list.Find(a)).(datatype.OctetString)
	return string(s)
}

// Number returns the number in an attribute's first AVP.
func (list AVPs) Number(a Attribute) uint64 { return numberIn(list.Find(a)) }

// Group returns the members of an attribute's first AVP.
func (list AVPs) Group(a Attribute) AVPs { return Members(list.Find(a)) }

// Members returns what a grouped AVP holds.
func Members(v *diam.AVP) AVPs {
	if group, ok := dataOf(v).(*diam.GroupedAVP); ok {
		return group.AVP
	}
	return nil
}

func numberIn(v *diam.AVP) uint64 {
	switch n := dataOf(v).(type) {
	case datatype.Unsigned32:
		return uint64(n)
	case datatype.Unsigned64:
		return uint64(n)
	}
	return 0
}

func dataOf(v *diam.AVP) datatype.Type {
	if v == nil {
		return nil
	}
	return v.Data
}
