package tariff

import "example.com/rulebook/sdk"

// shortestNotice leaves a whole second, which is the least by which a job can set a timer ahead.
const shortestNotice = 2

// A Goodwill is a credit for an area, as after an outage.
type Goodwill struct {
	Postcode string // or its first characters
	Amount   int64  `rulebook:"required"`
}

// A Warning says how long the accounts with no top-up for so many days may go on lying unused.
type Warning struct {
	Days, Seconds uint32 `rulebook:"required"`
}

func (o *office) goodwill(e sdk.Entry, g Goodwill) {
	record, a := o.accountIn(e)
	area := record.Postcode[:min(len(record.Postcode), len(g.Postcode))]
	if area != g.Postcode || !validAmount(g.Amount) || len(e.Key()) > maxName {
		return
	}
	if err := a.takeIn(&a.Credited, g.Amount); err != nil {
		return
	}
	o.accounts.Put(e, record)
	o.donated.Emit(e, &Notice{Amount: g.Amount, Balance: a.balance()})
	o.noteActivity(e, a.activity(0))
}

func (o *office) giveNotice(e sdk.Entry, w Warning) {
	_, a := o.accountIn(e)
	if max(a.OpenedAt, a.ToppedUpAt)+int64(w.Days)*day > a.now || len(e.Key()) > maxName {
		return
	}
	ends := a.now + min(max(int64(w.Seconds), shortestNotice), year)
	if due := seconds(o.dormancy.Due(e)); due == 0 || ends < due {
		o.dormancy.Set(e, nanoseconds(ends))
	}
}
