package plan

import "slices"

// FormHeader is the gRPC header by which a caller of Rehearse says that it judges all of an account.
// Its value is Form. Release 1.2.0 sends none, and skips the fields that it does not know.
const (
	FormHeader = "rulebook-plan-form"
	Form       = "2"
)

// Overlooked returns a finding in an account that a caller without FormHeader would show no sign of, or would not stop at.
// It is empty if there is none. Such a caller would call the plan passed, so a replica must not give it the account.
func Overlooked(account *Plan) string {
	for _, b := range Judge([]*Plan{account}).Blocks {
		if slices.Contains([]string{MethodBroken, ScheduleVoided, CallsForgotten, TimerFails}, b.Code) {
			return b.Message
		}
	}
	c := &account.Commands
	for _, m := range c.Methods {
		if m.Differ == 0 && slices.ContainsFunc(m.Totals, func(f Flow) bool { return f.Differ > 0 }) {
			return "calls of " + m.Name + " would get the same answers, and move a total by another amount"
		}
	}
	if differ, _ := c.Differences(); differ == 0 && c.Writes != nil && c.Writes.Differ > 0 {
		return "calls would get the same answers, and leave other records"
	}
	return ""
}
