package model

import (
	"hash/fnv"
	"time"
)

// Apply runs one command, logged at the given time, and returns what it must answer.
func (l *Ledger) Apply(at time.Time, args Args) Answer {
	c := command{ledger: l, version: l.version, now: at.Unix()}
	switch args := args.(type) {
	case *OpenArgs:
		return c.open(args)
	case *BalanceArgs:
		return c.balance(args)
	case *TopupArgs:
		return c.topup(args)
	case *ChargeArgs:
		return c.charge(args)
	case *UsageArgs:
		return c.usage(args)
	case *BuyArgs:
		return c.buy(args)
	case *TransferArgs:
		return c.transfer(args)
	case *RefundArgs:
		return c.refund(args)
	case *AccountArgs:
		return c.account(args)
	case *ProvisionArgs:
		return c.provision(args)
	case *CreditControlArgs:
		return c.creditControl(args)
	case *QuoteArgs:
		if l.version.Number >= 2 {
			return c.quote(args)
		}
	}
	return Answer{Outcome: Refused, Reason: "unknown_method"}
}

// A command is one call in progress. Its steps return the reason to decline, or "" to go on.
type command struct {
	ledger  *Ledger
	version Version
	now     int64
	stored  int64 // the account's balance before the command, in millionths, for a declined reply
}

func (c *command) load(name string, a *account) string {
	if len(name) < 1 || len(name) > 32 {
		return "bad_account"
	}
	if !c.ledger.load(name, a) {
		return "unknown_account"
	}
	return ""
}

// start loads and tidies the command's account.
func (c *command) start(name string, a *account) string {
	if reason := c.load(name, a); reason != "" {
		return reason
	}
	c.stored = down(a.balance)
	a.tidy(c.now)
	return ""
}

// charged is the millionths by which the command has lowered the visible balance.
func (c *command) charged(a *account) int64 { return c.stored - down(a.balance) }

// trips reports whether a command that would be ok meets the bad variant's defect.
func (c *command) trips(name string, x uint64) bool {
	if !c.version.Bad {
		return false
	}
	h := fnv.New32a()
	h.Write([]byte(name))
	return (uint64(h.Sum32())+x)%997 == 0
}

func ok(reply any) Answer { return Answer{Outcome: OK, Reply: reply} }

func declined(reason string, reply any) Answer {
	return Answer{Outcome: Declined, Reason: reason, Reply: reply}
}

func failed() Answer { return Answer{Outcome: Failed} }
