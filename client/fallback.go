package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/schema"
)

// A module may name timers that no rollback may stop. The cluster does not look at that, so nothing holds up a failed probation.
// Instead the module does not follow rules that lack them, and no such rules are brought in by hand after it.

// CodeUnsafeFallback is the code of an upgrade or a rollback that could stop timers which a module needs to keep running.
const CodeUnsafeFallback = "unsafe_fallback"

// checkFallback refuses a module that may not follow the active version, or would stop a timer that some version needs.
func (u *upgrade) checkFallback(ctx context.Context, active uint32) error {
	if u.options.AnyFallback || u.astray || active != u.options.Replaces {
		return nil
	}
	next, err := u.describeStaged(ctx)
	if next == nil {
		return err
	}
	needs, err := needsOf(u.module, next, "these rules")
	if err == nil && len(needs.Timers) > 0 {
		if err = u.follows(ctx, active, needs); err == nil {
			err = u.checkUnproven(ctx, active, needs)
		}
	}
	if err != nil {
		return err
	}
	return u.client.checkStopped(ctx, u.Module, next)
}

// describeStaged needs a replica that has compiled the module. If its own is late, it asks the other voters.
// It returns no description and no error only if the version to replace has gone, so that the cluster refuses the activation.
func (u *upgrade) describeStaged(ctx context.Context) (*Description, error) {
	for began := time.Now(); time.Since(began) < u.client.config.Timeout; sleep(ctx, migrationPoll) {
		state, err := u.look(ctx)
		if err != nil || state.Active.GetNumber() > u.options.Replaces {
			return nil, err
		}
		if !state.Staged.GetComplete() { // It was evicted.
			if state, err = u.awaitVotes(ctx); err != nil {
				return nil, err
			}
		}
		encoded := state.Staged.GetDescription()
		if len(encoded) == 0 {
			encoded = u.askVotersToDescribe(ctx)
		}
		if len(encoded) > 0 {
			return plain.share(encoded)
		}
	}
	message := "no voter in reach has compiled the module, so its timers could not be checked, and nothing has changed"
	return nil, &Error{Code: protocol.NotReady, Message: message, Retryable: true}
}

// askVotersToDescribe returns nil if none does so promptly.
func (u *upgrade) askVotersToDescribe(ctx context.Context) (encoded []byte) {
	voters, _, _ := u.client.candidates(ctx) // The caller tries again.
	for _, voter := range voters {
		ctx, cancel := context.WithTimeout(ctx, postWithin)
		u.client.ask(ctx, voter, func(ctx context.Context, rpc api.RulebookClient) error {
			state, err := rpc.Progress(ctx, &api.ProgressRequest{Module: u.Module})
			encoded = state.GetStaged().GetDescription()
			return err
		})
		if cancel(); len(encoded) > 0 {
			break
		}
	}
	return encoded
}

// checkRollback refuses a rollback that would void a schedule, or stop a timer that some version needs.
func (c *Client) checkRollback(ctx context.Context, replaces uint32) error {
	state, err := c.standing(ctx)
	if err != nil {
		return err
	}
	switch active := state.Active.GetNumber(); {
	case active < replaces: // It could come in time for the rollback, unchecked.
		return &Error{Code: protocol.WrongPredecessor, Message: fmt.Sprintf("version %d is active, not %d, and nothing was changed", active, replaces)}
	case active > replaces: // The cluster refuses it.
		return nil
	case awaits(state.Schedule, replaces):
		return voided(state.Schedule)
	case state.Fallback == nil: // Likewise.
		return nil
	}
	previous, _, err := c.Describe(ctx, state.Fallback.Number)
	if err != nil {
		return err
	}
	return c.checkStopped(ctx, state.Fallback.Module, previous)
}

// follows refuses a version that could not safely return after the module.
func (u *upgrade) follows(ctx context.Context, version uint32, needs needs) error {
	d, _, err := u.client.Describe(ctx, version)
	if err != nil {
		return err
	}
	return needs.judge(d, fmt.Sprint("those of version ", version))
}

