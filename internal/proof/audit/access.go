package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/rig"
)

// admit issues credentials under a new name, and returns that and their folder.
func (a *audit) admit(flags ...string) (name, folder string) {
	name = fmt.Sprint("guest", a.tokens.Add(1))
	folder = filepath.Join(*dir, name)
	must(a.Run(append([]string{"credentials", name, "--dir", a.home, "-o", folder}, flags...)...))
	return name, folder
}

const ways = 4

// anyWay sends a command once, in one of the ways: HTTP/1.1, gRPC, HTTP/2 or the Go client.
func (k *callers) anyWay(way, replica int, c *history.Command) (got history.Attempt) {
	switch way % ways {
	case 0:
		got = k.viaHTTP(k.web, replica, c)
	case 1:
		got = k.viaGRPC(replica, c, k.deadline)
	case 2:
		got = k.viaHTTP(k.web2, replica, c)
	default:
		return k.viaClient(replica, c, k.deadline)
	}
	got.Replica = roster[replica]
	return got
}

// mustTurnAway requires every member to refuse a method with the code, every way. The replay shows that it never ran.
func (a *audit) mustTurnAway(k *callers, method, code string) {
	for _, i := range members {
		for way := range ways {
			var got history.Attempt
			eventually(patience/3, func() bool {
				c := a.loose()
				c.Method = method
				a.record(c, func() history.Attempt { got = k.anyWay(way, i, c); got.Unknown = false; return got })
				return !got.Retryable
			})
			if got.Code != code {
				a.fail("access", "%s, way %d: %s should be %s, and got %+v", roster[i], way, method, code, got)
				return
			}
		}
	}
}

var statusPages = []string{"/v1/status", "/v1/versions", "/v1/survey", "/v1/vitals", "/metrics", "/"}

func (a *audit) mustShow(k *callers, want int, pages ...string) {
	for _, i := range members {
		for _, page := range pages {
			for _, web := range []*http.Client{k.web, k.web2} {
				got := 0
				if eventually(patience/3, func() bool { got = k.getBy(web, i, page); return got != 0 && got != 503 }); got != want {
					a.fail("access", "%s gives %d for %s, and should give %d", roster[i], got, page, want)
				}
			}
		}
	}
}

// grants has narrow credentials try all that they were not given, at every member. And two names use one key, which must run for each.
func (a *audit) grants() {
	_, folder := a.admit("--methods", "topup,pr")
	shop := connectAs(a.home, folder)
	defer shop.close()
	_, folder = a.admit("--read", "status")
	reader := connectAs(a.home, folder)
	defer reader.close()
	a.did("narrow credentials")
	for _, method := range []string{"gift", "read", "pry"} {
		a.mustTurnAway(shop, method, "forbidden")
	}
	a.mustTurnAway(reader, "topup", "forbidden")
	a.mustShow(shop, 403, append(statusPages, "/v1/rehearsal")...)
	a.mustShow(shop, 200, "/livez", "/v1/describe")
	a.mustShow(reader, 200, statusPages...)
	a.mustShow(reader, 403, "/v1/rehearsal")
	for _, page := range []string{"/livez/../v1/status", "//v1/status", "/v1/%73tatus", "/v1/call/../status", "/v1/describe/../../metrics", "/v1/status?/livez"} {
		if i := a.random.IntN(len(members)); shop.get(i, page) == http.StatusOK || shop.getBy(shop.web2, i, page) == http.StatusOK {
			a.fail("access", "credentials without --read status may read %s", page)
		}
	}
	for _, path := range []string{"topup/../gift", "topup%2f..%2fgift", "%67ift", "gift?topup", "gift/topup", "topup,gift"} {
		c := a.loose()
		c.Method = path
		if i := a.random.IntN(len(members)); shop.viaHTTP(shop.web, i, c).Answer != nil || shop.viaHTTP(shop.web2, i, c).Answer != nil {
			a.fail("access", "credentials for topup may call %s", path)
		}
	}
	if _, err := shop.clients[0].Versions(context.Background()); err == nil {
		a.fail("access", "credentials without --read status may list the versions")
	}
	if _, err := reader.clients[0].Revoke(context.Background(), "nobody"); err == nil {
		a.fail("access", "a caller may revoke")
	}
	if _, err := must(reader.stubs[0].Rejoin(context.Background(), &api.RejoinRequest{})).Recv(); err == nil || refusal(err).Code != "forbidden" {
		a.fail("access", "a caller tried to rejoin a replica, and got %v", err)
	}
	if _, err := reader.clients[0].ReadLog(context.Background(), roster[0], 0, client.LogPosition{}); err == nil {
		a.fail("access", "a caller may read the log")
	}
	for way := range 12 {
		var indexes []uint64
		token := a.tokens.Add(1)
		for _, k := range []*callers{a.callers, shop} {
			c := a.command("topup", history.Args{Account: "a4", Amount: 1})
			c.Args.Token = token
			if !eventually(patience, func() bool { return a.record(c, func() history.Attempt { return k.anyWay(way, way, c) }).Answer != nil }) {
				check(fmt.Errorf("a permitted call gets no answer: %+v", c.Attempts[0]))
			}
			indexes = append(indexes, c.Answer().Index)
			c.Foreign = true
		}
		if indexes[0] == indexes[1] {
			a.fail("access", "one name got the answer to another's key, at index %d", indexes[0])
		}
	}
}

