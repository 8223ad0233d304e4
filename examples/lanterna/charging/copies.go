package charging

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/examples/lanterna/tariff"
)

const (
	// receiptLife is how long a copy of a request gets the very same answer.
	receiptLife = 5 * time.Minute
	// longestLife is the most that a cluster keeps a receipt for. Its grace makes up for a clock that is fast by clockSlack.
	longestLife, clockSlack = 25 * time.Hour, 30 * time.Second
	// mostRedated is by how many seconds a copy's date may be later than the first one's, for it to get the same answer.
	mostRedated = 30
)

// longPast is the deadline of a command that is to find a receipt, but never run.
var longPast = time.Unix(1, 0)

// eventLives are the only times for which a gateway has an event's receipt kept. The rules must be told the time, so it is among
// the arguments, which a copy must repeat. Since there are few, a gateway with another setting can try them all.
var eventLives = []time.Duration{
	receiptLife, 15 * time.Minute, 30 * time.Minute, time.Hour, 2 * time.Hour, 4 * time.Hour, 8 * time.Hour, 12 * time.Hour, 24 * time.Hour, longestLife,
}

// eventLife rounds a setting up to one of eventLives.
func eventLife(setting time.Duration) time.Duration {
	i, _ := slices.BinarySearch(eventLives, min(setting, longestLife))
	return eventLives[i]
}

func (x *exchange) id() client.ID {
	form := "/"
	if x.lightened {
		form = "/usage/"
	}
	return client.KeyID(x.config.Program + form + strconv.FormatUint(uint64(x.request.Number), 10) + "/" + x.request.Name)
}

// chooseLife decides for how long a copy of the request is sure to find its receipt.
func (x *exchange) chooseLife() (refusal *Answer) {
	x.life = receiptLife
	if x.request.Kind == Event { // which has no session to remember it
		x.life = eventLife(x.config.KeepEvents)
	}
	if x.Args.Made > 0 || x.request.Kind != Event { // the rules judge no undated event by it
		x.Args.Kept = uint32(x.life / time.Second)
	}
	if x.Args.Made == 0 {
		return nil
	}
	// The rules count the life from the request's date, which a fast clock puts in the future.
	ahead := max(0, time.Unix(int64(max(x.Args.Made, x.request.Stamp)), 0).Sub(x.cluster.Now()))
	if x.life+ahead > longestLife+clockSlack {
		x.warn("a request is dated too far ahead", fmt.Errorf("the network's clock is %v fast", ahead.Round(time.Second)))
		return &Answer{Result: BadDate}
	}
	x.life = min(x.life+ahead, longestLife)
	// The rules know a forgotten request only by its date. With no date, it runs only if its session remembers that it has not.
	// With no life either, they refuse the first copy if that comes much later.
	if x.request.Redated {
		x.Args.Made, x.Args.Kept = 0, 0
	}
	return nil
}

// otherForms returns the calls that an earlier copy of the request may have been: at a gateway of the previous release,
// with no date or an earlier one, or at a gateway with another setting for events.
func (x *exchange) otherForms() []*tariff.CreditRequest {
	forms := x.otherDates()
	if earlier := x.earlierCall(); earlier != nil {
		forms = append(append(forms, earlier.Args), earlier.otherDates()...)
	}
	if x.request.Kind != Event || x.Args.Kept == 0 {
		return forms
	}
	for _, life := range eventLives {
		form := *x.Args
		form.Kept = uint32(life / time.Second)
		if form.Kept != x.Args.Kept {
			forms = append(forms, &form)
		}
	}
	return forms
}

// otherDates returns the call with each other date that a copy of its request may have had, or with none.
func (c *Call) otherDates() (forms []*tariff.CreditRequest) {
	if c.request.Unsteady && c.Args.Made > 0 {
		form := *c.Args
		form.Made, form.Kept = 0, 0
		forms = append(forms, &form)
	}
	for earlier := uint32(0); c.request.Redated && earlier <= mostRedated; earlier++ {
		form := *c.Args
		form.Made, form.Kept = c.request.Made-earlier, uint32(receiptLife/time.Second)
		forms = append(forms, &form)
	}
	return forms
}

// earlierCall returns the call that the previous release made of the request, if that is another.
func (x *exchange) earlierCall() *Call {
	if x.request.Earlier == nil || x.lightened {
		return nil
	}
	call, refusal := x.config.Terms.CallOf(x.request.Earlier())
	if refusal != nil {
		return nil
	}
	datedAlike := call.Args.Made == x.request.Made && call.request.Unsteady == x.request.Unsteady
	if datedAlike && reflect.DeepEqual(call.Args.Services, x.Args.Services) {
		return nil
	}
	call.Args.Kept = cmp.Or(x.Args.Kept, uint32(receiptLife/time.Second))
	return call
}

// placeholder is a call that the rules decline. It takes the id of an event that is to be refused,
// so that its first copy, which may still be on its way, is not paid for afterwards.
func (x *exchange) placeholder() *tariff.CreditRequest {
	return &tariff.CreditRequest{Account: x.Args.Account, Kind: "placeholder"}
}

// findFirst answers a request that may not run.
func (x *exchange) findFirst() {
	x.lookFor(append([]*tariff.CreditRequest{x.Args}, x.otherForms()...), errNoFirst)
}

// lookFor tries whether the receipt that has the request's id is that of one of these calls, and ends with the failure if it is not.
func (x *exchange) lookFor(forms []*tariff.CreditRequest, failure error) {
	if len(forms) == 0 {
		x.done(client.Answer{}, failure)
		return
	}
	x.sent = time.Now()
	x.cluster.Go(client.Command{Method: method, Args: forms[0], ID: x.id(), Deadline: longPast, Lifetime: receiptLife}, func(ran client.Answer, err error) {
		if hasCode(err, protocol.IDReused) && !x.request.Once || hasCode(err, protocol.DeadlinePassed) {
			x.lookFor(forms[1:], failure)
		} else {
			x.ran(ran, err)
		}
	})
}
