// Package level5 is the probation of format levels 1 to 5, with level 5's shadow. Level 6 has package outcomes instead.
//
// Those levels are released. Their logs must replay as they ran, and a cluster at level 5 must compute what release 1.4.0 does,
// faults and all. So no result of this package may ever change, and nothing new should use it.
//
// Its state is a MethodCounts and a Shadow, both of which the machine keeps, hashes and rewinds. It runs rules only through an Executor.
package level5

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/lifecycle"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/machine/table"
)

// A Call is a call or a wake that has been answered, and whose writes are about to be stored.
type Call struct {
	Method, By, Args []byte
	Time             int64
	Position         int // of its method, in the description
	Caller           outcomes.Caller
	Outcome          protocol.Outcomes // a count of one, or zero unless a method ran to its end
	Wrote            bool              // its method may write, and has succeeded
	Fuel             int64
	Accesses         []table.Access
}

// A Probation lends this package what it needs to count a call, or to follow a pass.
type Probation struct {
	Methods  *MethodCounts
	Shadow   *Shadow
	Catalog  *lifecycle.Catalog
	Executor Executor
	Seed     uint64
}

// A Standing is how a probation stands after a call.
type Standing struct {
	Verdict protocol.Verdict
	Tally   protocol.Tally
	Jump    protocol.Jump // that has failed it, if one has
}

// Count counts a call towards a running probation with some tally. An error is the host's trouble.
// The caller must then put back the counts and the shadow from before, of which plain copies are enough.
//
// A command that does not count still takes the shadow further, and a probation passes only once that has answered its questions.
func (p *Probation) Count(call *Call, tally protocol.Tally) (_ Standing, err error) {
	terms := p.Catalog.Active().Probation.Terms
	counts := call.Outcome.Calls > 0 && tally.Calls < terms.Window
	failed := counts && call.Outcome.Failed > 0
	var question bool
	var findings []finding
	if p.Shadow.Of != 0 {
		if failed {
			if question, err = p.Executor.RefereesFail(); err != nil {
				return Standing{}, err
			}
		}
		s := p.understudy()
		if err := s.takeIn(call, question); err != nil {
			return Standing{}, err
		}
		*p.Shadow, findings = s.Shadow, s.findings
	}
	tally.Calls += uint32(codec.Flag(counts))
	tally.Failures += uint32(len(findings)) + uint32(codec.Flag(failed && !question))
	if tally.Failures > terms.Allowed {
		return Standing{Verdict: protocol.ProbationFailed, Tally: tally}, nil
	}
	jump, err := p.compareFindings(findings)
	if counts && !question && jump.Outcome == "" && err == nil {
		jump, err = p.compare(call.Position, call.Caller, call.Outcome)
	}
	switch {
	case jump.Outcome != "":
		return Standing{protocol.ProbationFailed, tally, jump}, nil
	case tally.Calls == terms.Window && p.Shadow.Questions == 0:
		return Standing{Verdict: protocol.ProbationPassed, Tally: tally}, err
	}
	return Standing{Verdict: protocol.ProbationRunning, Tally: tally}, err
}

// compare counts a call towards its method's trial, unless it makes a jump, which it returns. After an error nothing has changed.
func (p *Probation) compare(position int, by outcomes.Caller, call protocol.Outcomes) (_ protocol.Jump, err error) {
	if len(p.Methods.Trials) == 0 {
		return protocol.Jump{}, nil
	}
	trial := p.Methods.Trials[position]
	outcome := trial.Count(by, call, p.Methods.Limits, func() (opinion outcomes.Opinion) {
		opinion, err = p.Executor.SecondOpinion()
		return opinion
	})
	if err != nil {
		return protocol.Jump{}, err
	}
	if outcome == "" {
		p.Methods.Trials[position] = trial
		return protocol.Jump{}, nil
	}
	method := p.Catalog.Active().Description.Methods[position].Name
	return protocol.Jump{Method: method, Outcome: outcome, Before: trial.Before, Now: trial.Now}, nil
}

// compareFindings counts them in a copy of the trials. They are failures, for which no second opinion is asked.
func (p *Probation) compareFindings(findings []finding) (jump protocol.Jump, err error) {
	if len(findings) > 0 {
		p.Methods.Trials = slices.Clone(p.Methods.Trials)
	}
	for _, f := range findings {
		position, _ := p.Catalog.Active().Description.Method(string(f.method))
		jump, err = p.compare(position, outcomes.CallerOf(f.by, p.Seed), protocol.Outcomes{Calls: 1, Failed: 1})
		if jump.Outcome != "" || err != nil {
			break
		}
	}
	return jump, err
}
