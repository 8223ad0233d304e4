package replica

import (
	"encoding/json"
	"time"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/schema"
)

// termsOf returns what an operator must know to repeat a decision, or nil if its kind says all. The rules are those that it ran under.
func termsOf(body command.Body, rules *schema.Description) map[string]any {
	switch c := body.(type) {
	case command.Activate:
		terms := map[string]any{"module": c.Module.String(), "replaces": c.Replaces, "repair": c.Repair, "keep_old": c.KeepOld, "probation": c.Probation}
		if c.Rises.Expected != "" {
			terms["expect_rise"] = c.Rises.Expected
		}
		if c.At != 0 {
			terms["at"] = time.Unix(0, c.At).UTC()
		}
		return terms
	case command.Rollback:
		return map[string]any{"replaces": c.Replaces}
	case command.Job:
		return termsOfJob(c, rules)
	case command.Revoke:
		return map[string]any{"name": c.Name}
	case command.DropTable:
		return map[string]any{"name": c.Name}
	case command.Trust:
		return map[string]any{"name": c.Name}
	case command.Distrust:
		return map[string]any{"name": c.Name}
	case command.SetQuotas:
		return map[string]any{"records": c.Quotas.Records, "receipts": c.Quotas.Receipts, "long_receipts": c.Quotas.LongReceipts}
	case command.SetRelays:
		return map[string]any{"calls": c.Relays}
	case command.RaiseLevel:
		return map[string]any{"level": c.Level}
	case command.SetVoters:
		return map[string]any{"members": c.Voters.Members}
	case command.SetPatience:
		return map[string]any{"patience": c.Patience}
	}
	return nil
}

func termsOfJob(c command.Job, rules *schema.Description) map[string]any {
	if rules != nil {
		if at, ok := rules.Job(c.Name); ok {
			if args, err := rules.Jobs[at].Args.ToJSON(nil, c.Args); err == nil {
				return map[string]any{"name": c.Name, "id": c.JobID, "args": json.RawMessage(args)}
			}
		}
	}
	return map[string]any{"name": c.Name, "id": c.JobID, "raw_args": c.Args}
}
