package check

import (
	"errors"

	"example.com/rulebook/examples/lanterna/model"
)

// money checks that it is conserved, from the cluster's answers alone.
type money struct {
	audit    model.Audit
	accounts int
}

func (m *money) add(args model.Args, answer model.Answer, violations *Violations) {
	m.audit.Answer(answer)
	if account, ok := answer.Reply.(*model.AccountReply); ok && answer.Outcome == model.OK {
		m.accounts++
		if err := m.audit.Account(account); err != nil {
			violations.Addf("money", "%s: %v", describe(args), err)
		}
	}
}

func (m *money) merge(other *money) {
	m.audit.Merge(&other.audit)
	m.accounts += other.accounts
}

// finish checks the sums, unless they are uncertain because some write's fate is unknown.
func (m *money) finish(accounts int, uncertain bool, violations *Violations) {
	if m.accounts != accounts {
		violations.Addf("audit", "only %d of %d accounts could be read at the end", m.accounts, accounts)
	} else if err := errors.Join(m.audit.Check(), m.audit.CheckAnswers()); err != nil && !uncertain {
		violations.Addf("money", "%v", err)
	}
}
