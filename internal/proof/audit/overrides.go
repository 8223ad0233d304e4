package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/internal/proof/audit/history"
)

// override notes that the history may get a new name, from now until the episode has ended.
func (a *audit) override() {
	a.history.Overrides = append(a.history.Overrides, history.Span{From: a.now(), To: math.MaxInt64})
}

func (a *audit) endOverride() {
	for i, s := range a.history.Overrides {
		a.history.Overrides[i].To = min(s.To, a.now())
	}
}

// wager is a stretch of history that an episode means to lose. It holds only top-ups to accounts of their own,
// so one read tells each one's fate, and all that came before and comes after can still be replayed.
type wager struct {
	name   string // of the history
	from   time.Duration
	safe   uint64 // every member has saved this index
	writes []*history.Command
}

// wager stops the load, and waits until every member holds all that was answered.
func (a *audit) wager() *wager {
	a.stopLoad()
	a.mustRecover("stopping the load")
	safe := a.highest.Load()
	for _, i := range members {
		eventually(patience, func() bool { return a.status(i).Index >= safe })
	}
	time.Sleep(time.Second) // a status may be ahead of its own disk
	return &wager{name: a.status(0).History, from: a.now(), safe: safe}
}

// stake sends top-ups to the replicas, and returns once 1,000 are answered. They go on until stop is called.
func (a *audit) stake(w *wager, replicas []int) (stop func()) {
	var sending sync.WaitGroup
	answers := make(chan struct{}, 1000)
	end := a.repeat(func(random *rand.Rand) {
		c, i := a.loose(), replicas[random.IntN(len(replicas))]
		w.writes = append(w.writes, c)
		sending.Go(func() {
			if a.attempt(c, i, true).Answer != nil {
				select {
				case answers <- struct{}{}:
				default:
				}
			}
		})
		time.Sleep(time.Millisecond)
	})
	if !eventually(patience/2, func() bool { return len(answers) == cap(answers) }) {
		a.fail("majority", "%v gave only %d answers", names(replicas), len(answers))
	}
	return func() { end(); sending.Wait() }
}

// fates reads the account of each command, and returns those that exist.
func (a *audit) fates(replicas []int, writes []*history.Command) (found map[string]history.Reply) {
	reads, found := make([]*history.Command, len(writes)), map[string]history.Reply{}
	for i, c := range writes {
		reads[i] = a.command("read", history.Args{Account: c.Args.Account})
	}
	a.insistAt(replicas, reads)
	for _, read := range reads {
		if reply := read.Answer().Reply; reply.Found {
			found[read.Args.Account] = reply
		}
	}
	return found
}

// bitFlip leaves the latest answers on four disks, and kills everything. One of the four returns with the end of its log harmed,
// beside the three that never had them. It must own up, and vouch must refuse, unless nothing is lost.
func (a *audit) bitFlip() {
	for _, how := range []string{"flip", []string{"cut", "zero", "remove"}[a.random.IntN(3)]} {
		order, w := a.random.Perm(len(voters)), a.wager()
		harmed, four, witnesses := order[3], order[:4], slices.Concat(order[4:], observers)
		heal := a.isolate("both", order[:3]...)
		stop := a.stake(w, order[3:])
		if how == "flip" { // the others could leave no trace of the last 100 ms, which is not promised
			a.kill(members...)
		}
		stop()
		time.Sleep(time.Second)
		a.kill(members...)
		a.Net.Break(members...)
		heal()
		a.did("damage", harmed)
		a.say("  %s", must(a.replicas[harmed].DamageTail(how, a.random)))
		end := a.silent(members...)
		a.start(four...)
		for _, i := range four {
			eventually(patience, func() bool { return strings.Contains(a.status(i).Reason, "vouch") })
		}
		s, _ := a.operator.Status(context.Background(), roster[harmed])
		a.say("  %s says %q, with the doubt %v", s.Name, s.Reason, s.Doubt)
		if s.Doubt != nil {
			err := a.cli(nil, "vouch", "--yes", "--accept-loss", "--timeout", "10s")
			if err == nil || !strings.Contains(strings.ReplaceAll(err.Error(), ",", ""), fmt.Sprint(s.Doubt.From)) || len(s.Alarms) == 0 {
				a.fail("doubt", "%v must raise an alarm, and vouch refuse and name its index: %q, %v", s.Doubt, s.Alarms, err)
			}
		}
		end()
		lost := a.vouchWrongly(w, four)
		if len(lost) > 0 && (s.Doubt == nil || lost[0].Answer().Index < s.Doubt.From) {
			a.fail("doubt", "%d answers are lost, from index %d on, and %s had said %v", len(lost), lost[0].Answer().Index, s.Name, s.Doubt)
		}
		a.reckon(w, lost, witnesses, func() { a.start(witnesses...) })
	}
}