// checkUnproven looks behind each version that has yet to pass its probation, since that begins again if the version returns.
func (u *upgrade) checkUnproven(ctx context.Context, active uint32, needs needs) error {
	if u.options.terms().Window == 0 {
		return nil
	}
	versions, err := u.client.versions(ctx)
	for n := active; err == nil && 0 < n && int(n) <= len(versions) && versions[n-1].GetUnproven(); {
		for versions[n-1].Restores != 0 {
			n = versions[n-1].Restores
		}
		for module := versions[n-1].Module; n > 0 && versions[n-1].Module == module; {
			n--
		}
		if n > 0 {
			err = u.follows(ctx, n, needs)
		}
	}
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == CodeUnsafeFallback {
		state, advice := "is still on probation", "Wait until it has passed, as `rulebook status` shows"
		if protocol.Verdict(versions[active-1].Probation.GetVerdict()) == protocol.ProbationFailed {
			state, advice = "has failed its probation", "Correct it first, or accept it with `rulebook migration resume`"
		} else if versions[active-1].Probation.GetInconclusive() {
			state, advice = "has an inconclusive probation", "Correct it first, or accept it with `rulebook migration resume`"
		}
		refusal.Message = fmt.Sprintf("these rules have timers that must go on after a rollback, and version %d %s, so earlier rules that lack them could return. %s", active, state, advice)
	}
	return err
}

// checkStopped refuses a module that lacks a timer of the active rules, if any version of its layout needs that.
func (c *Client) checkStopped(ctx context.Context, module string, next *Description) error {
	versions, err := c.versions(ctx)
	if err != nil {
		return err
	}
	title := "these rules"
	if first := slices.IndexFunc(versions, func(v *api.Version) bool { return v.Module == module }); first >= 0 {
		title = fmt.Sprint("those of version ", versions[first].Number)
	}
	active, _, err := c.Describe(ctx, versions[len(versions)-1].Number)
	if err != nil {
		return err
	}
	goesOn := func(timer string) bool {
		_, runs := active.Timer(timer)
		_, stays := next.Timer(timer)
		return stays || !runs
	}
	loses := func(d *Description) bool {
		return slices.ContainsFunc(d.Timers, func(t schema.Timer) bool { return !goesOn(t.Name) })
	}
	if !loses(active) {
		return nil
	}
	seen := map[string]bool{}
	for _, v := range slices.Backward(versions) {
		if seen[v.Module] || v.Layout != next.Layout {
			continue
		}
		seen[v.Module] = true
		d, _, err := c.Describe(ctx, v.Number)
		if err != nil {
			return err
		}
		if !loses(d) {
			continue
		}
		code, err := c.Download(ctx, v.Number)
		if err != nil {
			return err
		}
		needs, err := needsOf(code, d, fmt.Sprint("the rules of version ", v.Number))
		if err == nil {
			needs.Timers = slices.DeleteFunc(needs.Timers, goesOn)
			err = needs.judge(next, title)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// needs are what the rules with this title ask of others.
type needs struct {
	schema.Fallback
	title string
}

// needsOf takes the layout from a module's description, d, and not from its section.
func needsOf(module []byte, d *Description, title string) (needs, error) {
	f, err := schema.FallbackIn(module)
	if err != nil {
		return needs{}, &Error{Code: CodeUnsafeFallback, Message: fmt.Sprintf("the section %s of %s is malformed: %v", schema.FallbackSection, title, err)}
	}
	f.Layout = d.Layout
	return needs{f, title}, nil
}

func (n needs) judge(d *Description, title string) error {
	if lacking := n.Lacking(d); len(lacking) > 0 {
		message := fmt.Sprintf("%s have timers that must go on after a rollback, and %s lack them: %s. %s", n.title, title, strings.Join(lacking, ", "), n.Advice)
		return &Error{Code: CodeUnsafeFallback, Message: message}
	}
	return nil
}
