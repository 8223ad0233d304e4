package lifecycle

import (
	"slices"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/codec"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/refusal"
	"example.com/rulebook/internal/release"
)

// Vote is one voter's word on a staged module. It is zero until it is cast.
type Vote struct {
	Ready     bool
	Refusal   string
	Incapable bool
}

// Withdrawn takes the place of a voter's word that it is ready or incapable, from its next start until it has compiled the module again.
// It is stored as a word that it is incapable. Clients count it as no vote, and so do activations from level 5 on, and schedules from level 6 on.
var Withdrawn = Vote{Refusal: "it has restarted, and is compiling the module again", Incapable: true}

// Cast reports whether the voter has voted.
func (v Vote) Cast() bool { return v != Vote{} }

// MayGetMajority reports whether most voters are ready for a module, or have yet to say.
func (c *Catalog) MayGetMajority(votes []Vote) bool {
	return c.majority(votes, c.mayBeReady)
}

func (c *Catalog) mayBeReady(v Vote) bool {
	return v.Ready || !v.Cast() || v == Withdrawn && release.SchedulesAwaitWithdrawnVotes.At(c.Level)
}

func (c *Catalog) majority(votes []Vote, wills func(Vote) bool) bool {
	var voters, willing int
	for i, v := range votes {
		if !c.Counts(i + 1) {
			continue
		}
		if voters++; wills(v) {
			willing++
		}
	}
	return willing > voters/2
}

// WithVote records a voter's vote on a staged module, in place of any earlier one.
func (c *Catalog) WithVote(r command.Ready) (*Catalog, error) {
	if highest := c.HighestVoter(); r.Voter == 0 || int(r.Voter) > highest {
		return nil, refusal.New(protocol.UnknownVoter, "the voters are 1 to %d, and %d is none of them", highest, r.Voter)
	}
	i, err := c.findComplete(r.Module)
	if err != nil {
		return nil, err
	}
	vote := Vote{Ready: r.Refusal == "" && !r.Incapable, Refusal: codec.Clip(r.Refusal, refusalBytes), Incapable: r.Incapable}
	if c.Staged[i].Votes[r.Voter-1] == vote {
		return c, nil
	}
	next := *c
	next.Staged = slices.Clone(c.Staged)
	next.Staged[i].Votes = slices.Clone(c.Staged[i].Votes)
	next.Staged[i].Votes[r.Voter-1] = vote
	return next.sealed(), nil
}

// checkVotes refuses a module unless a majority is ready for it. The refusal is worth retrying while one still could be.
func (c *Catalog) checkVotes(votes []Vote) error {
	var voters, ready, refusing, incapable int
	var fault, inability string
	for i, v := range slices.Backward(votes) {
		if !c.Counts(i + 1) {
			continue
		}
		voters++
		switch {
		case v.Ready:
			ready++
		case v == Withdrawn && release.WithdrawnVotesAreAwaited.At(c.Level):
		case v.Incapable:
			incapable, inability = incapable+1, v.Refusal
		case v.Cast():
			refusing, fault = refusing+1, v.Refusal
		}
	}
	majority := voters/2 + 1
	switch {
	case ready >= majority:
		return nil
	case voters-refusing < majority:
		return refusal.New(protocol.ModuleRefused, "%d of %d voters refuse the module: %s", refusing, voters, fault)
	case voters-refusing-incapable < majority:
		return refusal.New(protocol.ModuleRefused, "%d of %d voters cannot run the module: %s", refusing+incapable, voters, inability)
	}
	return refusal.ForNow(protocol.NotReady, "%d of %d voters are ready for the module, and it needs %d", ready, voters, majority)
}