// revoke ends a name that is calling every member every way, while its last commands wait at replicas that are cut off.
// None may run after that index, and the name must stay revoked through a blackout with old and empty disks.
func (a *audit) revoke() {
	name, folder := a.admit()
	k := connectAs(a.home, folder)
	defer k.close()
	paid := a.command("topup", history.Args{Account: "a5", Amount: 1})
	paid.Foreign = true
	eventually(patience, func() bool {
		return a.record(paid, func() history.Attempt { return k.anyWay(1, 0, paid) }).Answer != nil
	})
	var calls []*history.Command
	var sending sync.WaitGroup
	stop := a.repeat(func(random *rand.Rand) {
		c, way, i := a.loose(), random.IntN(ways), random.IntN(len(members))
		calls = append(calls, c)
		sending.Go(func() { a.record(c, func() history.Attempt { return k.anyWay(way, i, c) }) })
		time.Sleep(2 * time.Millisecond)
	})
	time.Sleep(time.Second)
	order := a.lineup()
	heal := a.isolate([]string{"both", "deaf", "mute"}[a.random.IntN(3)], order[0], order[1], observers[0])
	a.did("revoke")
	index, err := a.operator.Revoke(context.Background(), name)
	revoked := a.now()
	if err != nil {
		a.fail("revoke", "%v", err)
	}
	time.Sleep(time.Second)
	heal()
	time.Sleep(2 * time.Second)
	stop()
	sending.Wait()
	found, answered := a.fates(members, calls), 0
	for _, c := range calls {
		if c.Answer() != nil {
			answered++
		}
		if c.Answer() != nil && c.Answer().Index > index || c.Made > revoked && found[c.Args.Account].Found {
			a.fail("revoke", "%s was revoked at index %d by %v, and yet this ran: %+v", name, index, revoked, c)
			break
		}
	}
	a.say("  %d of %d calls were answered before index %d", answered, len(calls), index)
	for _, blackout := range []bool{false, true} {
		if blackout {
			a.kill(members...)
			a.forget(order[2], order[3], order[4], observers[1], observers[2])
			a.start(members...)
		}
		a.mustRecover("a revocation")
		a.mustTurnAway(k, "topup", "revoked")
		a.mustShow(k, 403, "/v1/status", "/metrics")
		for _, i := range members {
			if got := k.anyWay(1, i, paid); got.Answer != nil {
				a.fail("revoke", "%s repeats an answer to a revoked name", roster[i])
			}
			if s, err := a.operator.Status(context.Background(), roster[i]); err == nil && !slices.Contains(s.Revoked, name) {
				a.fail("revoke", "%s lists only %v", roster[i], s.Revoked)
			}
		}
	}
}

