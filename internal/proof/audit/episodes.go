package main

import (
	"context"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"example.com/rulebook/internal/proof/audit/mesh"
)

// episodes each start from a whole cluster, do harm, and undo it.
var episodes = map[string]func(*audit){
	"crash": (*audit).crash, "blackout": (*audit).blackout, "pause": (*audit).pause, "partition": (*audit).partition,
	"tangle": (*audit).tangle, "rolling": (*audit).rolling, "vouch": (*audit).vouch, "overload": (*audit).overload,
	"amnesia": (*audit).amnesia, "rewind": (*audit).rewind, "damage": (*audit).damage, "sickdisk": (*audit).sickDisk,
	"snapshot": (*audit).snapshot, "diverge": (*audit).diverge, "quorum": (*audit).bareQuorum, "rot": (*audit).rot,
	"upgrade": (*audit).harmUpgrade, "migration": (*audit).harmMigration, "stuck": (*audit).stuck, "race": (*audit).race,
	"behind": (*audit).behind, "oldhost": (*audit).oldHost, "hostile": (*audit).hostile, "backup": (*audit).backupMigration,
	"strangers": (*audit).strangers, "misuse": (*audit).misuse, "resolve": (*audit).resolve, "staging": (*audit).staging,
	"rollback": (*audit).rollback, "oldmajority": (*audit).oldMajority, "relay": (*audit).relay, "ghosts": (*audit).ghosts,
	"orphans": (*audit).orphans, "stranded": (*audit).stranded, "parents": (*audit).parents, "deluded": (*audit).deluded,
	"oldobserver": (*audit).oldObserver, "bystanders": (*audit).bystanders, "shed": (*audit).shed, "standby": (*audit).standby,
	"probation": (*audit).probation, "jump": (*audit).jump, "phantom": (*audit).phantom, "noreturn": (*audit).noReturn, "stepback": (*audit).stepBack,
	"schedule": (*audit).schedule, "cancel": (*audit).cancel, "lapse": (*audit).lapse, "queue": (*audit).queue,
	"rehearse": (*audit).rehearse, "crowd": (*audit).crowd, "downgrade": (*audit).downgrade,
	"flap": (*audit).flap, "limp": (*audit).limp, "handover": (*audit).handover, "feeder": (*audit).feeder,
	"sweep": (*audit).sweep, "unsweep": (*audit).unsweep, "mend": (*audit).mend, "leap": (*audit).leap,
	"bare": (*audit).bare, "usurp": (*audit).usurp, "probes": (*audit).probes,
	"rotate": (*audit).rotate, "retire": (*audit).retire, "abandon": (*audit).abandon, "idle": (*audit).idle,
	"thirds": (*audit).thirds, "stammer": (*audit).stammer, "mixup": (*audit).mixUp, "survivors": (*audit).survivors,
	"cramped": (*audit).cramped, "snatch": (*audit).snatch, "dawdle": (*audit).dawdle, "neighbours": (*audit).neighbours,
	"void": (*audit).void, "retreat": (*audit).retreat, "namesake": (*audit).namesake, "unwind": (*audit).unwind,
	"siege": (*audit).siege, "hoard": (*audit).hoard, "bulk": (*audit).bulk,
	"bitflip": (*audit).bitFlip, "perjury": (*audit).perjury, "wreck": (*audit).wreck, "encore": (*audit).encore, "salvage": (*audit).salvage,
	"grants": (*audit).grants, "revoke": (*audit).revoke, "duel": (*audit).duel, "spy": (*audit).spy, "multiplex": (*audit).multiplex,
	"lifetime": (*audit).lifetime, "quotas": (*audit).quotas, "batch": (*audit).batch,
	"late": (*audit).late, "limbo": (*audit).limbo, "twins": (*audit).twins,
	"treacle": (*audit).treacle, "triangle": (*audit).triangle, "crush": (*audit).crush, "diameter": (*audit).diameter,
	"restarts": (*audit).restarts, "excusal": (*audit).excusal, "launder": (*audit).launder, "margin": (*audit).margin, "tumult": (*audit).tumult,
	"eavesdrop": (*audit).eavesdrop, "archive": (*audit).archive, "kafka": (*audit).kafka,
	"bootstrap": (*audit).bootstrap, "detour": (*audit).detour, "relays": (*audit).relays,
	"plant": (*audit).plant, "heartbeat": (*audit).heartbeat, "collide": (*audit).collide, "ambiguity": (*audit).ambiguity,
	"garble": (*audit).garble, "bloat": (*audit).bloat, "interleave": (*audit).interleave, "overdue": (*audit).overdue,
	"laggard": (*audit).laggard, "outcast": (*audit).outcast, "vanish": (*audit).vanish, "figurehead": (*audit).figurehead,
	"premature": (*audit).premature, "echo": (*audit).echo, "haste": (*audit).haste, "linchpin": (*audit).linchpin, "folders": (*audit).folders,
	"skew": (*audit).skew, "gamble": (*audit).gamble, "quarrel": (*audit).quarrel, "squall": (*audit).squall, "fright": (*audit).fright,
	"silence": (*audit).silence, "impatience": (*audit).impatience, "hush": (*audit).hush,
	"sidedoor": (*audit).sideDoor, "canopy": (*audit).canopy, "mildew": (*audit).mildew, "taint": (*audit).taint,
	"midnight": (*audit).midnight, "vigil": (*audit).vigil, "ordeal": (*audit).ordeal, "voyage": (*audit).voyage,
	"noise": (*audit).noise, "starve": (*audit).starve, "flurry": (*audit).flurry, "havoc": (*audit).havoc,
	"latecomers": (*audit).latecomers, "distrust": (*audit).distrust,
}

