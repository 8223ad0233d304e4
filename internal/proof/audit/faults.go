package main

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/audit/mesh"
	"example.com/rulebook/internal/proof/rig"
)

// patience is how long anything may take. It tells stuck from slow, and measures no speed.
const patience = 90 * time.Second

// Replicas go by their places in the roster. A run of upgrades has no observers, and a remote cluster brings its own.
var (
	roster    = mesh.Names
	voters    = []int{0, 1, 2, 3, 4, 5, 6}
	observers = []int{7, 8, 9, 10, 11}
	members   = slices.Concat(voters, observers)
)

func seatNine() {
	mesh.SeatNine()
	roster, voters, observers = mesh.Names, []int{0, 1, 2, 3, 4, 5, 6, 7, 8}, []int{9, 10, 11, 12, 13}
	members = slices.Concat(voters, observers)
}

func names(replicas []int) (list []string) {
	for _, i := range replicas {
		list = append(list, roster[i])
	}
	return list
}

// others returns the voters that are not among the replicas.
func others(replicas []int) []int {
	return slices.DeleteFunc(slices.Clone(voters), func(i int) bool { return slices.Contains(replicas, i) })
}

// siteOf returns the voters at a replica's site.
func siteOf(replica int) []int {
	return slices.DeleteFunc(slices.Clone(voters), func(i int) bool { return roster[i][0] != roster[replica][0] })
}

func (a *audit) shuffled(replicas []int) (order []int) {
	for _, at := range a.random.Perm(len(replicas)) {
		order = append(order, replicas[at])
	}
	return order
}

// lineup returns the voters in random order, but with the leader first.
func (a *audit) lineup() []int {
	order := a.shuffled(voters)
	if at := slices.IndexFunc(order, func(i int) bool { return a.status(i).Role == "leader" }); at > 0 {
		order[0], order[at] = order[at], order[0]
	}
	return order
}

// minority returns one to three replicas, or four of nine, more often than not with the leader.
func (a *audit) minority() []int {
	return a.lineup()[a.random.IntN(3)/2:][:min(1+a.random.IntN(mesh.Size/2+1), mesh.Size/2)]
}

// linger waits for a random time below the limit.
func (a *audit) linger(limit time.Duration) {
	time.Sleep(time.Duration(a.random.Int64N(int64(limit))))
}

func (a *audit) start(replicas ...int) {
	a.say("  start %v", names(replicas))
	for _, i := range replicas {
		cores := 1 + a.random.IntN(4)
		if a.gentle.Load() {
			cores = max(cores, 2)
		}
		a.boot(i, cores)
	}
}

// boot starts one replica on so many cores.
func (a *audit) boot(replica, cores int) {
	a.Net.SetDead(replica, false)
	if v := a.volumes[replica]; v != nil && v.idle {
		v.sync()
		v.idle = false
	}
	if !a.replicas[replica].Running() {
		a.cores[replica] = cores
	}
	a.booting.Lock()
	defer a.booting.Unlock()
	check(a.replicas[replica].Start(cores))
}

func (a *audit) signal(fault string, signal syscall.Signal, replicas ...int) {
	for _, i := range replicas {
		a.replicas[i].Signal(signal)
	}
	a.did(fault, replicas...)
}

// freeze pauses replicas, and returns once they stand still. On a busy machine they run on for a while after the signal.
func (a *audit) freeze(replicas ...int) {
	for _, i := range replicas {
		check(a.replicas[i].Freeze())
	}
	a.did("pause", replicas...)
}

func (a *audit) processes(replicas []int) (list []*rig.Process) {
	for _, i := range replicas {
		list = append(list, a.replicas[i])
	}
	return list
}

// kill cuts the power, so that voters lose their witnesses and cannot tell whether their disks are old.
// About half of the machines die in silence, as real ones do.
func (a *audit) kill(replicas ...int) {
	for _, i := range replicas {
		if a.deaths.IntN(2) == 0 {
			a.Net.SetDead(i, true)
			a.did("hush", i)
		}
	}
	a.killAloud(replicas...)
}

// killInSilence is a kill of which the other voters see no sign.
func (a *audit) killInSilence(replicas ...int) {
	for _, i := range replicas {
		a.Net.SetDead(i, true)
	}
	a.did("hush", replicas...)
	a.killAloud(replicas...)
}

// killAloud is a kill that lets the others see the connections close.
func (a *audit) killAloud(replicas ...int) {
	check(rig.PowerCut(a.processes(replicas)...))
	a.did("kill", replicas...)
	for _, i := range replicas {
		if v := a.volumes[i]; v != nil {
			a.count(map[bool]string{true: "power cut", false: "power cut that spared the test file"}[v.cut(a.deaths)], 1)
		}
	}
}

