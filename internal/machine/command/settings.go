package command

import (
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/settings"
)

// Revoke has all later commands in one name refused.
type Revoke struct{ Name string }

func (Revoke) Kind() Kind { return KindRevoke }

func (c Revoke) appendTo(e codec.Encoder) codec.Encoder { return append(e, c.Name...) }

func decodeRevoke(d *codec.Decoder) Body { return Revoke{string(d.All())} }

// Trust lets one caller's calls alone decide a probation. It needs level 6.
type Trust struct{ Name string }

func (Trust) Kind() Kind { return KindTrust }

func (c Trust) appendTo(e codec.Encoder) codec.Encoder { return append(e, c.Name...) }

func decodeTrust(d *codec.Decoder) Body { return Trust{string(d.All())} }

// Distrust withdraws what Trust gave.
type Distrust struct{ Name string }

func (Distrust) Kind() Kind { return KindDistrust }

func (c Distrust) appendTo(e codec.Encoder) codec.Encoder { return append(e, c.Name...) }

func decodeDistrust(d *codec.Decoder) Body { return Distrust{string(d.All())} }

// SetQuotas changes how much the state may hold. A quota that is zero stays as it is.
type SetQuotas struct{ Quotas settings.Quotas }

func (SetQuotas) Kind() Kind { return KindSetQuotas }

func (c SetQuotas) appendTo(e codec.Encoder) codec.Encoder {
	e.Int64(c.Quotas.Records)
	e.Int64(c.Quotas.Receipts)
	e.Int64(c.Quotas.LongReceipts)
	return e
}

func decodeSetQuotas(d *codec.Decoder) Body {
	return SetQuotas{settings.Quotas{Records: d.Int64(), Receipts: d.Int64(), LongReceipts: d.Int64()}}
}

// SetCeiling holds the state to what the voters have room for. It needs level 4.
type SetCeiling struct{ Ceiling settings.Ceiling }

func (SetCeiling) Kind() Kind { return KindSetCeiling }

func (c SetCeiling) appendTo(e codec.Encoder) codec.Encoder {
	c.Ceiling.Encode(&e)
	return e
}

func decodeSetCeiling(d *codec.Decoder) Body { return SetCeiling{settings.DecodeCeiling(d)} }

// SetRelays changes which calls observers may pass on.
type SetRelays struct{ Relays []string }

func (SetRelays) Kind() Kind { return KindSetRelays }

func (c SetRelays) appendTo(e codec.Encoder) codec.Encoder {
	e.Strings(c.Relays)
	return e
}

func decodeSetRelays(d *codec.Decoder) Body { return SetRelays{d.Strings()} }

// RaiseLevel raises the format level.
type RaiseLevel struct{ Level uint32 }

func (RaiseLevel) Kind() Kind { return KindRaiseLevel }

func (c RaiseLevel) appendTo(e codec.Encoder) codec.Encoder {
	e.Uint32(c.Level)
	return e
}

func decodeRaiseLevel(d *codec.Decoder) Body { return RaiseLevel{d.Uint32()} }

// SetVoters replaces the list of voters. It needs level 2.
type SetVoters struct{ Voters voters.List }

func (SetVoters) Kind() Kind { return KindSetVoters }

func (c SetVoters) appendTo(e codec.Encoder) codec.Encoder {
	settings.EncodeVoters(&e, c.Voters)
	return e
}

func decodeSetVoters(d *codec.Decoder) Body { return SetVoters{settings.DecodeVoters(d)} }

// SetPatience changes how long a voter may be silent before it is excused. It needs level 4.
type SetPatience struct{ Patience voters.Patience }

func (SetPatience) Kind() Kind { return KindSetPatience }

func (c SetPatience) appendTo(e codec.Encoder) codec.Encoder {
	e.Int64(int64(c.Patience))
	return e
}

func decodeSetPatience(d *codec.Decoder) Body { return SetPatience{voters.Patience(d.Int64())} }

// NoteOutlet has the state remember an archive or a topic. It needs level 5.
type NoteOutlet struct{ Outlet settings.Outlet }

func (NoteOutlet) Kind() Kind { return KindNoteOutlet }

func (c NoteOutlet) appendTo(e codec.Encoder) codec.Encoder {
	c.Outlet.Encode(&e)
	return e
}

func decodeNoteOutlet(d *codec.Decoder) Body { return NoteOutlet{settings.DecodeOutlet(d)} }
