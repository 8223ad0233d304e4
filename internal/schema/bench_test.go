package schema

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// account takes about 300 bytes on the wire, in about 80 values.
type account struct {
	Name, Plan                                 string
	Balance, Credited, Spent, Received, Opened int64
	Voice, SMS, Data, Overrun                  int64
	Zone, Status                               uint8
	Pooled                                     bool
	Days                                       [14]uint32
	Bundles                                    []bundle
	Reservations                               []reservation
}

type bundle struct {
	Offer, Priority uint8
	Units, Used     int64
	Expires         uint32
}

type reservation struct {
	ID                   uint64
	Service, Zone        uint8
	Units, Bundled, Held int64
	Expires              uint32
}

// accounts returns records whose numbers vary in length, so that the branch predictor cannot learn one.
func accounts(t testing.TB, typ *Type) (wires [][]byte, meanBytes float64) {
	random := rand.New(rand.NewPCG(1, 2))
	n := func(bits int) int64 { return random.Int64N(1 << (bits - random.IntN(8))) }
	for range 4096 {
		a := account{Name: "Ada Lovelace", Plan: "flex", Balance: n(30), Credited: n(32), Spent: n(32), Received: n(20),
			Opened: 1_800_000_000, Voice: n(16), SMS: n(10), Data: n(32), Overrun: n(8), Zone: uint8(n(8)), Status: 1}
		for i := range a.Days {
			a.Days[i] = uint32(n(14))
		}
		for range 3 + random.IntN(3) {
			a.Bundles = append(a.Bundles, bundle{uint8(n(8)), 1, n(24), n(16), 1_800_000_000})
		}
		for range 4 + random.IntN(3) {
			a.Reservations = append(a.Reservations, reservation{uint64(n(24)), 1, 2, n(16), n(12), n(20), 1_800_000_000})
		}
		wire, err := typ.Marshal(nil, &a)
		if err != nil {
			t.Fatal(err)
		}
		wires, meanBytes = append(wires, wire), meanBytes+float64(len(wire))/4096
	}
	return wires, meanBytes
}

// guestRoundTrip returns a function that decodes and encodes a record, and clears the arena as a reset would.
func guestRoundTrip(t testing.TB, typ *Type) func(wire []byte) {
	g := newGuest(4096)
	var out []byte
	return func(wire []byte) {
		clear(g.Memory[arenaStart:g.Next])
		g.Next, g.Fuel = arenaStart, 1_000_000
		at, err := g.Decode(typ, wire)
		if err == nil {
			out, err = g.Encode(out[:0], typ, uint64(at))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheGuestCodecAllocatesNothing(t *testing.T) {
	roundTrip, wire := guestRoundTrip(t, descriptionOf[everything](t).Record), sampleWire(t)
	if n := testing.AllocsPerRun(100, func() { roundTrip(wire) }); n != 0 {
		t.Errorf("%v allocations", n)
	}
}

func BenchmarkGuestRoundTrip(b *testing.B) {
	typ := descriptionOf[account](b).Record
	wires, meanBytes := accounts(b, typ)
	roundTrip := guestRoundTrip(b, typ)
	for i := 0; b.Loop(); i++ {
		roundTrip(wires[i%len(wires)])
	}
	b.ReportMetric(meanBytes, "bytes/record")
}

func BenchmarkGoRoundTrip(b *testing.B) {
	type charge struct {
		Account, Service string
		Units            int64
	}
	typ, v, wire := descriptionOf[charge](b).Record, charge{"447700900001", "sms", 1}, []byte(nil)
	for b.Loop() {
		wire, _ = typ.Marshal(wire[:0], &v)
		typ.Unmarshal(wire, &v)
	}
}

// subscriber is stored in about 350 bytes, with text, short lists and empty ones.
type subscriber struct {
	Balance int64
	Bundles []struct {
		Offer          uint8
		Units, Expires int64
	}
	Holds                                         []hold
	Name, Email, Address, IMSI, ICCID, IMEI, Card string
	Document                                      []byte
	Opened                                        int64
	Pooled                                        bool
	Credited, Spent, Voice, SMS, Data, ToppedUp   int64
	Received, Refunded, Sent, Overrun             int64
	Sessions                                      []hold
	Dated                                         uint32
	Events, Past                                  []hold
}

type hold struct {
	ID                                        uint64
	Service                                   uint8
	Bundled, Held, Expires, Bought, Rate, Own int64
	Session, Ended, Shared                    bool
	Group, Number, EndedBy                    uint32
	Spare                                     int64
}

func BenchmarkUnpackAndPack(b *testing.B) {
	typ, random := descriptionOf[subscriber](b).Record, rand.New(rand.NewPCG(1, 2))
	n := func(bits int) int64 { return random.Int64N(1 << (bits - random.IntN(8))) }
	text := func() string { return "A line of some twenty letters"[random.IntN(16):] }
	records := make([][]byte, 1024)
	for i := range records {
		s := subscriber{Balance: n(30), Name: text(), Email: text(), Address: text(), IMSI: text(), ICCID: text(), IMEI: text(), Card: text(),
			Document: make([]byte, 32), Opened: n(31), Credited: n(32), Spent: n(32), Voice: n(16), SMS: n(10), Data: n(32), ToppedUp: n(31)}
		s.Bundles = slices.Grow(s.Bundles, 5)[:1+random.IntN(4)]
		for i := range s.Bundles {
			s.Bundles[i].Units, s.Bundles[i].Expires = n(24), n(31)
		}
		for range random.IntN(4) {
			s.Holds = append(s.Holds, hold{ID: uint64(n(24)), Bundled: n(12), Held: n(20), Expires: n(31), Bought: n(12), Rate: n(24)})
		}
		wire, _ := typ.Marshal(nil, &s)
		records[i], _ = typ.Stored(wire)
	}
	g := newGuest(8 << 10)
	var out []byte
	for i := 0; b.Loop(); i++ {
		g.Next, g.Fuel = arenaStart, 1_000_000
		at, err := g.Unpack(typ, records[i%len(records)])
		if err == nil {
			out, err = g.Pack(out[:0], typ, uint64(at))
		}
		if err != nil || len(out) != len(records[i%len(records)]) {
			b.Fatal(err)
		}
	}
}
