package tariff_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// A search over random histories for a breach of what RULES.md says must follow from its steps.

var histories = flag.Uint64("histories", 150, "how many histories of credit control to try for each kind of network")

// anyNames overlap, and part 12 is a list.
var anyNames = []name{{1, 0}, {1, single(1)}, {1, single(2)}, {1, 12}, {2, 0}, {2, single(1)}}

var networks = map[string]habits{
	"voice":             {service: "voice"},
	"voice bundles":     {service: "voice", bundles: true},
	"voice overshoots":  {service: "voice", bundles: true, overshoots: true},
	"voice crosses":     {service: "voice", crosses: true},
	"voice does it all": {service: "voice", bundles: true, overshoots: true, crosses: true, pauses: true},
	"data":              {service: "data"},
	"data crosses":      {service: "data", bundles: true, crosses: true},
	"data does it all":  {service: "data", bundles: true, overshoots: true, crosses: true, pauses: true},
}

func TestRandomHistoriesKeepEveryInvariant(t *testing.T) {
	for title, kind := range networks {
		for _, version := range []string{"v1", "v3"} {
			t.Run(title+" in "+version, func(t *testing.T) {
				t.Parallel()
				if err := search(t, "..", version, kind); err != nil {
					t.Fatal(err)
				}
			})
		}
	}
}

// search tries the histories of one kind of network on a version in the given folder. Each begins just before the peak ends.
func search(t *testing.T, folder, version string, kind habits) error {
	kind.names = anyNames
	var book *sdktest.Book
	for seed := range many(*histories, 10) {
		if seed%1000 == 0 { // each history takes a day, and the rules' dates end in 2106
			book = sdktest.Start(t, filepath.Join(folder, version))
		}
		book.Advance(book.Now().Truncate(day).Add(day + 20*time.Hour - 30*time.Second).Sub(book.Now()))
		h := newHistory(book, version, kind, seed)
		if err := h.runChecked(); err != nil {
			return h.failure(err)
		}
	}
	return nil
}

func (h *history) runChecked() error {
	h.check = func(d *delivery) error {
		return errors.Join(d.checkNoOverlap(), h.checkHeld(d), h.checkBill(d), h.checkTotals(d.after), h.checkAnswers(d))
	}
	for step := range 60 {
		if step == 30 && !h.pauses {
			h.Advance(time.Minute)
		}
		if err := h.step(); err != nil {
			return err
		}
	}
	return h.deliverAll()
}

// checkNoOverlap requires that at most one grant can cover any report.
func (d *delivery) checkNoOverlap() error {
	last := func(r tariff.ShownReservation) uint32 {
		if r.Ended {
			return r.EndedBy
		}
		return math.MaxUint32
	}
	for i, a := range d.after.Reservations {
		for _, b := range d.after.Reservations[:i] {
			atOnce := max(a.Number, b.Number) < min(last(a), last(b))
			if a.ID == b.ID && atOnce && (name{a.Group, a.Part}).overlaps(name{b.Group, b.Part}) {
				return fmt.Errorf("%v overlaps %v", a, b)
			}
		}
	}
	return nil
}

// checkHeld requires that each grant is held, with its own cover and price, for just as long as a report on it may come.
// A grant of data may keep more cover, since reports use the account's spare octets first.
func (h *history) checkHeld(d *delivery) error {
	unexplained := len(d.after.Reservations)
	for _, q := range h.granted {
		awaited := q.expires > h.Now().Unix() && (q.endedBy == 0 || slices.Contains(q.session.arrived[q.number:q.endedBy], false))
		i := slices.IndexFunc(d.after.Reservations, q.is)
		if i < 0 {
			if awaited && q.cover > 0 && !q.session.vague {
				return fmt.Errorf("the grant to request %d has lost its cover", q.number)
			}
			continue
		}
		unexplained--
		r := d.after.Reservations[i]
		switch cover := (r.Bundled+r.Bought)*h.size() + r.Spare; {
		case !awaited || cover == 0:
			return fmt.Errorf("%v is held for no report", r)
		case r.Rate != q.rate || cover < q.cover && !q.session.vague || cover > q.cover && h.service == "voice":
			return fmt.Errorf("%v should cover %d at %d", r, q.cover, q.rate)
		}
	}
	if unexplained > 0 {
		return errors.New("something is held that was never granted")
	}
	return nil
}

