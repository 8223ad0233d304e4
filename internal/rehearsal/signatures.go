package rehearsal

import (
	"slices"
	"strings"

	"example.com/rulebook/api/plan"
	"example.com/rulebook/internal/schema"
)

// compareSignatures finds what a replay cannot: the log has a call's values, but not how its caller spells or reads them.
func compareSignatures(active, next *schema.Description) (changes []plan.Signature) {
	for _, before := range active.Methods {
		s := plan.Signature{Method: before.Name}
		if after := next.Find(before.Name); after == nil {
			s.Gone = true
		} else {
			s.Argument, s.Reply = textOrNone(schema.LostArgument(before.Args, after.Args)), textOrNone(schema.KeepsReply(before.Reply, after.Reply))
			s.Required = newlyRequired(before.Args, after.Args)
		}
		if s != (plan.Signature{Method: before.Name}) {
			changes = append(changes, s)
		}
	}
	return changes
}

func newlyRequired(before, after *schema.Type) string {
	already := before.RequiredPaths()
	added := slices.DeleteFunc(after.RequiredPaths(), func(path string) bool { return slices.Contains(already, path) })
	return firstLine([]byte(strings.Join(added, ", ")))
}

func textOrNone(err error) string {
	if err == nil {
		return ""
	}
	return firstLine([]byte(err.Error()))
}
