package check

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/model"
	"example.com/rulebook/internal/proof/drill/history"
	"example.com/rulebook/internal/proof/drill/workload"
)

const ms = time.Millisecond

var file = &workload.File{
	Seed: 1, Accounts: 64, Clients: 4, Duration: 3,
	Rate: []workload.Step{{PerSecond: 1000}},
	Mix:  workload.Mix{Usage: 50, Charge: 20, Topup: 5, Buy: 5, Transfer: 2, Balance: 18},
}

// A service makes histories. It runs each command 10 ms after it is sent and
// answers 10 ms later, and goes through v1, v2 and v3, a second each.
type service struct {
	run     Run
	ledger  *model.Ledger
	index   uint64
	records []history.Record
}

var epoch = time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC)

func (s *service) activate(number int, at time.Duration) {
	s.index++
	v := Version{
		Rules: model.Version{Number: number}, Index: s.index, Time: epoch.Add(at + 10*ms), Submitted: at, Active: at + 20*ms,
		Decode: func(_ string, reply []byte, into any) error { return json.Unmarshal(reply, into) },
	}
	s.ledger.Activate(v.Rules, v.Time)
	s.run.Versions = append(s.run.Versions, v)
}

func (s *service) execute(op workload.Op, at time.Duration) history.Record {
	s.index += 2 // with a gap
	logged := epoch.Add(at + 10*ms)
	answer := s.ledger.Apply(logged, s.run.People.Args(op))
	reply, _ := json.Marshal(answer.Reply)
	return history.Record{Op: op, Due: at, Sent: at, Done: at + 20*ms, Receipt: history.Receipt{
		Fate: history.Fate(slices.Index(outcomes[:], answer.Outcome)), Reason: []byte(answer.Reason), Reply: reply,
		Index: s.index, Version: uint32(len(s.run.Versions)), Time: logged.UnixNano(),
	}}
}

func (s *service) serve(op workload.Op, at time.Duration) *history.Record {
	s.records = append(s.records, s.execute(op, at))
	return &s.records[len(s.records)-1]
}

// serveAll runs the workload, and lets plant misbehave once, on its way through v3.
func serveAll(plant func(s *service, at time.Duration)) *service {
	s := &service{run: Run{People: file.Population()}, ledger: model.New()}
	s.activate(1, -2*time.Second)
	for op := range s.run.People.Provision() {
		s.serve(op, -time.Second)
	}
	for c := range file.Commands() {
		if number := int(c.Due/time.Second) + 1; number > len(s.run.Versions) {
			s.activate(number, c.Due)
		}
		if c.Due > 2500*ms && plant != nil {
			plant(s, c.Due)
			plant = nil
		}
		s.serve(c.Op, c.Due)
	}
	for op := range s.run.People.Audit(0, s.run.People.Accounts) {
		s.serve(op, 4*time.Second)
	}
	return s
}

type verdict struct {
	replayed, searched    []string
	checked, linearizable int
}

func (s *service) check() verdict {
	var replayed, searched Violations
	checker, census := New(s.run, &replayed), make(Census, s.run.People.Accounts)
	for i := range s.records {
		checker.Survey(&s.records[i])
		census.Add(&s.records[i])
	}
	sample := NewSample(s.run, census)
	slices.SortStableFunc(s.records, func(a, b history.Record) int { return int(a.Index) - int(b.Index) })
	for i := range s.records {
		if s.records[i].Fate.Answered() {
			checker.Replay(&s.records[i])
			sample.Add(&s.records[i])
		}
	}
	checker.Finish()
	linearizable, _ := sample.Check(&searched)
	return verdict{replayed.List(), searched.List(), checker.Checked, linearizable}
}

var (
	topup   = workload.Op{Kind: workload.Topup, Account: 7, Amount: 5_000_000}
	gift    = workload.Op{Kind: workload.Transfer, Account: 7, To: 8, Amount: 1000}
	abroad  = workload.Op{Kind: workload.Charge, Account: 7, Service: 1, Zone: 2, Amount: 1}
	balance = workload.Op{Kind: workload.Balance, Account: 7}
)

