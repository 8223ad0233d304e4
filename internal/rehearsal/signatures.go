package rehearsal

import (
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
		}
		if s != (plan.Signature{Method: before.Name}) {
			changes = append(changes, s)
		}
	}
	return changes
}

func textOrNone(err error) string {
	if err == nil {
		return ""
	}
	return firstLine([]byte(err.Error()))
}
