package cli

import (
	"fmt"
	"os"
	"time"

	"example.com/rulebook/client"
)

// progress shows an upgrade's phases on standard error. On a terminal each
// phase keeps rewriting one line, and elsewhere it adds one now and then.
type progress struct {
	terminal bool
	phase    client.Phase
	line     string
	shownAt  time.Time
	// The migration's pace is measured from its first report.
	since time.Time
	from  uint64
}

const (
	logEvery = 2 * time.Second
	redraw   = "\r\x1b[K"
)

// A ticker shows one line of progress on standard error. On a terminal it rewrites that, and elsewhere it adds one now and then.
type ticker struct {
	terminal bool
	shownAt  time.Time
}

func (t *ticker) due() bool {
	if t.terminal {
		return time.Since(t.shownAt) >= pollEvery
	}
	return time.Since(t.shownAt) >= logEvery
}

func (t *ticker) show(line string) {
	if t.shownAt = time.Now(); t.terminal {
		fmt.Fprint(os.Stderr, redraw, line)
	} else {
		fmt.Fprintln(os.Stderr, line)
	}
}

func (t *ticker) clear() {
	if t.terminal {
		fmt.Fprint(os.Stderr, redraw)
	}
}

func newProgress() *progress { return &progress{terminal: isTerminal(os.Stderr)} }

func (g *progress) update(p client.Progress) {
	now := time.Now()
	if p.Phase == client.Scheduled {
		return
	}
	if p.Phase == client.Done {
		if g.phase != client.Migrating {
			return
		}
		p.Phase = client.Migrating // that line should end at 100%
	}
	if p.Phase != g.phase {
		if g.phase == client.Staging { // the cluster may have had the module already
			g.line = g.text(client.Progress{Phase: client.Staging, Staged: p.Size, Size: p.Size}, now)
		}
		g.end()
		g.phase, g.since, g.from, g.shownAt = p.Phase, now, p.Converted, now
	}
	g.line = g.text(p, now)
	switch {
	case g.terminal:
		fmt.Fprint(os.Stderr, redraw, g.line)
	case p.Phase == client.Active || now.Sub(g.shownAt) >= logEvery:
		g.end()
		g.shownAt = now
	}
}

// end writes the latest line for good.
func (g *progress) end() {
	if g.line == "" {
		return
	}
	if g.terminal {
		fmt.Fprint(os.Stderr, redraw)
	}
	fmt.Fprintln(os.Stderr, g.line)
	g.line = ""
}

func (g *progress) text(p client.Progress, now time.Time) string {
	return fmt.Sprintf("%-10s %s", p.Phase, g.describe(p, now))
}

func (g *progress) describe(p client.Progress, now time.Time) string {
	switch p.Phase {
	case client.Staging:
		return fmt.Sprintf("%s of %s bytes", count(uint64(p.Staged)), count(uint64(p.Size)))
	case client.Compiling:
		return fmt.Sprintf("%d of %d voters are ready", p.Ready, p.Voters)
	case client.Rehearsing:
		if p.Total == 0 {
			return "on the live state"
		}
		return share(p.Converted, p.Total)
	case client.Active:
		return fmt.Sprintf("version %d, after index %s", p.Version, count(p.Index))
	case client.Waiting:
		if p.Total == 0 {
			return "for the version that it replaces"
		}
		return "for an earlier migration: " + g.migration(p, now)
	}
	return g.migration(p, now)
}

func (g *progress) migration(p client.Progress, now time.Time) string {
	text := share(p.Converted, p.Total)
	if p.Stuck > 0 {
		text += fmt.Sprintf(", %s stuck", count(p.Stuck))
	}
	if p.Paused {
		return text + ", paused"
	}
	if settled := p.Converted + p.Stuck; p.Converted > g.from && settled < p.Total {
		left := float64(now.Sub(g.since)) * float64(p.Total-settled) / float64(p.Converted-g.from)
		text += fmt.Sprintf(", about %v left", max(time.Duration(left), time.Second).Round(time.Second))
	}
	return text
}