// open episodes show known issues, and fail. They run only when they are named.
var open = map[string]func(*audit){"reboot": (*audit).reboot, "relapse": (*audit).relapse}

// demanding episodes need more than the rest: versitygw, PostgreSQL, or an idle machine. They too run only when they are named.
var demanding = map[string]func(*audit){"bucket": (*audit).bucket, "mirror": (*audit).mirror, "stopwatch": (*audit).stopwatch}

// amongNine are the episodes of a run with nine voters. Most others count on there being seven.
var amongNine = map[string]func(*audit){
	"spare": (*audit).spare, "silence": (*audit).silence, "impatience": (*audit).impatience, "tumult": (*audit).tumult,
	"crash": (*audit).crash, "blackout": (*audit).blackout, "pause": (*audit).pause, "partition": (*audit).partition,
	"rolling": (*audit).rolling, "stammer": (*audit).stammer, "margin": (*audit).margin, "hush": (*audit).hush,
	"vigil": (*audit).vigil, "ordeal": (*audit).ordeal, "voyage": (*audit).voyage, "batch": (*audit).batch,
}

// runEpisodes shuffles the episodes, and runs them once, or again and again for the length.
func (a *audit) runEpisodes(list []string, length time.Duration) {
	if len(list) == 0 {
		var this, parts int
		must(fmt.Sscanf(*part, "%d/%d", &this, &parts))
		all := slices.Sorted(maps.Keys(episodes))
		for place, i := range rand.New(rand.NewPCG(*seed, 4)).Perm(len(all)) {
			if place%parts+1 == this {
				list = append(list, all[i])
			}
		}
	}
	maps.Copy(episodes, open)
	maps.Copy(episodes, demanding)
	a.copyDisks(members...)
	for until := time.Now().Add(length); ; {
		for _, i := range a.random.Perm(len(list)) {
			if episodes[list[i]] == nil {
				log.Fatalf("choose among the episodes %v", slices.Sorted(maps.Keys(episodes)))
			}
			a.say("episode %s", list[i])
			episodes[list[i]](a)
			a.mustRecover(list[i])
			a.endOverride()
			a.checkLogs()
			if length > 0 && time.Now().After(until) {
				return
			}
		}
		if length == 0 {
			return
		}
	}
}

func (a *audit) crash() {
	down := a.minority()
	a.kill(down...)
	a.mustServe("a minority is dead")
	a.linger(2 * time.Second)
	a.start(down...)
	a.linger(2 * time.Second) // and again, while they recover
	a.kill(down...)
	a.start(down...)
}

// blackout kills all seven while their syncs are slow, and some again as they return.
func (a *audit) blackout() {
	undo := a.flip("slow_disk", a.lineup()[:a.random.IntN(mesh.Size+1)]...)
	a.linger(time.Second)
	a.kill(voters...)
	undo()
	a.start(voters...)
	a.linger(2 * time.Second)
	again := a.random.Perm(mesh.Size)[:1+a.random.IntN(mesh.Size)]
	a.kill(again...)
	a.start(again...)
}

// pause lets a leader wake up deposed, and cut off so that it cannot learn it.
func (a *audit) pause() {
	paused := a.lineup()[:1+a.random.IntN(3)]
	a.signal("pause", syscall.SIGSTOP, paused...)
	a.mustServe("a minority is paused")
	a.linger(3 * time.Second)
	heal := a.isolate("both", paused...)
	a.signal("resume", syscall.SIGCONT, paused...)
	a.linger(2 * time.Second)
	heal()
}

func (a *audit) partition() {
	for _, how := range []string{"both", "deaf", "mute"} {
		heal := a.isolate(how, a.minority()...)
		a.mustServe("a minority is isolated, " + how)
		a.linger(3 * time.Second)
		heal()
		a.mustRecover("a partition")
	}
}

