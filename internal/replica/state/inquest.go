package state

import (
	"slices"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/replica/loop"
	"example.com/rulebook/internal/replica/members"
)

const (
	inquiryTicks = 300
	mostSteps    = 20_000
)

// Inquest finds where a fork began, by comparing each command's effects with
// a peer's. It only makes evidence: the repair does not wait for it.
type Inquest struct {
	cfg    *Config
	keeper *Keeper

	search *search // nil unless one is open
	// disputed is what the commands did here that last found no majority. It
	// outlives the state, since the other side of the dispute will ask for it.
	disputed []machine.Step
}

// Evidence is the record of a fork.
type Evidence struct {
	Replica string    `json:"replica"`
	Time    time.Time `json:"time"`
	Cause   string    `json:"cause"`
	// The fork lies after AgreedThrough, and no later than ExecutedThrough.
	AgreedThrough   uint64 `json:"agreed_through"`
	ExecutedThrough uint64 `json:"executed_through"`
	// FirstDifference is 0 if no peer still remembered those commands. Witness names the peer, which
	// is of the majority, or of the other side if there was no majority.
	FirstDifference uint64   `json:"first_difference"`
	Keys            []string `json:"keys"`
	Witness         string   `json:"witness,omitempty"`
	WitnessKeys     []string `json:"witness_keys,omitempty"`
}

// Inquiry asks a replica what the commands from First to Last did there.
type Inquiry struct {
	First, Last uint64
	// Disputed asks for results that were never released, since no majority agreed.
	Disputed bool `json:",omitempty"`
}

// search looks for the first command at which this replica differed.
type search struct {
	Evidence
	steps    []machine.Step
	until    int // tick
	disputed bool
}

func (in *Inquest) newEvidence(cause string) Evidence {
	return Evidence{
		Replica: in.cfg.Name, Time: in.cfg.Now().UTC(), Cause: cause,
		AgreedThrough: in.cfg.Applier.Base().Command, ExecutedThrough: in.cfg.Applier.Head().Command,
	}
}

// open copies what the suspect commands did here, before the state is freed.
func (in *Inquest) open(e Evidence) {
	in.cfg.Applier.Trace(e.AgreedThrough+1, min(e.ExecutedThrough, e.AgreedThrough+mostSteps), func(steps []machine.Step) {
		if in.search != nil {
			in.save(in.search.Evidence)
		}
		in.search = &search{Evidence: e, steps: steps, until: in.cfg.Loop.Ticks() + inquiryTicks, disputed: e.Cause == noMajority}
		if in.search.disputed {
			in.disputed = steps
		}
		in.askPeer()
	})
}

func (in *Inquest) pursue() {
	switch s, ticks := in.search, in.cfg.Loop.Ticks(); {
	case s == nil:
	case ticks > s.until:
		in.search = nil
		in.save(s.Evidence)
	case ticks%members.ReportTicks == 0:
		in.askPeer()
	}
}

// askPeer asks a replica that has released what we could not. If nobody
// could, it asks each in turn, until one has other results.
func (in *Inquest) askPeer() {
	if s := in.search; len(s.steps) > 0 {
		released := s.AgreedThrough + 1
		if s.disputed {
			released = 0
		}
		in.cfg.Others.Consult(released, Inquiry{s.steps[0].Index, s.steps[len(s.steps)-1].Index, s.disputed})
	}
}

// Testify answers another replica's inquiry, if it can.
func (in *Inquest) Testify(q Inquiry, reply func([]machine.Step)) {
	if at := slices.IndexFunc(in.disputed, func(s machine.Step) bool { return s.Index == q.First }); q.Disputed && at >= 0 {
		reply(in.disputed[at:])
		return
	}
	if !in.keeper.Live() {
		return
	}
	last := min(q.Last, q.First+mostSteps)
	if !q.Disputed {
		last = min(last, in.cfg.Applier.Base().Command)
	}
	in.cfg.Applier.Trace(q.First, last, reply)
}

// Hear takes a peer's answer.
func (in *Inquest) Hear(peer string, theirs []machine.Step) {
	s := in.search
	if s == nil || len(s.steps) == 0 || len(theirs) == 0 || theirs[0].Index != s.steps[0].Index {
		return
	}
	for i, ours := range s.steps[:min(len(s.steps), len(theirs))] {
		if ours.Chain != theirs[i].Chain {
			s.FirstDifference, s.Keys = ours.Index, slices.Clone(ours.Keys)
			s.Witness, s.WitnessKeys = peer, theirs[i].Keys
			in.search = nil
			in.save(s.Evidence)
			return
		}
	}
}

func (in *Inquest) save(e Evidence) {
	in.cfg.Loop.Do(loop.CompileLane, func() func() {
		path, err := in.cfg.Disk.SaveEvidence(e)
		return func() {
			in.cfg.Loop.Log.Error("evidence of a fork", "first_difference", e.FirstDifference, "keys", e.Keys, "file", path, "error", err)
			if err == nil {
				in.keeper.Forks.alarm += "; the evidence is in " + path
			}
		}
	})
}
