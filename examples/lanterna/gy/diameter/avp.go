package diameter

import (
	"encoding/binary"
	"iter"

	"github.com/fiorix/go-diameter/v4/diam/avp"
)

// A Type is an AVP's data format.
type Type uint8

// The types. Enumerations are read as Uint32, and identities as Text.
const (
	Text Type = iota
	Uint32
	Uint64
	Grouped
	// Opaque AVPs are written or copied, and never looked into.
	Opaque = Text
)

// size returns the bytes of a number.
func (t Type) size() int {
	if t == Uint64 {
		return 8
	}
	return 4
}

// Vendor3GPP is the vendor of the AVPs that mobile networks add.
const Vendor3GPP = 10415

// An Attribute is one kind of AVP.
type Attribute struct {
	Vendor, Code uint32
	flags        uint8
	kind         Type
}

type attributeID struct{ vendor, code uint32 }

// defined has only the attributes that are used. A real request carries dozens of others,
// and with a full dictionary one quirk in any of them would spoil the group around it.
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

// Text makes an AVP that holds a string. Like Number and Group, it is short enough
// to be inlined, so an AVP that is only copied into a message stays on the stack.
func (a Attribute) Text(s string) AVP { return a.text(make([]byte, 0, 64), s) }

// Number makes an AVP that holds n, in as many bits as the attribute has.
func (a Attribute) Number(n uint64) AVP { return a.number(make([]byte, 0, longHeader+8), n) }

// Group makes an AVP that holds others.
func (a Attribute) Group(members ...AVP) AVP { return a.group(make([]byte, 0, 160), members) }

// GroupOf is Group for members that are already in a list.
func (a Attribute) GroupOf(members AVPs) AVP {
	return a.group(make([]byte, 0, 160), []AVP{AVP(members)})
}

func (a Attribute) header(room []byte) []byte {
	room = binary.BigEndian.AppendUint32(room, a.Code)
	if a.Vendor == 0 {
		return append(room, a.flags, 0, 0, 0)
	}
	return binary.BigEndian.AppendUint32(append(room, a.flags|avp.Vbit, 0, 0, 0), a.Vendor)
}

func (a Attribute) text(room []byte, s string) AVP { return seal(append(a.header(room), s...), 0) }

func (a Attribute) number(room []byte, n uint64) AVP {
	if a.kind == Uint64 {
		return seal(binary.BigEndian.AppendUint64(a.header(room), n), 0)
	}
	return seal(binary.BigEndian.AppendUint32(a.header(room), uint32(n)), 0)
}

func (a Attribute) group(room []byte, members []AVP) AVP {
	room = a.header(room)
	for _, member := range members {
		room = append(room, member...)
	}
	return seal(room, 0)
}

// An AVP's header is long if it names a vendor.
const shortHeader, longHeader = 8, 12

// An AVP is one as it is sent, with its padding. A nil one is absent, and reads as zero.
type AVP []byte

// Len returns the bytes of its header and data.
func (v AVP) Len() int { return lengthIn(v[4:]) }

func (v AVP) headerLen() int {
	if v[4]&avp.Vbit != 0 {
		return longHeader
	}
	return shortHeader
}

func (v AVP) id() attributeID {
	id := attributeID{code: binary.BigEndian.Uint32(v)}
	if v.headerLen() == longHeader {
		id.vendor = binary.BigEndian.Uint32(v[shortHeader:])
	}
	return id
}

// Data returns what it holds.
func (v AVP) Data() []byte {
	if v == nil {
		return nil
	}
	return v[v.headerLen():v.Len()]
}

// Number returns the number that it holds.
func (v AVP) Number() uint64 {
	switch data := v.Data(); len(data) {
	case 4:
		return uint64(binary.BigEndian.Uint32(data))
	case 8:
		return binary.BigEndian.Uint64(data)
	}
	return 0
}

// Members returns what it holds, if its attribute is Grouped.
func (v AVP) Members() AVPs { return v.Data() }

// Or returns v, or another if v is absent.
func (v AVP) Or(other AVP) AVP {
	if v == nil {
		return other
	}
	return v
}

// AVPs are those of a message, or of a group, one after another. They come from the sieve or from an Attribute, so their lengths can be trusted.
type AVPs []byte

// cut returns the first AVP of an attribute, or nil, and those after it.
func (list AVPs) cut(a Attribute) (found AVP, rest AVPs) {
	for at := 0; at < len(list); {
		start, header := at, binary.BigEndian.Uint64(list[at:]) // its code, flags and length
		at += padded(int(header & 0xffffff))
		if uint32(header>>32) == a.Code && AVP(list[start:]).id().vendor == a.Vendor {
			return AVP(list[start:at:at]), list[at:]
		}
	}
	return nil, nil
}

// All yields the AVPs of an attribute, in order.
func (list AVPs) All(a Attribute) iter.Seq[AVP] {
	return func(yield func(AVP) bool) {
		for v, rest := list.cut(a); v != nil && yield(v); {
			v, rest = rest.cut(a)
		}
	}
}

// Repeated yields, in order, those of some attributes that may occur twice in the list. It takes one pass, and seldom yields any other.
func (list AVPs) Repeated(attributes ...Attribute) iter.Seq[Attribute] {
	return func(yield func(Attribute) bool) {
		repeats := list.repeats()
		for _, a := range attributes {
			if repeats>>(a.Code%64)&1 != 0 && !yield(a) {
				return
			}
		}
	}
}

// repeats has a bit for each code, modulo 64, that occurs twice.
func (list AVPs) repeats() (twice uint64) {
	var once uint64
	for at := 0; at < len(list); {
		header := binary.BigEndian.Uint64(list[at:])
		bit := uint64(1) << (header >> 32 % 64)
		once, twice, at = once|bit, twice|once&bit, at+padded(int(header&0xffffff))
	}
	return twice
}

// Find returns the first AVP of an attribute, or nil.
func (list AVPs) Find(a Attribute) AVP {
	v, _ := list.cut(a)
	return v
}

// Has reports whether an attribute is present.
func (list AVPs) Has(a Attribute) bool { return list.Find(a) != nil }

// Text returns the string in an attribute's first AVP.
func (list AVPs) Text(a Attribute) string { return string(list.Find(a).Data()) }

// Number returns the number in an attribute's first AVP.
func (list AVPs) Number(a Attribute) uint64 { return list.Find(a).Number() }

// Group returns the members of an attribute's first AVP.
func (list AVPs) Group(a Attribute) AVPs { return list.Find(a).Members() }
