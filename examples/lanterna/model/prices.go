package model

// Money is held in billionths in every layout, as RULES.md reckons it. No int64 overflows: an
// account takes in at most 10^18, what it holds, spends or sends is part of that, and no cost
// is taken to be above maxCost.
const (
	micro      = 1000 // billionths in a millionth
	maxAmount  = 1_000_000_000_000
	maxIncome  = 1_000_000_000_000_000
	maxOverrun = 1_000_000_000_000_000_000
	maxCost    = 2 * maxOverrun // empties any balance and fills overrun, as any higher cost would
	maxUnits   = 1_000_000_000

	reservationLife = 300
	hour            = 3600
	day             = 86400
)

func down(x int64) int64     { return x / micro }
func up(x int64) int64       { return (x + micro - 1) / micro }
func midnight(t int64) int64 { return (t + day - 1) / day * day }

// The services' codes.
const (
	voice uint8 = 1
	sms   uint8 = 2
	data  uint8 = 3
)

var serviceNames = [...]string{voice: "voice", sms: "sms", data: "data"}

// priceList gives each version's column in the tables below.
var priceList = [...]int{1: 0, 2: 1, 3: 1, 4: 2, 5: 2}

// rates are billionths for one unit, by price list and service.
var rates = [3][4]struct{ peak, offPeak, europe, world int64 }{
	{
		voice: {1500000, 750000, 2000000, 12000000},
		sms:   {40000000, 40000000, 60000000, 250000000},
		data:  {9750, 4900, 12500, 95000},
	},
	{
		voice: {1333333, 666667, 1833333, 12000000},
		sms:   {35000000, 30000000, 50000000, 250000000},
		data:  {7813, 3906, 9766, 87891},
	},
	{
		voice: {1166667, 583333, 1166667, 10833333},
		sms:   {30000000, 25000000, 30000000, 200000000},
		data:  {5859, 2930, 5859, 73242},
	},
}

// offers are in order of code, which is the order they are spent in.
var offers = [...]struct {
	name          string
	code, service uint8
	units, days   int64
	prices        [3]int64 // millionths, by price list; 0 if not sold
}{
	{"data-day", 10, data, 500000, 1, [3]int64{0, 1000000, 900000}},
	{"data-week", 20, data, 1000000, 7, [3]int64{3000000, 3000000, 2500000}},
	{"data-month", 30, data, 4000000, 30, [3]int64{10000000, 9000000, 8000000}},
	{"talk-month", 40, voice, 12000, 30, [3]int64{6000000, 5000000, 5000000}},
	{"text-month", 50, sms, 500, 30, [3]int64{4000000, 4000000, 3000000}},
}

// onSale returns an offer's place in offers and its price in millionths, which is 0 if v does not sell it.
func onSale(v Version, name string) (place int, price int64) {
	for i := range offers {
		if offers[i].name == name {
			return i, offers[i].prices[priceList[v.Number]]
		}
	}
	return 0, 0
}

// terms are what one command's units cost.
type terms struct {
	service uint8
	rate    int64
	bundles bool // whether bundles count in this zone
	rounded bool // whether a cost is rounded up to a millionth
}

// termsOf checks a service and a zone, and returns their terms or the reason to decline.
func termsOf(v Version, now int64, service, zone string) (terms, string) {
	t := terms{bundles: zone != "world", rounded: v.Layout() == 1}
	switch service {
	case "voice":
		t.service = voice
	case "sms":
		t.service = sms
	case "data":
		t.service = data
	default:
		return t, "unknown_service"
	}
	r := rates[priceList[v.Number]][t.service]
	switch zone {
	case "home", "":
		t.rate = r.offPeak
		if h := now % day / hour; 8 <= h && h < 20 {
			t.rate = r.peak
		}
	case "europe":
		t.rate = r.europe
	case "world":
		t.rate = r.world
	default:
		return t, "unknown_zone"
	}
	return t, ""
}

func (t terms) cost(units int64) int64 {
	if units > maxCost/t.rate {
		return maxCost
	}
	if t.rounded {
		return up(units*t.rate) * micro
	}
	return units * t.rate
}
