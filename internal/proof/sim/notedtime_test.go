package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/replica"
	"example.com/rulebook/internal/replica/members"
)

// afterAnOutage stops three voters for ten minutes. The script then starts them, and see may alter each report from then on.
func afterAnOutage(t *testing.T, see func(from int, r *members.Report), script func(*story)) {
	s := &story{world: newWorld(rules(t), rand.New(rand.NewPCG(0, 0)), 3, tracer())}
	if err := s.open(func() {
		s.do("wait 1s")
		s.do("stop all")
		s.do("outlast-keys")
		s.censor = func(p *replica.Packet) bool {
			if kinds["reports"](p) {
				see(p.From, p.Note.Report)
			}
			return true
		}
		script(s)
	}); err != nil {
		t.Fatal(err)
	}
}

// Release 1.1.0 takes any Time for a running voter's reckoning. So one wrong note there could move logged time ahead for good.
func TestAVoterWithOnlyANoteReportsNoTime(t *testing.T) {
	var reports, timed int
	afterAnOutage(t, func(_ int, r *members.Report) {
		if reports++; r.Time != 0 {
			timed++
		}
	}, func(s *story) {
		s.do("drift r2 +60 minute")
		s.do("start r1 r2")
		s.do(`until r1 r2 say "no majority of clocks that agree"`)
	})
	if reports == 0 || timed != 0 {
		t.Errorf("%d of %d reports had a time, though none was agreed", timed, reports)
	}
}

// Here r1 reports as release 1.1.0 does: it has no note, and with a slow clock among its majority it goes on from the last logged time.
func TestAKeyOutlastsAnOutageBesideAnEarlierRelease(t *testing.T) {
	if known.Bug(t, `was answered with .*, and now with`) {
		return
	}
	afterAnOutage(t, func(from int, r *members.Report) {
		if from == 1 && r.Time == 0 {
			r.Time, r.Inherited = r.Wall-int64(10*time.Minute), 0
		}
	}, func(s *story) {
		s.machines[1].noted = 0
		s.do("skew r2 -60 minute")
		s.do("start r1 r2")
		s.do(`until r1 r2 say "serving"`)
		s.do("pay-by-key r1")
		s.do("start r3")
		s.do(`until all say "serving"`)
		s.do("repeat-key r1")
		s.audit()
	})
}
