package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/schema"
)

// A module may name timers that no rollback may stop. The cluster does not look at that, so nothing holds up a failed probation.
// Instead the module does not follow rules that lack them, and no such rules are brought back by hand.

// CodeUnsafeFallback is the code of an upgrade or a rollback that could stop timers which a module needs to keep running.
const CodeUnsafeFallback = "unsafe_fallback"

// checkFallback refuses a module that may not follow the active version, or may not return after a later one.
func (u *upgrade) checkFallback(ctx context.Context, active uint32) error {
	if u.options.AnyFallback || u.astray || active != u.options.Replaces {
		return nil
	}
	if err := u.client.judgeFallback(ctx, active, u.module, "these rules"); err != nil {
		return err
	}
	if err := u.checkUnproven(ctx, active); err != nil {
		return err
	}
	return u.client.checkReturn(ctx, u.Module)
}

// checkUnproven looks behind each version that has yet to pass its probation, since that begins again if the version returns.
func (u *upgrade) checkUnproven(ctx context.Context, active uint32) error {
	if needs, _ := schema.FallbackIn(u.module); len(needs.Timers) == 0 || u.options.terms().Window == 0 {
		return nil
	}
	versions, err := u.client.versions(ctx)
	for n := active; err == nil && 0 < n && int(n) <= len(versions); {
		if verdict := protocol.Verdict(versions[n-1].Probation.GetVerdict()); verdict != protocol.ProbationRunning && verdict != protocol.ProbationCutShort {
			break
		}
		for versions[n-1].Restores != 0 {
			n = versions[n-1].Restores
		}
		for module := versions[n-1].Module; n > 0 && versions[n-1].Module == module; {
			n--
		}
		if n > 0 {
			err = u.client.judgeFallback(ctx, n, u.module, "these rules")
		}
	}
	if refusal, ok := errors.AsType[*Error](err); ok && refusal.Code == CodeUnsafeFallback {
		refusal.Message = fmt.Sprintf("these rules have timers that must go on after a rollback, and version %d is still on probation, so earlier rules that lack them could return. "+
			"Wait until it has passed, as `rulebook status` shows", active)
	}
	return err
}

// checkReturn refuses a module that has been a version, if a later one needs timers that it lacks.
func (c *Client) checkReturn(ctx context.Context, module string) error {
	versions, err := c.versions(ctx)
	first := slices.IndexFunc(versions, func(v *api.Version) bool { return v.Module == module })
	if first < 0 || versions[len(versions)-1].Module == module {
		return err
	}
	returning, number, err := c.Describe(ctx, versions[first].Number)
	if err != nil {
		return err
	}
	seen := map[string]bool{module: true}
	for _, v := range slices.Backward(versions[first+1:]) {
		if seen[v.Module] {
			continue
		}
		seen[v.Module] = true
		later, _, err := c.Describe(ctx, v.Number)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(later.Timers, func(t schema.Timer) bool { return !slices.Contains(returning.Timers, t) }) {
			continue
		}
		code, err := c.Download(ctx, v.Number)
		if err == nil {
			err = c.judgeFallback(ctx, number, code, fmt.Sprint("the rules of version ", v.Number))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) judgeFallback(ctx context.Context, version uint32, module []byte, title string) error {
	needs, err := schema.FallbackIn(module)
	if err != nil {
		return &Error{Code: CodeUnsafeFallback, Message: fmt.Sprintf("the section %s of %s is malformed: %v", schema.FallbackSection, title, err)}
	}
	if len(needs.Timers) == 0 {
		return nil
	}
	d, _, err := c.Describe(ctx, version)
	if err != nil {
		return err
	}
	if lacking := needs.Lacking(d); len(lacking) > 0 {
		message := fmt.Sprintf("%s have timers that must go on after a rollback, and those of version %d lack them: %s. %s", title, version, strings.Join(lacking, ", "), needs.Advice)
		return &Error{Code: CodeUnsafeFallback, Message: message}
	}
	return nil
}
