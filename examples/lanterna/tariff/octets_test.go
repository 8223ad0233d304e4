package tariff_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/tariff"
	"example.com/rulebook/sdk/sdktest"
)

// The search of TestShortHistoriesKeepTheirCover, for grants of a few kilobytes that are reported on in octets.
// Nothing may go unpaid, the session's octets are rounded once, and no more is reserved than the grants that may still be reported on.
func TestShortHistoriesInOctetsKeepTheirCover(t *testing.T) {
	ofAGroup := []label{{1, 0b011}, {1, 0b001}, {1, 0b010}, {1, 0b100}, {1, 0b110}, {1, 0}, bystander}
	for name, labels := range map[string][]label{
		"rating groups":          {{1, 0}, {2, 0}, bystander},
		"services of a group":    ofAGroup,
		"services of two groups": {{1, 0}, {1, 0b01}, {1, 0b10}, {2, 0}, {2, 0b01}, {2, 0b10}, bystander},
	} {
		t.Run(name, func(t *testing.T) {
			var book *sdktest.Book
			for seed := range *histories {
				if seed%1000 == 0 {
					book = sdktest.Start(t, []string{"../v2", "../v4"}[seed/1000%2])
				}
				h := history{Book: book, random: rand.New(rand.NewPCG(seed, 3)), account: fmt.Sprint(seed), labels: labels}
				if err := h.runInOctets(); err != nil {
					t.Fatalf("seed %d: %v, after\n%s", seed, err, strings.Join(h.story, "\n"))
				}
			}
		})
	}
}

// runInOctets begins with a few kilobytes of a bundle and a little money, just before the peak.
func (h *history) runInOctets() error {
	h.Advance(h.Now().Truncate(day).Add(day + 8*time.Hour - time.Minute).Sub(h.Now()))
	h.Call("open", tariff.Lookup{Account: h.account}).OK(nil)
	h.Call("topup", tariff.Payment{Account: h.account, Amount: 1_000_000}).OK(nil)
	h.Call("buy", tariff.Order{Account: h.account, Offer: "data-day"}).OK(nil)
	h.Call("charge", tariff.Event{Account: h.account, Service: "data", Units: 500_000 - h.random.Int64N(4)}).OK(nil)
	h.Call("open", tariff.Lookup{Account: "rest"})
	h.Call("transfer", tariff.Transfer{Account: h.account, To: "rest", Amount: max(1, h.statement().Balance)})
	h.Call("topup", tariff.Payment{Account: h.account, Amount: 1 + h.random.Int64N(60)}).OK(nil)
	h.first = h.statement()
	steps := 4 + h.random.IntN(12)
	for step := range steps {
		h.send(false)
		for i := range h.requests[step].Services {
			s := &h.requests[step].Services[i]
			s.Service, s.Want = "data", s.Want*250
		}
		pause := time.Duration(h.random.IntN(4)/3*h.random.IntN(200)) * time.Second
		for len(h.flying) > 0 && (step == 0 || step == steps-1 || pause > 0 || h.random.IntN(3) > 0) {
			if err := h.deliverOctets(h.random.IntN(len(h.flying))); err != nil {
				return err
			}
		}
		h.Advance(pause)
	}
	return nil
}

func (h *history) deliverOctets(i int) error {
	r, reply := h.requests[h.flying[i]], tariff.Credit{}
	h.flying = slices.Delete(h.flying, i, i+1)
	answer := h.Call("credit_control", r)
	if r.Number == 0 && answer.Reason == "insufficient_funds" {
		r.Services = nil
		answer = h.Call("credit_control", r)
	}
	answer.OK(nil).Reply.Decode(&reply)
	for _, q := range h.quotas {
		q.reported = q.reported || h.filedAgain(q, r.Number)
	}
	for i, s := range r.Services {
		h.used += s.Used
		if units := reply.Grants[i].Units; units > 0 {
			q := &quota{label: h.sent[r.Number][i], filing: filing{s.Group, s.Part}, number: r.Number, units: units, until: h.Now().Add(300 * time.Second)}
			if !h.ended(q) {
				q.left = units
			}
			h.quotas = append(h.quotas, q)
		}
	}
	now := h.statement()
	h.story = append(h.story, fmt.Sprintf("%s request %d, %v %v: %+v\n\t%v %v", h.Now().Format(time.TimeOnly), r.Number, h.sent[r.Number], r.Services, reply, now.Reservations, now.Sessions))
	var held, bundled, reserved, open int64
	for _, r := range now.Reservations {
		held, bundled, reserved = held+r.Held, bundled+r.Bundled, reserved+r.Bundled+r.Bought
	}
	for _, q := range h.quotas {
		if h.Now().Before(q.until) && h.awaited(q) {
			open += (q.units + 999) / 1000
		}
	}
	_, due := h.outstanding()
	switch {
	case now.Overrun > 0 || held > now.Balance || bundled > now.Bundles[0].Units:
		return fmt.Errorf("%d is unpaid, and %d and %d kB are held of %d and %d kB", now.Overrun, held, bundled, now.Balance, now.Bundles[0].Units)
	case reserved*1000+now.Sessions[0].Spare < due:
		return fmt.Errorf("%d kB are reserved, and %d octets may still be reported", reserved, due)
	case now.DataUsed-h.first.DataUsed != (h.used+999)/1000:
		return fmt.Errorf("%d octets were counted as %d kB", h.used, now.DataUsed-h.first.DataUsed)
	case reserved > open:
		return fmt.Errorf("%d kB are reserved for grants of %d kB", reserved, open)
	}
	if h.random.IntN(3) == 0 {
		var rest tariff.Granted
		h.Call("usage", tariff.Report{Account: h.account, Service: "data", Want: 1e9}).Reply.Decode(&rest)
		h.Call("usage", tariff.Report{Account: h.account, Service: "data", Used: rest.Granted}).OK(nil)
		h.used += rest.Granted * 1000
		h.Call("topup", tariff.Payment{Account: h.account, Amount: 1 + h.random.Int64N(2)*h.random.Int64N(40)}).OK(nil)
		h.story = append(h.story, fmt.Sprintf("another session uses %d kB", rest.Granted))
	}
	return nil
}