// wreck is like bitFlip, for any file of the disk, and uses no force. If vouch goes ahead, or once the others are back, no answer may be missing.
func (a *audit) wreck() {
	for range 6 {
		order, w := a.random.Perm(len(voters)), a.wager()
		harmed, four, witnesses := order[3], order[:4], slices.Concat(order[4:], observers)
		heal := a.isolate("both", order[:3]...)
		stop := a.stake(w, order[3:])
		if a.random.IntN(2) == 0 {
			a.startSnapshots(harmed)()
		}
		stop()
		time.Sleep(time.Second)
		a.kill(members...)
		a.Net.Break(members...)
		heal()
		a.did("damage", harmed)
		a.say("  %s", must(a.replicas[harmed].Damage(a.random)))
		a.excuse(exits, harmed)
		a.start(four...)
		time.Sleep(3 * time.Second)
		a.override()
		err := a.cli(nil, "vouch", "--yes", "--accept-loss", "--timeout", "10s")
		a.say("  vouch: %.300v", err)
		if err == nil {
			found := a.fates(four, w.writes)
			if i := slices.IndexFunc(w.writes, func(c *history.Command) bool { return c.Answer() != nil && !found[c.Args.Account].Found }); i >= 0 {
				a.fail("doubt", "vouch did not refuse, and index %d is lost", w.writes[i].Answer().Index)
			}
		}
		a.start(witnesses...)
		if !a.replicas[harmed].Running() {
			a.did("refused its disk", harmed)
			a.wipe(harmed)
			a.start(harmed)
		}
		a.mustRecover("a damaged disk")
		a.stopLoad = a.startLoad()
	}
}

// encore vouches twice for copies of the same disks, and writes in between. The two histories that begin at one index must have different names.
// The second time one disk keeps the first of them, and returns with it.
func (a *audit) encore() {
	for _, rivals := range []int{0, 1} {
		order, w := a.random.Perm(len(voters)), a.wager()
		first, second := order[:4], order[rivals:][:4]
		a.kill(members...)
		for _, i := range first {
			copyDisk(a.replicas[i], ".lie")
		}
		a.start(first...)
		a.override()
		a.did("vouch", first...)
		eventually(patience, func() bool {
			return a.cli(nil, "vouch", "--yes", "--accept-loss", "--force", "--timeout", "10s") == nil || a.status(first[0]).State == "serving"
		})
		stop := a.stake(w, first)
		w.name = a.status(first[0]).History
		stop()
		a.kill(first...)
		a.Net.Break(members...)
		a.did("old disk", first[rivals:]...)
		for _, i := range first[rivals:] {
			check(a.replicas[i].ReplaceDisk(a.replicas[i].Dir + ".lie"))
		}
		a.start(second...)
		lost, witnesses := a.vouchWrongly(w, second), slices.Concat(others(second), observers)
		if rivals == 0 { // no disk is left to list them
			a.writeOff(w, lost)
			lost = nil
		}
		a.reckon(w, lost, witnesses, func() { a.start(witnesses...) })
	}
}

// perjury vouches for a disk that is an old copy, beside three that missed the latest answers.
// Those that hold the answers are dead the first time. The second time they live on, cut off, and have written snapshots.
func (a *audit) perjury() {
	for _, alive := range []bool{false, true} {
		order, w := a.random.Perm(len(voters)), a.wager()
		liar, four, witnesses := a.replicas[order[3]], order[:4], slices.Concat(order[4:], observers)
		copyDisk(liar, ".lie")
		heal := a.isolate("both", order[:3]...)
		stop := a.stake(w, order[3:])
		if alive {
			a.startSnapshots(order[4], observers[0])()
		}
		a.kill(four...)
		stop()
		back := func() { a.start(witnesses...) }
		if !alive {
			a.kill(witnesses...)
		}
		a.Net.Break(members...)
		heal()
		if alive {
			between(four, witnesses, a.Net.Cut)
			back = func() { between(four, witnesses, a.Net.Mend) }
		}
		a.did("old disk", order[3])
		check(liar.ReplaceDisk(liar.Dir + ".lie"))
		a.start(four...)
		a.reckon(w, a.vouchWrongly(w, four), witnesses, back)
	}
}

