package check

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
)

// A night is a service on v6, whose accounts all renew after a second, as v7 begins. A job follows a second later.
type night struct {
	service
	feed []fedLine
	habits
}

type fedLine struct {
	version uint32
	model.Line
}

// habits are how a night goes wrong.
type habits struct {
	oldPrice   bool          // the renewals run before v7 begins
	late       time.Duration // v7 begins so long after its set time
	repeatsJob bool
	feeds      func([]fedLine) []fedLine
}

func serveNight(h habits) *service {
	n := &night{service: service{run: Run{People: file.Population()}, ledger: model.New().StartOn(model.Version{Number: 6})}, habits: h}
	n.ledger.Publish = func(line model.Line) { n.feed = append(n.feed, fedLine{uint32(len(n.run.Versions)), line}) }
	people, midnight := n.run.People, epoch.Add(time.Second)
	n.activate(6, -3*time.Second)
	for op := range people.Provision() {
		n.serve(op, -2*time.Second)
	}
	for op := range people.Enrol("data-month", midnight) {
		n.serve(op, -time.Second)
	}
	for c := range file.Commands() {
		n.passTime(c.Due, midnight)
		n.serve(c.Op, c.Due)
	}
	for op := range people.Audit(0, people.Accounts) {
		n.serve(op, 4*time.Second)
	}
	if h.feeds != nil {
		n.feed = h.feeds(n.feed)
	}
	n.run.Fed = NewTrails(people)
	for _, line := range n.feed {
		n.run.Fed.Add(line.version, line.Line)
	}
	return &n.service
}

// passTime does what comes before a command that is sent at some time.
func (n *night) passTime(sent time.Duration, midnight time.Time) {
	now := epoch.Add(sent + 10*ms)
	if len(n.run.Versions) == 1 && !now.Before(midnight.Add(n.late)) {
		if n.oldPrice {
			n.ledger.Advance(now)
		}
		n.activate(7, sent)
		n.run.Versions[1].Scheduled = midnight
	}
	n.ledger.Advance(now)
	if len(n.run.Jobs) == 0 && sent > 2*time.Second {
		n.index++
		job := Job{&model.GoodwillJob{Amount: 5}, n.index, now}
		n.run.Jobs = append(n.run.Jobs, job)
		n.ledger.Run(now, job.Args)
		if n.repeatsJob {
			n.ledger.Run(now, job.Args)
		}
	}
}

func TestASoundNightPasses(t *testing.T) {
	s := serveNight(habits{})
	if v := s.check(); len(v.replayed)+len(v.searched) > 0 || v.checked != len(s.records) || v.linearizable == 0 {
		t.Fatalf("%+v", v)
	}
}

// atFirst changes the feed at its first line of an event, or with "" of a step.
func atFirst(event string, change func(f []fedLine, i int) []fedLine) habits {
	return habits{feeds: func(f []fedLine) []fedLine {
		return change(f, slices.IndexFunc(f, func(l fedLine) bool { return l.Event == event }))
	}}
}

func TestPlantedFaultsOfStepsAreCaught(t *testing.T) {
	lose := func(f []fedLine, i int) []fedLine { return slices.Delete(f, i, i+1) }
	repeat := func(f []fedLine, i int) []fedLine { return slices.Insert(f, i, f[i]) }
	edit := func(change func(*fedLine)) habits {
		return atFirst("renewed", func(f []fedLine, i int) []fedLine {
			change(&f[i])
			return f
		})
	}
	for name, c := range map[string]struct {
		habits
		kinds string
	}{
		"renewals at the old price": {habits{oldPrice: true}, "answer steps"},
		"a tariff that is late":     {habits{late: 100 * ms}, "schedule"},
		"a tariff that is early":    {habits{late: -100 * ms}, "schedule"},
		"a job that runs twice":     {habits{repeatsJob: true}, "answer steps"},
		"a lost step":               {atFirst("", lose), "steps"},
		"a repeated step":           {atFirst("", repeat), "steps"},
		"a lost event":              {atFirst("goodwill", lose), "steps money"},
		"a repeated event":          {atFirst("renewed", repeat), "steps"},
		"another amount":            {edit(func(l *fedLine) { l.Value.Amount++ }), "steps"},
		"another version":           {edit(func(l *fedLine) { l.version-- }), "steps"},
		"another time":              {edit(func(l *fedLine) { l.Time = l.Time.Add(1) }), "steps"},
		"an event that comes last": {atFirst("renewed", func(f []fedLine, i int) []fedLine {
			return lose(append(f, f[i]), i)
		}), "steps"},
		"a step of no account": {habits{feeds: func(f []fedLine) []fedLine {
			return append(f, fedLine{2, model.Line{Key: "001100000000007", Step: "timer:forget"}})
		}}, "steps"},
	} {
		found := serveNight(c.habits).check().replayed
		for kind := range strings.FieldsSeq(c.kinds) {
			if !slices.ContainsFunc(found, func(violation string) bool { return strings.HasPrefix(violation, kind+":") }) {
				t.Errorf("%s: no violation of kind %q among %q", name, kind, found)
			}
		}
	}
}