// duel has two operators revoke one another at once, as the leader dies. Exactly one must be left, and no voter can be revoked.
func (a *audit) duel() {
	var names, folders [2]string
	for i := range names {
		names[i], folders[i] = a.admit("--role", "operator")
	}
	leader := a.lineup()[0]
	var results [2]error
	var shots sync.WaitGroup
	a.did("duel")
	for i, site := range []string{"A", "C"} {
		operator := goClient(folders[i], site)
		defer operator.Close()
		_ = operator.Connect(context.Background()) // the revocation will say
		for _, name := range []string{names[i], roster[leader]} {
			a.mustRefuse("revoke", "revoking "+name, errorOf(operator.Revoke(context.Background(), name)))
		}
		shots.Go(func() {
			time.Sleep(time.Until(time.Now().Truncate(2 * time.Second).Add(2 * time.Second)))
			results[i] = errorOf(operator.Revoke(context.Background(), names[1-i]))
		})
	}
	time.Sleep(time.Until(time.Now().Truncate(2 * time.Second).Add(2 * time.Second)))
	a.linger(5 * time.Millisecond)
	a.kill(leader)
	shots.Wait()
	a.start(leader)
	a.mustRecover("a duel")
	s, _ := a.operator.Status(context.Background(), roster[leader])
	for i, name := range names {
		if slices.Contains(s.Revoked, name) == (results[i] == nil) || (results[0] == nil) == (results[1] == nil) {
			a.fail("revoke", "%v were told %v, and the revoked are %s", names, results, strings.Join(s.Revoked, ", "))
		}
	}
}

// spy admits another observer at the site that has only observers, and revokes it as it serves.
// No call through it may run after that, and nobody may feed it, even when it restarts with an empty disk.
func (a *audit) spy() {
	ports := must(a.Ports(2))
	name, address := fmt.Sprint("spy", a.tokens.Add(1)), fmt.Sprint("127.0.0.1:", ports[0])
	folder := filepath.Join(*dir, name)
	must(a.Run("credentials", fmt.Sprintf("%s@D=%s:%d", name, address, ports[1]), "--role", "observer", "--dir", a.home, "-o", folder))
	process := a.Serve(folder)
	door := &callers{places: []client.Replica{{Address: address}}, peek: a.peek, watch: a.watch}
	var calls []*history.Command
	call := func() bool {
		c := a.loose()
		calls = append(calls, c)
		return a.record(c, func() history.Attempt { return door.viaHTTP(a.web, 0, c) }).Answer != nil
	}
	check(process.Start(0))
	if !eventually(patience, call) {
		a.fail("door", "a new observer does not answer: %+v", door.status(0))
	}
	a.did("revoke an observer")
	if _, err := a.operator.Revoke(context.Background(), name); err != nil {
		a.fail("revoke", "%v", err)
	}
	calls = nil
	eventually(3*time.Second, call)
	a.mustRecover("revoking an observer") // so every member knows
	known := a.highest.Load()
	for _, emptied := range []bool{false, true} {
		if emptied {
			rig.Crash(process)
			check(os.RemoveAll(process.Data()))
			check(process.Start(0))
		}
		eventually(4*time.Second, call)
		if s := door.status(0); s.Index > known || emptied && s.Index > 0 {
			a.fail("revoke", "every member knew by index %d, and a revoked observer is fed: %+v", known, s)
		}
	}
	rig.Crash(process)
	if found := a.fates(members, calls); len(found) > 0 {
		a.fail("revoke", "%d calls ran through a revoked observer", len(found))
	}
}