// vouchWrongly vouches for four voters whatever they have lost, and returns the answered writes that are gone, in order.
func (a *audit) vouchWrongly(w *wager, four []int) (lost []*history.Command) {
	a.override()
	a.did("vouch wrongly", four...)
	a.highest.Store(w.safe)
	vouch := func() error { return a.cli(nil, "vouch", "--yes", "--accept-loss", "--force", "--timeout", "10s") }
	if a.replicas[others(four)[0]].Running() { // the command would find the others, and refuse
		vouch = func() (err error) {
			for _, i := range four {
				err = errors.Join(err, a.operator.VouchByForce(context.Background(), roster[i]))
			}
			return err
		}
	}
	var err error
	if !eventually(patience, func() bool { err = vouch(); return err == nil || a.answers(four[0]) }) {
		a.fail("vouch", "%v", err)
	}
	found := a.fates(four, w.writes)
	for _, c := range w.writes {
		if c.Answer() != nil && !found[c.Args.Account].Found {
			lost = append(lost, c)
		}
	}
	slices.SortFunc(lost, func(c, d *history.Command) int { return int(c.Answer().Index - d.Answer().Index) })
	name := a.status(four[0]).History
	a.say("  history %s became %s, and lost %d of %d writes", w.name, name, len(lost), len(w.writes))
	if name == w.name {
		a.fail("history", "a vouch kept the name %s", name)
	}
	for _, c := range w.writes {
		if len(lost) > 0 && c.Answer() != nil && c.Answer().Index > lost[0].Answer().Index && found[c.Args.Account].Found {
			a.fail("history", "index %d was kept, and %d was lost", c.Answer().Index, lost[0].Answer().Index)
			break
		}
	}
	return lost
}

// loss is what `rulebook lost --json` prints.
type loss struct {
	Commands []struct {
		Index           uint64
		Caller, Outcome string
		Args            history.Args
		Reply           history.Reply
	}
}

// reckon brings back, under load, the replicas that hold the old history. Each must halt or catch up. Together they must list every
// lost answer as it was given, and nothing that was kept. Then they rejoin, and the lost writes must never be seen again.
func (a *audit) reckon(w *wager, lost []*history.Command, witnesses []int, bringBack func()) {
	a.stopLoad = a.startLoad()
	bringBack()
	unlisted, kept := map[uint64]*history.Command{}, map[uint64]bool{}
	for _, c := range w.writes {
		kept[c.Args.Token] = c.Answer() != nil && !slices.Contains(lost, c)
	}
	for _, c := range lost {
		unlisted[c.Args.Token] = c
	}
	var parted []int
	for _, i := range witnesses {
		if !eventually(patience, func() bool { return a.status(i).Parted || a.answers(i) }) {
			a.fail("parted", "it neither halts nor catches up: %+v", a.status(i))
		}
		if a.status(i).Parted {
			parted = append(parted, i)
		}
	}
	a.did("parted", parted...)
	end := a.silent(parted...)
	if len(parted) > 0 { // a restart must not make it forget
		a.kill(parted[0])
		a.start(parted[0])
	}
	for _, i := range parted {
		if !eventually(patience/2, func() bool { s := a.status(i); return s.Parted && s.State == "halted" && len(s.Alarms) > 0 }) {
			a.fail("parted", "it has not halted with an alarm: %+v", a.status(i))
		}
		var list loss
		if err := a.cli(&list, "lost", roster[i], "--addr", a.Address(i), "--timeout", "1m"); err != nil {
			a.fail("lost", "%v", err)
		}
		a.say("  %s lists %d lost commands", roster[i], len(list.Commands))
		for _, l := range list.Commands {
			c := unlisted[l.Args.Token]
			if kept[l.Args.Token] || c != nil && (l.Index != c.Answer().Index || l.Caller != "caller" ||
				l.Outcome != "" && (l.Outcome != c.Answer().Outcome || l.Reply != c.Answer().Reply)) {
				a.fail("lost", "%s lists %+v, which was kept, or answered otherwise", roster[i], l)
				break
			}
			delete(unlisted, l.Args.Token)
		}
	}
	a.mustBeDropped(unlisted, witnesses)
	a.mustServe("some replicas hold another history")
	end()
	for _, i := range parted {
		args := []string{"rejoin", roster[i], "--yes"}
		if slices.Contains(observers, i) {
			args = append(args, "--addr", a.Address(i))
		}
		if err := a.cli(nil, args...); err != nil {
			a.fail("rejoin", "%v", err)
		}
		if aside, _ := filepath.Glob(a.replicas[i].Data() + "/history-*"); len(aside) == 0 {
			a.fail("rejoin", "%s has not kept its old data", roster[i])
		}
	}
	a.mustRecover("rejoining")
	a.writeOff(w, lost)
}

