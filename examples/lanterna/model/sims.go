package model

import (
	"slices"
	"strings"
	"sync"
	"time"
)

type sim struct {
	account string
	forget  int64 // when it will be removed; 0 unless it is retired
}

func (s sim) retired() bool { return s.forget != 0 }

// sims are shared by commands that run concurrently.
type sims struct {
	mu     sync.Mutex
	byIMSI map[string]sim
}

func (all *sims) get(imsi string) (sim, bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	s, found := all.byIMSI[imsi]
	return s, found
}

func (all *sims) put(imsi string, s sim) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.byIMSI == nil {
		all.byIMSI = map[string]sim{}
	}
	all.byIMSI[imsi] = s
}

func (all *sims) nextDue() int64 {
	next := int64(never)
	for _, s := range all.byIMSI {
		if s.retired() {
			next = min(next, s.forget)
		}
	}
	return next
}

// forgetSIMs runs the timer forget wherever it is due by a second.
func (l *Ledger) forgetSIMs(by int64) {
	for imsi, s := range l.sims.byIMSI {
		if s.retired() && s.forget <= by {
			l.beginStep(imsi, time.Unix(s.forget, 0), "timer:forget")
			delete(l.sims.byIMSI, imsi)
		}
	}
}

func validIMSI(imsi string) bool {
	return 6 <= len(imsi) && len(imsi) <= 15 && strings.Trim(imsi, "0123456789") == ""
}

func (c *command) swapSIM(args *SwapSIMArgs) Answer {
	decline := func(reason string) Answer { return declined(reason, &SwapSIMReply{}) }
	all := &c.ledger.sims
	var a account
	if reason := c.load(args.Account, &a); reason != "" {
		return decline(reason)
	}
	if !validIMSI(args.IMSI) {
		return decline("bad_imsi")
	}
	if s, found := all.get(args.IMSI); found && s.account != args.Account {
		return decline("imsi_taken")
	}
	previous := a.describe(args.Account).IMSI
	if s, _ := all.get(previous); s.account == args.Account {
		all.put(previous, sim{args.Account, c.now + hour})
	}
	all.put(args.IMSI, sim{account: args.Account})
	a.swappedTo = args.IMSI
	c.ledger.store(args.Account, &a)
	return ok(&SwapSIMReply{Previous: previous})
}

func (c *command) lookup(args *LookupArgs) Answer {
	if !validIMSI(args.IMSI) {
		return declined("bad_imsi", &LookupReply{})
	}
	s, found := c.ledger.sims.get(args.IMSI)
	if !found || s.retired() {
		return declined("unknown_imsi", &LookupReply{})
	}
	var a account
	c.ledger.load(s.account, &a)
	return ok(&LookupReply{Account: s.account, Balance: down(a.balance)})
}

// resolve returns a request as it is to run, if it names its account by an IMSI.
func (c *command) resolve(args *CreditControlArgs) (_ *CreditControlArgs, known bool) {
	imsi, byIMSI := strings.CutPrefix(args.Account, "imsi:")
	if !byIMSI || !c.version.HasSteps() {
		return args, true
	}
	s, found := c.ledger.sims.get(imsi)
	resolved := *args
	resolved.Account = s.account
	if !s.retired() {
		return &resolved, found
	}
	resolved.Services = slices.Clone(args.Services)
	for i := range resolved.Services {
		resolved.Services[i].Want = 0
	}
	return &resolved, args.Kind == "update" || args.Kind == "termination"
}
