package sim

import (
	"math/rand/v2"
	"testing"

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

// A reported Time is taken for a running voter's reckoning. So one wrong note there could move logged time ahead for good.
func TestAVoterWithOnlyANoteReportsNoTime(t *testing.T) {
	t.Parallel()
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
