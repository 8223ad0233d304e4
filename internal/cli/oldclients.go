package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
)

// checkOldClients refuses rules with parts while a program that could not call them is connected to any replica in reach.
func (t *target) checkOldClients(ctx context.Context) error {
	config, members, err := t.survey(ctx)
	if err != nil {
		return nil // which the upgrade will report, if it lasts
	}
	if all, err := t.withFollowers(ctx, config, members); err == nil {
		members = all
	}
	var names []string
	for _, m := range members {
		if m.Status != nil {
			names = append(names, m.Status.OldClients...)
		}
	}
	if slices.Sort(names); len(names) > 0 {
		return fmt.Errorf("nothing was changed, since these rules have parts, which a Go client of release 1.2.0 or earlier cannot call, and such a one is connected as %s. "+
			"Rebuild those programs first, or pass --force to cut them off", strings.Join(slices.Compact(names), ", "))
	}
	return nil
}
