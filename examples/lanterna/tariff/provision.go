package tariff

import (
	"strconv"

	"example.com/rulebook/sdk"
)

const (
	maxRange = 32
	maxFirst = 1e15

	// provisionedIMSIs starts the block that made-up subscribers have to themselves. See mayBeUnregistered.
	provisionedIMSIs = "00109"
)

func validRange(first uint64, count uint32) bool {
	return 1 <= count && count <= maxRange && first <= maxFirst
}

func (b *book[R]) provision(tx sdk.Tx[R], args Range) (Provisioned, error) {
	return b.provisionWith(tx, args, nil, nil)
}

// provisionWith passes over the accounts that are inUse without reading them, and tells opened of each new one. Either may be nil.
func (b *book[R]) provisionWith(tx sdk.Tx[R], args Range, inUse func(tx sdk.Tx[R], name string) bool, opened func(tx sdk.Tx[R], name, imsi string)) (Provisioned, error) {
	if !validRange(args.First, args.Count) {
		return Provisioned{}, errBadRange
	}
	var reply Provisioned
	var existed bool // the last one did. A range of new accounts has no fuel to spare for inUse
	for n := args.First; n < args.First+uint64(args.Count); n++ {
		var a account
		name := strconv.FormatUint(n, 10)
		if existed && inUse != nil && inUse(tx, name) {
			continue
		}
		record, err := b.find(tx.View, name, &a)
		if existed = err != errUnknownAccount; existed {
			continue
		}
		a.makeUp(&args, n)
		if a.rollover != nil {
			a.refineMoney()
			a.startRollover()
		}
		if a.loyalty != nil {
			a.startLoyalty()
		}
		if opened != nil {
			opened(tx, name, a.IMSI)
		}
		tx.Put(name, record)
		reply.Opened++
		reply.Credited += a.down(a.Credited)
	}
	return reply, nil
}

// makeUp fills an empty account as layout 1 would hold it.
func (a *account) makeUp(args *Range, n uint64) {
	d := dice(mix(mix(args.Seed) ^ n))
	pooled := args.PooledEvery > 0 && n%args.PooledEvery == 0
	low := d.below(1e6) < int64(args.LowPPM) && !pooled
	d.identify(&a.Subscriber)
	a.Pooled = pooled
	a.OpenedAt = a.now - 30*day - d.below(1000*day)
	a.ToppedUpAt = a.now - d.below(30*day)
	switch {
	case low:
		a.Balance = d.below(50_000)
	case pooled:
		a.Balance = 1e12 + d.below(1e9)
	default:
		a.Balance = 20e6 + d.below(180e6)
	}
	a.Spent = d.below(900e6)
	a.Credited = a.Balance + a.Spent
	a.VoiceUsed, a.SMSUsed, a.DataUsed = d.below(100_000), d.below(5000), d.below(50e6)
	first := dataMonth
	if d.below(2) == 1 {
		first = dataWeek
	}
	for i := first; i <= textMonth; i++ {
		most := offers[i].units
		if low {
			most = 3
		}
		units := 1 + d.below(most)
		a.Bundles = append(a.Bundles, Bundle{uint8(i * codeStep), units, a.now + hour + d.below(offers[i].days*day)})
	}
}

var (
	givenNames  = [8]string{"Amelia", "Bartosz", "Chiara", "Dimitri", "Eleanor", "Farid", "Greta", "Hamish"}
	familyNames = [8]string{"Andersen", "Baptiste", "Castillo", "Dubois", "Eriksen", "Fontaine", "Gallagher", "Horvat"}
	towns       = [8]string{"Ashbourne", "Brightwater", "Coldharbour", "Dunmere", "Eastwick", "Fairhaven", "Glenrock", "Highbridge"}
	streets     = [8]string{
		"Harbour Road", "Lantern Street", "Mill Lane", "Orchard Avenue",
		"Quarry Hill", "Station Parade", "Tanners Row", "Windmill Crescent",
	}
)

// identify makes up a subscriber. It writes all their details as one text, so that they cost one
// allocation between them.
func (d *dice) identify(s *Subscriber) {
	var room [256]byte
	given, family := givenNames[d.below(8)], familyNames[d.below(8)]
	t := text(room[:0]).add(given).add(" ").add(family)
	name := len(t)
	t = t.lower(given).add(".").lower(family).digits(d.below(1e4), 4).add("@post.example.net")
	email := len(t)
	t = strconv.AppendInt(t, 1+d.below(200), 10)
	t = t.add(" ").add(streets[d.below(8)]).add(", ").add(towns[d.below(8)]).add(", ").digits(d.below(1e5), 5)
	address := len(t)
	t = t.add(provisionedIMSIs).digits(d.below(1e10), 10)
	imsi := len(t)
	t = t.add("8944").digits(d.below(1e15), 15)
	iccid := len(t)
	t = t.add("35").digits(d.below(1e13), 13)
	imei := len(t)
	t = t.add("tok_").hex(d.draw()).hex(d.draw())

	all := string(t)
	s.Name, s.Email, s.Address = all[:name], all[name:email], all[email:address]
	s.IMSI, s.ICCID, s.IMEI, s.Card = all[address:imsi], all[imsi:iccid], all[iccid:imei], all[imei:]
	s.Document = sdk.Slice[byte](32)
	for range 4 {
		x := d.draw()
		s.Document = append(s.Document, byte(x>>56), byte(x>>48), byte(x>>40), byte(x>>32), byte(x>>24), byte(x>>16), byte(x>>8), byte(x))
	}
}

// dice are the SplitMix64 generator.
type dice uint64

func (d *dice) draw() uint64 {
	*d += 0x9E3779B97F4A7C15
	return mix(uint64(*d))
}

func (d *dice) below(k int64) int64 { return int64(d.draw() % uint64(k)) }

func mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xBF58476D1CE4E5B9
	z = (z ^ z>>27) * 0x94D049BB133111EB
	return z ^ z>>31
}

type text []byte

func (t text) add(s string) text { return append(t, s...) }

// lower adds a capitalised word in lower case.
func (t text) lower(word string) text { return append(t, word[0]+'a'-'A').add(word[1:]) }

// digits adds x with leading zeros. It takes two at a time, since every turn of a loop costs
// fuel, and one command has 32 accounts to make.
func (t text) digits(x int64, width int) text {
	t = t[:len(t)+width]
	room, rest := t[len(t)-width:], uint64(x)
	for i := len(room) - 1; i > 0; i -= 2 {
		room[i], room[i-1] = '0'+byte(rest%10), '0'+byte(rest/10%10)
		rest /= 100
	}
	if width%2 == 1 {
		room[0] = '0' + byte(rest)
	}
	return t
}

func (t text) hex(x uint64) text {
	const d = "0123456789abcdef"
	for range 4 {
		t = append(t, d[x>>60], d[x>>56&15], d[x>>52&15], d[x>>48&15])
		x <<= 16
	}
	return t
}