func TestASoundHistoryPasses(t *testing.T) {
	s := serveAll(nil)
	if v := s.check(); len(v.replayed)+len(v.searched) > 0 || v.checked != len(s.records) || v.linearizable == 0 {
		t.Fatalf("%+v", v)
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	for name, c := range map[string]struct {
		plant    func(s *service, at time.Duration)
		kinds    []string
		searched bool // Porcupine must catch it too
	}{
		"a lost write": {func(s *service, at time.Duration) {
			forgetful := model.New() // answers, and is then thrown away
			for _, r := range s.records {
				if v := s.run.Versions[r.Version-1]; r.Index == v.Index+2 {
					forgetful.Activate(v.Rules, v.Time)
				}
				forgetful.Apply(time.Unix(0, r.Time), s.run.People.Args(r.Op))
			}
			kept := s.ledger
			s.ledger = forgetful
			s.serve(topup, at)
			s.ledger = kept
		}, []string{"answer", "money"}, true},
		"a double debit": {func(s *service, at time.Duration) {
			s.serve(abroad, at)
			s.execute(abroad, at)
		}, []string{"answer"}, true},
		"a stale read under a fresh index": {func(s *service, at time.Duration) {
			stale := s.execute(balance, at).Reply
			s.serve(topup, at).Done = at
			read := s.serve(balance, at)
			read.Sent, read.Reply = at+ms, stale
		}, []string{"answer"}, true},
		"a stale read under its old index": {func(s *service, at time.Duration) {
			read := s.serve(balance, at)
			read.Sent, read.Done = at+30*ms, at+50*ms
			s.serve(topup, at)
		}, []string{"real time"}, true},
		"a wrong version named": {func(s *service, at time.Duration) {
			s.serve(balance, at).Version = 2
		}, []string{"version"}, true},
		"a wrong version run": {func(s *service, at time.Duration) {
			s.ledger.Activate(model.Version{Number: 4}, epoch.Add(at))
		}, []string{"answer"}, true},
		"a shared index": {func(s *service, at time.Duration) {
			s.serve(balance, at).Index -= 2
		}, []string{"index"}, false},
		"time that goes back": {func(s *service, at time.Duration) {
			s.serve(balance, at).Time -= int64(100 * ms)
		}, []string{"logged time"}, false},
		"a resend with another receipt": {func(s *service, at time.Duration) {
			r := s.serve(balance, at)
			r.Resent, r.Again = true, s.execute(balance, at).Receipt
		}, []string{"resend"}, false},
		"a write that ran although it did not": {func(s *service, at time.Duration) {
			s.serve(topup, at).Receipt = history.Receipt{Fate: history.NotRun}
		}, []string{"answer", "money"}, true},
		"an activation ordered before it was submitted": {func(s *service, at time.Duration) {
			s.run.Versions[2].Submitted = at
		}, []string{"real time"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			v := serveAll(c.plant).check()
			for _, kind := range c.kinds {
				if !slices.ContainsFunc(v.replayed, func(found string) bool { return strings.HasPrefix(found, kind+":") }) {
					t.Errorf("no violation of kind %q among %q", kind, v.replayed)
				}
			}
			if c.searched && len(v.searched) == 0 {
				t.Error("Porcupine found an order")
			}
		})
	}
}

func TestAnUnknownWriteMayHaveRunOrNot(t *testing.T) {
	for _, ran := range []bool{false, true} {
		s := serveAll(func(s *service, at time.Duration) {
			if ran {
				s.execute(gift, at)
			}
			s.records = append(s.records, history.Record{Op: gift, Sent: at, Receipt: history.Receipt{Fate: history.Unknown}})
		})
		v := s.check()
		if left := len(s.records) - v.checked; len(v.replayed)+len(v.searched) > 0 || left < 3 || left > 100 {
			t.Errorf("ran %v: %d records, %+v", ran, len(s.records), v)
		}
	}
}

func TestClocksMayDisagreeWithinTheirDoubt(t *testing.T) {
	for doubt, sound := range map[time.Duration]bool{50 * ms: true, 5 * ms: false} {
		s := serveAll(nil)
		s.run.Doubts = []time.Duration{0, doubt, doubt}
		for i := range s.records {
			r := &s.records[i]
			skew := time.Duration(i%2*100-50) * ms
			r.Clock, r.Sent, r.Done = uint32(1+i%2), r.Sent+skew, r.Done+skew
		}
		if v := s.check(); (len(v.replayed)+len(v.searched) == 0) != sound {
			t.Errorf("clocks 50 ms out, with a doubt of %v: %+v", doubt, v)
		}
	}
}
