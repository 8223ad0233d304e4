// Package tariff is Lanterna's rules: every version of them, as ../RULES.md defines them.
//
// This file is the tariff's history, and most changes are an entry in it. The arithmetic on one
// account is in account.go and usage.go, and for credit control in credit.go and the files that it calls on: sessions.go, events.go,
// past.go, traces.go, backlog.go, notes.go, quota.go, report.go and grant.go. It knows nothing of how accounts are stored. methods.go offers it to clients,
// and layouts.go holds the stored forms and their conversions. What v6 adds is in business.go, activity.go, plans.go, sims.go and jobs.go.
// Clusters that began on an earlier release need lineage.go and from140.go.
//
// All money is integers, and the limits on arguments and totals keep every product below 2^63.
// Only provisioning touches the heap.
package tariff

// A Tariff is one version of the rules.
type Tariff struct {
	label   string
	layout  uint32
	raised  uint32 // by how much the cluster's number for the layout is higher: see lineage.go
	rates   [services]rates
	prices  [len(offers)]int64 // of each offer, in millionths; 0: not sold
	bonus   bool               // large top-ups earn extra
	quotes  bool               // clients may ask what something would cost
	bad     bool               // see Bad
	from140 *conversions       // nil unless it takes over from release 1.4.0's rules
	// registerWithParts is set from v5 on. Earlier versions must not link it, or the host would give them whole entries in place of records.
	registerWithParts func(*Tariff)
}

// rates are the prices of one unit of a service, in billionths.
type rates struct{ peak, offPeak, europe, world int64 }

// V1 is the launch tariff.
func V1() Tariff {
	return Tariff{
		label:  "v1",
		layout: 1,
		rates: [services]rates{
			voice: {1_500_000, 750_000, 2_000_000, 12_000_000},
			sms:   {40_000_000, 40_000_000, 60_000_000, 250_000_000},
			data:  {9750, 4900, 12_500, 95_000},
		},
		prices: [...]int64{dataWeek: 3_000_000, dataMonth: 10_000_000, talkMonth: 6_000_000, textMonth: 4_000_000},
	}
}

// V2 cuts prices, and adds a day pass for data, a top-up bonus and the method quote.
func V2() Tariff {
	t := V1()
	t.label = "v2"
	t.rates = [services]rates{
		voice: {1_333_333, 666_667, 1_833_333, 12_000_000},
		sms:   {35_000_000, 30_000_000, 50_000_000, 250_000_000},
		data:  {7813, 3906, 9766, 87_891},
	}
	t.prices[dataDay] = 1_000_000
	t.prices[dataMonth] = 9_000_000
	t.prices[talkMonth] = 5_000_000
	t.bonus = true
	t.quotes = true
	return t
}

// V3 stops rounding each charge up to a millionth, and rolls unused bundles over.
func V3() Tariff {
	t := V2()
	t.label = "v3"
	t.layout = 2
	return t
}

// V4 cuts prices again, and charges no more in Europe than at home.
func V4() Tariff {
	t := V3()
	t.label = "v4"
	t.rates = [services]rates{
		voice: {1_166_667, 583_333, 1_166_667, 10_833_333},
		sms:   {30_000_000, 25_000_000, 30_000_000, 200_000_000},
		data:  {5859, 2930, 5859, 73_242},
	}
	t.prices[dataDay] = 900_000
	t.prices[dataWeek] = 2_500_000
	t.prices[dataMonth] = 8_000_000
	t.prices[textMonth] = 3_000_000
	return t
}

// V5 starts a loyalty scheme, and lets bundles last until midnight.
func V5() Tariff {
	t := V4()
	t.label = "v5"
	t.layout = 3
	t.registerWithParts = registerCaretaker
	return t
}

// V6 adds monthly plans, the expiry of dormant credit, events, SIMs and jobs.
func V6() Business {
	t := V5()
	t.label = "v6"
	return Business{t}
}

// V7 changes the prices of the monthly offers.
func V7() Business {
	t := V6().tariff
	t.label = "v7"
	t.prices[dataMonth] = 8_500_000
	t.prices[talkMonth] = 4_500_000
	t.prices[textMonth] = 2_000_000
	return Business{t}
}
