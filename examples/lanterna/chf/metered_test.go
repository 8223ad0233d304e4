package main

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/chf/nchf"
	"example.com/rulebook/examples/lanterna/tariff"
)

// The model follows RULES.md, mistakes and all. This network follows its own meters: it knows what was used, and what it may still use.

// A flow is the traffic of one rating group, in kilobytes or seconds.
type flow struct {
	group   int
	granted int64    // and not yet reported on
	waiting []object // containers that it has closed
	unsent  int64    // what those count
}

// A core serves a subscriber who has bundles, and no money. So it can work out what every grant must be.
type core struct {
	*site
	*rand.Rand
	stride     int           // between its requests' numbers, or 0 if it sets none
	twice      bool          // it counts all traffic offline too
	skew       time.Duration // of the clocks behind its steady times
	left       map[bool]int64
	flows      []*flow
	session    string
	number     int
	containers int
}

func (f *flow) isVoice() bool { return f.group == voiceGroup }

// amount returns counters for n of the flow's units, and for some of another's.
func (f *flow) amount(n, beside int64) object {
	if f.isVoice() {
		return object{"time": n, "totalVolume": 1000 * beside}
	}
	return object{"totalVolume": 1000 * n, "time": beside}
}

// free is how much of a bundle neither was used nor may be.
func (c *core) free(voice bool) (free int64, whole bool) {
	free = c.left[voice]
	for _, f := range c.flows {
		if f.isVoice() == voice {
			free -= f.granted
		}
	}
	return free, free == c.left[voice]
}

// use closes a container.
func (c *core) use(f *flow, n int64, category string) {
	methods := []string{"ONLINE_CHARGING"}
	if c.twice {
		methods = append(methods, "OFFLINE_CHARGING")
	}
	counted := f.amount(n, 1+c.Int64N(9))
	for _, method := range methods {
		c.containers++
		f.waiting = append(f.waiting, with(counted, object{
			"localSequenceNumber": c.containers, "serviceId": 7, "quotaManagementIndicator": method,
			"triggerTimestamp": c.Now().Add(c.skew), "triggers": []object{{"triggerCategory": category}},
		}))
	}
	f.unsent += n
}

// reports returns an entry for each flow that has containers, or is to ask for so much.
func (c *core) reports(asker *flow, want int64) (entries []object) {
	for _, f := range c.flows {
		entry := object{"ratingGroup": f.group, "usedUnitContainer": f.waiting}
		if f == asker {
			entry["requestedUnit"] = f.amount(want, 0)
		}
		if f == asker || f.waiting != nil {
			entries = append(entries, entry)
		}
		c.left[f.isVoice()] -= f.unsent
		f.granted, f.waiting, f.unsent = max(0, f.granted-f.unsent), nil, 0
	}
	return entries
}

// exchange sends a request, perhaps more than once, and requires one answer of all its copies.
func (c *core) exchange(path string, entries []object) response {
	c.number += c.stride
	body := c.request(c.number, entries...)
	got := c.send(path, body)
	for range c.IntN(3) {
		c.advance(time.Duration(1+c.IntN(3000)) * time.Millisecond)
		again := []object{body, with(body, marked), c.redated(body)}[c.IntN(2+min(c.stride, 1))]
		if copied := c.send(path, again); copied.String() != got.String() || copied.receipt != got.receipt {
			c.Fatalf("%v\ngot %v, and its copy %v %s", body, got, copied, copied.Detail)
		}
	}
	return got
}

func (c *core) step() {
	c.advance(time.Duration(1+c.IntN(1<<c.IntN(12))) * time.Millisecond)
	f := c.flows[c.IntN(len(c.flows))]
	if free, whole := c.free(f.isVoice()); f.granted == 0 && f.waiting == nil && whole && free > 20 && c.IntN(2) == 0 {
		c.use(f, c.Int64N(3), "IMMEDIATE_REPORT") // It does not wait for a grant.
		c.exchange(c.session+"/update", c.reports(nil, 0))
		return
	}
	deferred := f.granted > 0 && c.IntN(2) == 0
	if n := c.Int64N(1 + (f.granted-f.unsent)/8); deferred {
		c.use(f, n, "DEFERRED_REPORT")
		return
	} else if f.granted > 0 {
		c.use(f, n, "IMMEDIATE_REPORT")
	}
	want := 1 + c.Int64N(700)
	entries := c.reports(f, want)
	f.granted = 0
	free, _ := c.free(f.isVoice())
	got := c.exchange(c.session+"/update", entries)
	for i, e := range got.MultipleUnitInformation {
		if entries[i]["ratingGroup"] == f.group {
			f.granted = e.GrantedUnit["time"] + e.GrantedUnit["totalVolume"]/1000
		}
	}
	if f.granted != min(want, free) {
		c.Fatalf("%v\ngot %v, although %d were free", entries, got, free)
	}
}

// text sends a message whose answer is lost, and its copy after an outage.
func (c *core) text(id int) {
	event := c.submitted(id)
	event["sMSChargingInformation"].(object)["submissionTime"] = []any{nil, c.Now().Add(c.skew)}[c.IntN(2)]
	c.post(nchf.Path, event, "201 SUCCESS 1")
	c.advance([]time.Duration{time.Second, 6 * time.Minute, 20 * time.Hour}[c.IntN(3)])
	c.send(nchf.Path, with(c.redated(event), object{"retransmissionIndicator": c.IntN(2) == 0}))
}

func TestTheBillIsWhatTheNetworkReallyUsed(t *testing.T) {
	const kilobytes, seconds, prices, texts = 1_000_000, 12_000, 13_000_000, 6
	for seed := *firstSeed; seed < *firstSeed+3*uint64(*seeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := &core{
				site: newSite(t, "v1", prices), Rand: rand.New(rand.NewPCG(seed, 1)), left: map[bool]int64{false: 1000, true: 600},
				stride: []int{1, 0, 100}[seed%3], twice: seed&1 == 1, skew: []time.Duration{0, 6 * time.Minute, -119 * time.Second, -time.Hour}[seed/3%4],
			}
			for _, offer := range []string{"data-week", "talk-month", "text-month"} {
				c.call("buy", tariff.Order{Account: ada, Offer: offer})
			}
			c.call("charge", tariff.Event{Account: ada, Service: "data", Units: kilobytes - c.left[false]})
			c.call("charge", tariff.Event{Account: ada, Service: "voice", Units: seconds - c.left[true]})
			for range 4 {
				c.advance(time.Millisecond)
				c.session, c.number = c.post(nchf.Path, c.request(0), "201").session, 0
				c.flows = []*flow{{group: 0}, {group: 1}, {group: voiceGroup}}
				for range 12 {
					c.step()
				}
				c.exchange(c.session+"/release", c.reports(nil, 0))
				if a := c.account(); a.DataUsed != kilobytes-c.left[false] || a.VoiceUsed != seconds-c.left[true] || a.Overrun > 0 || len(a.Reservations) > 0 {
					t.Fatalf("%d kB and %d s were used, and the account is %+v", kilobytes-c.left[false], seconds-c.left[true], a)
				}
			}
			for id := range texts {
				c.text(1 + id)
			}
			c.paid(kilobytes-c.left[false], texts)
		})
	}
}