// tangle cuts and slows links at random, but keeps four replicas, without the leader, joined to one another.
func (a *audit) tangle() {
	for round := range 4 {
		core := a.lineup()[3:]
		for _, from := range voters {
			for _, to := range voters {
				a.Net.Mend(from, to)
				a.Net.Lag(from, to, time.Duration(a.random.IntN(15))*time.Millisecond)
				if a.random.IntN(2) == 0 && !(slices.Contains(core, from) && slices.Contains(core, to)) {
					a.Net.Cut(from, to)
				}
			}
		}
		a.did("tangle", others(core)...)
		if round == 2 {
			a.Net.Break(members...)
		}
		a.linger(2 * time.Second)
		a.mustServe("four replicas are joined, and the other links are cut at random")
	}
	for link := range mesh.Size * mesh.Size {
		a.Net.Mend(link/mesh.Size, link%mesh.Size)
	}
}

// rolling stops replicas gracefully: three in turn, and then all at once.
func (a *audit) rolling() {
	order := a.lineup()
	for _, group := range [][]int{order[:1], order[1:3], voters} {
		a.terminate(group...)
		a.start(group...)
		a.mustRecover("a graceful stop")
	}
}

// vouch restarts three, which no word can help, and then a fourth, which must wait for it.
func (a *audit) vouch() {
	order := a.random.Perm(mesh.Size)
	vouch := func() error {
		args := []string{"vouch", "--yes", "--accept-loss", "--timeout", "10s", "--credentials", a.home + "/operator"}
		if slices.ContainsFunc(order[:4], a.torn) {
			args = append(args, "--force")
		}
		_, err := a.Run(args...)
		return err
	}
	a.kill(voters...)
	end := a.silent(members...)
	a.start(order[:3]...)
	time.Sleep(2 * time.Second)
	if vouch() == nil {
		a.fail("vouch", "it succeeded with three replicas")
	}
	a.start(order[3])
	time.Sleep(4 * time.Second)
	end()
	a.did("vouch", order[:4]...)
	a.override()
	if !eventually(patience/2, func() bool { return vouch() == nil || a.answers(order[0]) }) {
		a.fail("vouch", "%v", vouch())
	}
	a.mustServe("four replicas are vouched for")
	a.start(order[4:]...)
}

// torn reports whether a kill has left a replica in doubt about its last write. That write was never
// synced, so accepting its loss must lose no answer. A kill may never leave a disk damaged.
func (a *audit) torn(replica int) bool {
	s, err := a.operator.Status(context.Background(), roster[replica])
	if err == nil && s.Doubt != nil && s.Doubt.Damaged {
		a.fail("vouch", "after a mere kill, %s says that %v", roster[replica], s.Doubt)
	}
	return err == nil && s.Doubt != nil
}

// thirds splits the three sites in a sweep, so that none has a majority, and then joins each pair without the third.
// Every majority must take over from one that it has only one site in common with.
func (a *audit) thirds() {
	var waits []func() error
	bySite := [][]int{{0, 1, 2}, {3, 4}, {5, 6}}
	for _, s := range a.random.Perm(len(bySite)) {
		a.sweeping(&waits)
		one, other := bySite[(s+1)%3], bySite[(s+2)%3]
		heal := a.isolate("both", bySite[s]...)
		between(one, other, a.Net.Cut)
		a.did("split", slices.Concat(one, other)...)
		end := a.silent(members...)
		a.linger(3 * time.Second)
		end()
		between(one, other, a.Net.Mend)
		a.mustServe("two sites are joined again")
		a.linger(time.Second)
		heal()
	}
	a.mustAllSucceed(waits)
}

// stammer kills voters again and again as they start, in a sweep: first three, and then any of the seven.
func (a *audit) stammer() {
	wait, order := a.rewrite(), a.lineup()
	for _, among := range [][]int{order[:3], order} {
		for range 15 {
			a.random.Shuffle(len(among), func(i, j int) { among[i], among[j] = among[j], among[i] })
			some := among[:1+a.random.IntN(len(among))]
			a.kill(some...)
			a.start(some...)
			a.linger([]time.Duration{100, 500, 2000}[a.random.IntN(3)] * time.Millisecond)
		}
		a.mustRecover("crashes while starting")
	}
	a.mustSucceed(wait)
}

// survivors restarts four voters while the leader and two others live on, cut off. Once the four are vouched for,
// they go on through a rewrite, and then the three return with all that they have run meanwhile.
func (a *audit) survivors() {
	wait, order := a.rewrite(), a.lineup()
	a.kill(order[3:]...)
	heal, end := a.isolate("both", order[:3]...), a.silent(members...)
	a.start(order[3:]...)
	time.Sleep(4 * time.Second)
	end()
	a.did("vouch", order[3:]...)
	a.override()
	for _, i := range order[3:] {
		vouch := a.operator.VouchAcceptingLoss
		if a.torn(i) {
			vouch = a.operator.VouchByForce
		}
		eventually(patience/2, func() bool { return vouch(context.Background(), roster[i]) == nil || a.answers(i) })
	}
	a.mustServe("four are vouched for, and three live on apart")
	a.linger(3 * time.Second)
	heal()
	a.mustSucceed(wait)
}