func (a *audit) mountVolumes() {
	a.volumes = map[int]*volume{}
	for _, i := range voters {
		if *images != "" {
			a.volumes[i] = newVolume(a.replicas[i])
		}
	}
}

func (a *audit) removeVolumes() {
	for _, v := range a.volumes {
		v.remove()
	}
	clear(a.volumes)
}

// settle makes what the audit has done to a replica's disk outlast a power cut.
func (a *audit) settle(replica int) {
	if v := a.volumes[replica]; v != nil {
		v.sync()
	}
}

// slay kills only the processes. Their machines stay up, so voters keep their witnesses.
func (a *audit) slay(replicas ...int) {
	rig.Crash(a.processes(replicas)...)
	a.did("slay", replicas...)
}

// terminate stops replicas as an operator would. Their machines stay up, so voters keep their witnesses.
func (a *audit) terminate(replicas ...int) {
	for _, i := range replicas {
		a.excuseIfUnborn(a.replicas[i])
	}
	a.signal("stop", syscall.SIGTERM, replicas...)
	for _, i := range replicas {
		if !a.replicas[i].Gone(patience) {
			a.fail("stop", "%s ignores SIGTERM", roster[i])
			a.kill(i)
		}
	}
}

func (a *audit) wipe(replicas ...int) {
	a.did("wipe", replicas...)
	for _, i := range replicas {
		check(os.RemoveAll(a.replicas[i].Data()))
		a.settle(i)
	}
}

// flip turns on a switch of the fault build, and returns what turns it off.
func (a *audit) flip(name string, replicas ...int) (undo func()) { return a.set(name, "", replicas...) }

// set is flip for a switch that takes a value.
func (a *audit) set(name, value string, replicas ...int) (undo func()) {
	if *plain {
		check(fmt.Errorf("the fault %s needs a run without -plain", name))
	}
	a.did(name, replicas...)
	for _, i := range replicas {
		check(os.WriteFile(a.replicas[i].Switch(name), []byte(value), 0o644))
	}
	return func() {
		for _, i := range replicas {
			check(os.RemoveAll(a.replicas[i].Switch(name)))
		}
	}
}

// silent records that the replicas must answer nothing new, until end is called.
func (a *audit) silent(replicas ...int) (end func()) {
	from := a.now()
	return func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		for _, i := range replicas {
			a.history.Cuts = append(a.history.Cuts, history.Cut{Replica: roster[i], From: from, To: a.now()})
		}
	}
}

// isolate cuts a minority off from the other voters: "both" ways, or so that it is only "deaf" or only "mute".
func (a *audit) isolate(how string, replicas ...int) (heal func()) {
	each := func(do func(from, to int)) {
		for _, in := range replicas {
			for _, out := range others(replicas) {
				if how != "deaf" {
					do(in, out)
				}
				if how != "mute" {
					do(out, in)
				}
			}
		}
	}
	each(a.Net.Cut)
	a.did("isolate "+how, replicas...)
	end := a.silent(replicas...)
	return func() {
		end()
		each(a.Net.Mend)
		a.say("  heal %v", names(replicas))
	}
}

// mustServe requires a new write to be answered.
func (a *audit) mustServe(while string) {
	from := a.now()
	if a.insist(a.probe("topup", 1), patience/2) {
		a.say("  answered after %v", (a.now() - from).Round(time.Millisecond))
		return
	}
	a.fail("majority", "no answer while %s", while)
	a.showStatus()
}

func (a *audit) showStatus() {
	for _, i := range members {
		a.say("  %s: %+v", roster[i], a.status(i))
	}
}

// whole waits until every member answers.
func (a *audit) whole() bool {
	waiting := slices.Concat(voters, observers)
	return eventually(patience, func() bool {
		waiting = slices.DeleteFunc(waiting, a.answers)
		return len(waiting) == 0
	})
}

func (a *audit) answers(replica int) bool {
	return a.attempt(a.probe("read", 0), replica, true).Answer != nil
}

// mustRecover requires every member to answer again, with no help. If they do not, it restarts them so that the run can go on.
func (a *audit) mustRecover(after string) {
	if a.whole() {
		return
	}
	a.fail("recovery", "not all members answer after %s", after)
	a.showStatus()
	if a.remote() {
		return
	}
	a.kill(members...)
	a.start(members...)
	if !a.whole() {
		a.fail("recovery", "nor after a restart of all")
	}
}

// between does something to the links between two groups, both ways.
func between(one, other []int, do func(from, to int)) {
	for _, i := range one {
		for _, j := range other {
			do(i, j)
			do(j, i)
		}
	}
}