func bundleOf(s tariff.Statement) int64 {
	if len(s.Bundles) == 0 {
		return 0
	}
	return s.Bundles[0].Units
}

// billedOf is in billionths.
func billedOf(s tariff.Statement) int64 { return (s.Spent+s.Overrun)*1000 + s.SpentFraction }

// checkBill requires that usage within a grant costs the granted price, and excess the price of the moment.
func (h *history) checkBill(d *delivery) error {
	billed, fromBundle := billedOf(d.after)-billedOf(d.before), bundleOf(d.before)-bundleOf(d.after)
	var least, most int64
	switch {
	case d.session.vague:
		return nil
	case h.service == "voice":
		free := fromBundle - d.bundled
		if free < 0 || free > d.excess || free > 0 && d.Zone == "world" {
			return fmt.Errorf("the bundle paid for %d s, of %d that it had covered and %d of excess", fromBundle, d.bundled, d.excess)
		}
		least = d.owed + (d.excess-free)*h.price(d.Zone)
		most = least
	case h.version == "v1": // it rounds each piece of a grant up
		return nil
	case len(d.rates) > 0:
		bought := d.after.DataUsed - d.before.DataUsed - fromBundle
		least, most = bought*slices.Min(d.rates), bought*slices.Max(d.rates)
	}
	if d.after.Overrun > d.before.Overrun {
		most += 2 * 999 // it is rounded up, for the grants and for the excess
	}
	if billed < least || billed > most {
		return fmt.Errorf("%d billionths were billed, and not from %d to %d", billed, least, most)
	}
	return nil
}

// checkTotals requires that every unit is counted once, and that only excess goes unpaid.
func (h *history) checkTotals(now tariff.Statement) error {
	if counted := h.counted(now) - spareOctets(h.Book, h.account); counted != h.used {
		return fmt.Errorf("%d units were counted as %d", h.used, counted)
	}
	if most := h.beyond * (h.price("world")/1000 + 2); now.Overrun > most {
		return fmt.Errorf("%d is unpaid, and the excess cost at most %d", now.Overrun, most)
	}
	return nil
}

// counted returns the units that the account has paid for, as the network measures them.
func (h *history) counted(now tariff.Statement) int64 {
	return now.VoiceUsed - h.first.VoiceUsed + (now.DataUsed-h.first.DataUsed)*1000
}

// freeMoney is in billionths. It reads the record, since a reply rounds what is held.
func (h *history) freeMoney() int64 {
	var record struct {
		Balance      int64
		Reservations []struct{ Held int64 }
	}
	h.Record(h.account).Decode(&record)
	for _, r := range record.Reservations {
		record.Balance -= r.Held
	}
	if h.version == "v1" {
		return record.Balance * 1000
	}
	return record.Balance
}

// checkAnswers requires that each entry that asks gets units that nobody else has, or a refusal that is true.
func (h *history) checkAnswers(d *delivery) error {
	money, bundle := h.freeMoney(), bundleOf(d.after)
	for _, r := range d.after.Reservations {
		bundle -= r.Bundled
	}
	for i, use := range d.Services {
		rivals := slices.DeleteFunc(slices.Clone(d.after.Reservations), func(r tariff.ShownReservation) bool {
			return r.ID != d.Session || !nameOf(use).overlaps(name{r.Group, r.Part}) || r.Ended && r.EndedBy <= d.Number
		})
		grant, right := d.reply.Grants[i], false
		switch {
		case use.Want == 0:
			right = grant == tariff.Grant{}
		case grant.Refusal == "session_closed":
			right = d.session.closed
		case grant.Refusal == "ambiguous_quota":
			right = use.Part == 12 || len(rivals) > 0
		case grant.Refusal == "insufficient_funds":
			right = money/1000*1000 < h.price(d.Zone) && (bundle <= 0 || d.Zone == "world")
		case grant.Units > 0 && grant.Units <= use.Want && use.Part != 12 && len(rivals) > 0:
			r := rivals[len(rivals)-1]
			isFree := (r.Held == 0 || money >= 0) && (r.Bundled == 0 || bundle >= 0)
			lasts := r.Expires >= h.Now().Unix()+2*d.reply.ValidFor
			right = grant.Units <= (r.Bundled+r.Bought)*h.size()+r.Spare && lasts && (isFree || r.Number > d.Number)
		}
		if !right {
			return fmt.Errorf("%v got %v", use, grant)
		}
	}
	return nil
}