// mustBeDropped requires the lost answers that no halted replica lists to be in the files of those that caught up.
func (a *audit) mustBeDropped(unlisted map[uint64]*history.Command, witnesses []int) {
	var text []byte
	for _, i := range witnesses {
		paths, _ := filepath.Glob(a.replicas[i].Data() + "/dropped-*.json")
		for _, path := range paths {
			text = append(text, must(os.ReadFile(path))...)
		}
	}
	for _, c := range unlisted {
		if !strings.Contains(string(text), `"`+c.Args.Account+`"`) {
			a.fail("lost", "%d lost answers are in no list, and %+v of %+v is in no file either", len(unlisted), *c.Answer(), c.Args)
			return
		}
	}
}

// writeOff turns the lost answers into refusals, and drops what statuses said of the history that held them.
func (a *audit) writeOff(w *wager, lost []*history.Command) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, c := range lost {
		got := &c.Attempts[0]
		got.Code, got.Message, got.Answer = "lost", fmt.Sprintf("%+v", *got.Answer), nil
	}
	a.history.Statuses = slices.DeleteFunc(slices.Clone(a.history.Statuses), func(s history.Status) bool {
		return s.History == w.name && s.At > w.from && s.Index > w.safe
	})
}

// salvage loses two sites in the middle of writing, and restores what the third holds as another cluster.
// That must have every answer up to the index that it names, and no later one. The survivors must be none the worse.
func (a *audit) salvage() {
	w := a.wager()
	survivors := [][]int{{0, 1, 2}, {3, 4}, {5, 6}}[a.random.IntN(3)]
	stop := a.stake(w, voters)
	shown := a.status(survivors[0]).Index
	time.Sleep(time.Second) // a status may be ahead of its own disk
	a.kill(slices.Concat(others(survivors), observers)...)
	stop()
	if a.random.IntN(2) == 0 {
		a.kill(survivors...)
		a.start(survivors...)
	}
	var saved backup
	var err error
	file := filepath.Join(*dir, fmt.Sprint(w.safe, ".salvage"))
	a.did("salvage", survivors...)
	eventually(patience/3, func() bool { err = a.cli(&saved, "salvage", file); return err == nil })
	a.start(slices.Concat(others(survivors), observers)...)
	a.mustRecover("a salvage")
	defer func() { a.stopLoad = a.startLoad() }()
	if a.say("  %+v", saved); err != nil || saved.Index < shown {
		a.fail("salvage", "%+v should hold index %d: %v", saved, shown, err)
		return
	}
	probes := slices.Clone(w.writes)
	for _, key := range accountKeys()[:2000] {
		probes = append(probes, &history.Command{Args: history.Args{Account: key}})
	}
	b, end := a.annex("restore", file)
	defer end()
	want, got := a.fates(members, probes), b.fates(voters, probes)
	for _, c := range probes {
		is, should := got[c.Args.Account], want[c.Args.Account]
		if c.Answer() != nil && c.Answer().Index > saved.Index {
			should = history.Reply{}
		}
		if is.Now = should.Now; is != should && !c.InDoubt() {
			a.fail("salvage", "at index %d, %s is %+v, and should be %+v", saved.Index, c.Args.Account, is, should)
			break
		}
	}
	if name := b.status(0).History; name == w.name {
		a.fail("history", "a restore kept the name %s", name)
	}
}
