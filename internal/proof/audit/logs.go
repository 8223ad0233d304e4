package main

import (
	"os"
	"regexp"

	"example.com/rulebook/internal/proof/rig"
)

// omen is a kind of line that a healthy replica never logs. A replica mends a fork by itself,
// and its callers move on when it dies, so the answers alone would show neither.
type omen struct {
	check string
	line  *regexp.Regexp
	but   *regexp.Regexp // lines that match this too are another omen's
}

var (
	// Where no majority agrees, a replica cannot tell whether it is the one that is wrong.
	disputes = omen{check: "innocent", line: regexp.MustCompile(`.* msg=fork .*no majority got the same results.*`)}
	forks    = omen{check: "innocent", line: regexp.MustCompile(`.* msg=fork .*`), but: disputes.line}
	exits    = omen{check: "exit", line: regexp.MustCompile(`the process ended: (exit status|signal: [^k]).*`)}
	panics   = omen{check: "crash", line: regexp.MustCompile(`(?m)^(panic:|fatal error:|unexpected fault).*`)}
)

type excuse struct {
	omen
	replica *rig.Process
}

// excuse allows replicas such lines until the logs are next checked.
func (a *audit) excuse(o omen, replicas ...int) {
	for _, i := range replicas {
		a.excuses[excuse{o, a.replicas[i]}] = true
	}
}

type logPlace struct {
	replica *rig.Process
	offset  int
}

// excuseIfUnborn lets the SIGTERM that follows kill a replica that has no socket yet, provided that it logs nothing more.
// No program handles signals from its first instruction, and a replica opens its ports before it touches its data.
func (a *audit) excuseIfUnborn(r *rig.Process) {
	if r.Socketless() {
		a.unborn[logPlace{r, int(must(os.Stat(r.Log())).Size())}] = true
	}
}

// checkLogs reads what the replicas have logged since it last did.
func (a *audit) checkLogs() {
	a.checkLogsOf(a.replicas)
	clear(a.excuses)
}

func (a *audit) checkLogsOf(replicas []*rig.Process) {
	for _, r := range replicas {
		text, from := must(os.ReadFile(r.Log())), a.logsRead[r]
		for _, o := range []omen{disputes, forks, exits, panics} {
			for _, at := range o.line.FindAllIndex(text[from:], -1) {
				line := text[from+at[0] : from+at[1]]
				unborn := a.unborn[logPlace{r, from + at[0]}] && string(line) == "the process ended: signal: terminated"
				if !unborn && !a.excuses[excuse{o, r}] && (o.but == nil || !o.but.Match(line)) {
					a.fail(o.check, "%s: %s", r.Log(), line)
				}
			}
		}
		a.logsRead[r] = len(text)
	}
}
