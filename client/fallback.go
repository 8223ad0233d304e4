package client

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api"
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
	return u.client.checkReturn(ctx, u.Module)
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
