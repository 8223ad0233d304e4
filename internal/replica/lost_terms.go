package replica

import (
	"encoding/json"
	"time"

	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/schema"
)

// termsOf returns what an operator must know to repeat a decision, or nil if its kind says all. The rules are those that it ran under.
func termsOf(c *machine.Command, rules *schema.Description) map[string]any {
	switch c.Kind {
	case machine.Activate:
		terms := map[string]any{"module": c.Module.String(), "replaces": c.Replaces, "repair": c.Repair, "keep_old": c.KeepOld, "probation": c.Probation}
		if c.Rises.Expected != "" {
			terms["expect_rise"] = c.Rises.Expected
		}
		if c.At != 0 {
			terms["at"] = time.Unix(0, c.At).UTC()
		}
		return terms
	case machine.Rollback:
		return map[string]any{"replaces": c.Replaces}
	case machine.Job:
		return termsOfJob(c, rules)
	case machine.Revoke, machine.DropTable, machine.Trust, machine.Distrust:
		return map[string]any{"name": c.Name}
	case machine.SetQuotas:
		return map[string]any{"records": c.Quotas.Records, "receipts": c.Quotas.Receipts, "long_receipts": c.Quotas.LongReceipts}
	case machine.SetRelays:
		return map[string]any{"calls": c.Relays}
	case machine.RaiseLevel:
		return map[string]any{"level": c.Level}
	case machine.SetVoters:
		return map[string]any{"members": c.Voters.Members}
	case machine.SetPatience:
		return map[string]any{"patience": c.Patience}
	}
	return nil
}

func termsOfJob(c *machine.Command, rules *schema.Description) map[string]any {
	if rules != nil {
		if at, ok := rules.Job(c.Name); ok {
			if args, err := rules.Jobs[at].Args.ToJSON(nil, c.Args); err == nil {
				return map[string]any{"name": c.Name, "id": c.JobID, "args": json.RawMessage(args)}
			}
		}
	}
	return map[string]any{"name": c.Name, "id": c.JobID, "raw_args": c.Args}
}
