package model

import "encoding/binary"

// An account is packed as its differences from what provision stored, in about a tenth of its size.

// mostPacked bounds the reservations of a packed account, and so its size. Those with more are few, and busy.
const mostPacked = 4

const amountCount = 15 + 4*len(offers)

func (f *figures) amounts() [amountCount]*int64 {
	list := [amountCount]*int64{
		&f.balance, &f.spent, &f.used[0], &f.used[1], &f.used[2], &f.credited, &f.received, &f.refunded, &f.sent, &f.overrun,
		&f.openedAt, &f.toppedUpAt, &f.points, &f.dated, &f.spare,
	}
	for i := range offers {
		at := amountCount - 4*(i+1)
		list[at], list[at+1] = &f.bundles[i].units, &f.bundles[i].expires
		list[at+2], list[at+3] = &f.rollover[i].units, &f.rollover[i].expires
	}
	return list
}

func (r *reservation) amounts() [5]*int64 {
	return [...]*int64{&r.Bundled, &r.Held, &r.Expires, &r.Bought, &r.Rate}
}

// pack appends provisioned account n to an empty buffer. It fails unless unpacking gives the very same
// account, so a field that is not packed, such as the sessions, can never be lost.
func (a *account) pack(b []byte, n uint64) (_ []byte, ok bool) {
	if len(a.reservations) > mostPacked {
		return nil, false
	}
	var base account
	a.origin.expand(n, &base)
	now, before := a.amounts(), base.amounts()
	var changed int64
	for i := range now {
		if *now[i] != *before[i] {
			changed |= 1 << i
		}
	}
	b = binary.AppendVarint(append(b, a.layout, uint8(len(a.reservations))), changed)
	for i := range now {
		if changed&(1<<i) != 0 {
			b = binary.AppendVarint(b, *now[i]-*before[i])
		}
	}
	for i := range a.reservations {
		r := &a.reservations[i]
		b = binary.AppendVarint(binary.AppendVarint(b, int64(r.ID)), int64(r.Service))
		for _, amount := range r.amounts() {
			b = binary.AppendVarint(b, *amount)
		}
	}
	if base.unpack(b); !base.equal(a) {
		return nil, false
	}
	return b, true
}

// unpack applies what pack wrote, if anything, to an account that is as provision stored it.
func (a *account) unpack(b []byte) {
	if len(b) == 0 {
		return
	}
	a.layout, a.reservations, b = b[0], make([]reservation, b[1]), b[2:]
	next := func() int64 {
		x, size := binary.Varint(b)
		b = b[size:]
		return x
	}
	changed := next()
	for i, amount := range a.amounts() {
		if changed&(1<<i) != 0 {
			*amount += next()
		}
	}
	for i := range a.reservations {
		r := &a.reservations[i]
		r.ID = uint64(next())
		r.Service = uint8(next())
		for _, amount := range r.amounts() {
			*amount = next()
		}
	}
}
