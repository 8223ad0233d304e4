package tariff

import "example.com/rulebook/sdk"

// A record type can change only with its layout's number, and a module converts only from the number before its own.
// So each release that changed Lanterna's record types left the clusters of its day numbering every layout one higher, for good.

// From140 is t for a cluster that runs release 1.4.0's rules of the same layout. It converts their records.
func (t Tariff) From140() Tariff {
	t.from140 = &conversions{layout1: sdk.From(layout1From140), layout2: sdk.From(layout2From140)}
	return t.After140()
}

// After140 is t for a cluster that has taken a version built with From140, and goes on to the next layout.
func (t Tariff) After140() Tariff {
	t.raised = max(t.raised, 1)
	return t
}

// From110 goes with either of those, for a cluster that began on release 1.1.0's modules.
func (t Tariff) From110() Tariff {
	t.raised = 2
	return t
}

// From140 is like [Tariff.From140].
func (b Business) From140() Business { return Business{b.tariff.From140()} }

// After140 is like [Tariff.After140].
func (b Business) After140() Business { return Business{b.tariff.After140()} }

// From110 is like [Tariff.From110].
func (b Business) From110() Business { return Business{b.tariff.From110()} }

// conversions are those of release 1.4.0's records, for the layouts that have no parts. See registerWithParts.
type conversions struct {
	layout1 sdk.Conversion[layout1]
	layout2 sdk.Conversion[layout2]
}

// earlierIMSIs starts the block that earlier releases provisioned from. New SIMs came from it too.
const earlierIMSIs = "00101"

// A registration is an operator's word that each account's own SIM is registered. There is at most one, under registrationKey.
type registration struct{ At int64 }

const registrationKey = "the registration of the accounts' own SIMs"

func (o *office) noteRegistered(tx tx, _ struct{}) (struct{}, error) {
	o.register.Put(tx.At(registrationKey), &registration{seconds(tx.Now())})
	return struct{}{}, nil
}

// mayBeOfEarlierRelease reports whether an IMSI that has no SIM may be one that an earlier release gave to some account.
func (o *office) mayBeOfEarlierRelease(tx tx, imsi string) bool {
	_, registered := o.register.Get(tx.At(registrationKey))
	return !registered && isInBlock(imsi, earlierIMSIs)
}
