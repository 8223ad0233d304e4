package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/proof/audit/history"
	"example.com/rulebook/internal/proof/rig"
)

// startPostgres starts a server of the audit's own. Its crash ends it with no checkpoint, and starts it again.
func (a *audit) startPostgres() (url string, crash, end func()) {
	programs, folder, port := must(rig.PostgresPrograms()), must(os.MkdirTemp("/dev/shm", "audit-postgres-")), fmt.Sprint(must(a.Ports(1))[0])
	owner := must(rig.GiveToPostgres(folder))
	command := func(program string, args ...string) *exec.Cmd {
		c := exec.Command(filepath.Join(programs, program), append([]string{"-D", filepath.Join(folder, "data")}, args...)...)
		c.Dir, c.SysProcAttr = folder, &syscall.SysProcAttr{Credential: owner}
		return c
	}
	check(command("initdb", "-U", "audit", "-A", "trust", "-E", "UTF8", "--no-locale").Run())
	start := func() { check(command("pg_ctl", "start", "-l", "log", "-o", "-h 127.0.0.1 -k '' -p "+port).Run()) }
	stop := func() { check(command("pg_ctl", "stop", "-m", "immediate").Run()) }
	start()
	return "postgres://audit@127.0.0.1:" + port + "/postgres?sslmode=disable",
		func() { a.did("crash PostgreSQL"); stop(); start() },
		func() { stop(); check(os.RemoveAll(folder)) }
}

// mirror keeps a mirror through rewrites and every hardship, while it, its archivers and its database are killed.
// Its history is then checked as a reading of the feed, and its entries and total as an export.
func (a *audit) mirror() {
	url, crash, end := a.startPostgres()
	defer end()
	s := a.startArchive()
	mirror := a.Program(s.folder+".mirror", a.Binary, "mirror", "--archive", s.folder, "--to", url, "--credentials", s.credentials)
	check(mirror.Start(2))
	defer rig.Crash(mirror)
	var waits []func() error
	for n, fault := range a.deal(a.hardships()) {
		a.nthRewrite(&waits)
		a.suffer(fault)
		[]func(){func() { a.bounce("mirror", mirror) }, crash, func() { a.bounce("archive", s.archivers[n/3%2]) }}[n%3]()
	}
	a.mustAllSucceed(waits)
	a.stopLoad()
	a.resendOld(a.history.Commands) // so that no write is still on its way
	last := a.command("topup", history.Args{Account: "a0", Amount: 1})
	a.insistAll([]*history.Command{last})
	a.readMirror(url, s.from, *last.Answer())
	a.stopLoad = a.startLoad()
	a.closeArchive(s, last.Answer().Index)
	a.retireArchive(s)
}

func (a *audit) readMirror(url string, from uint64, last history.Answer) {
	ctx := context.Background()
	db := must(pgx.Connect(ctx, url))
	defer db.Close(ctx)
	x := history.Export{Via: "the mirror", Index: last.Index, Version: last.Version, Records: map[string]history.Record{}}
	if !eventually(2*patience, func() bool {
		var reached uint64
		return db.QueryRow(ctx, "SELECT least(m.index, coalesce(e.index, 0)) FROM mirror m, mirror_entries e").Scan(&reached) == nil && reached >= last.Index
	}) {
		a.fail("mirror", "it does not reach index %d", last.Index)
		return
	}
	var key, text string
	must(pgx.ForEachRow(must(db.Query(ctx, "SELECT key, entry->>'record' FROM entries")), []any{&key, &text}, func() error {
		var r history.Record
		err := json.Unmarshal([]byte(text), &r)
		x.Records[key] = r
		return err
	}))
	check(db.QueryRow(ctx, "SELECT amount FROM totals WHERE total = 'money'").Scan(&x.Money))
	a.history.Exports = append(a.history.Exports, x)

	r := history.Reading{Via: x.Via, After: from, Through: last.Index, Precision: time.Microsecond}
	var w history.Write
	var at time.Time
	var args, reply string
	const writes = `SELECT index, version, time, cause, caller, outcome, coalesce(reason, ''), args::text, coalesce(reply::text, ''), array_agg(key ORDER BY key <> args->>'account')
		FROM history WHERE index > $1 AND index <= $2 AND cause NOT LIKE '%:%' GROUP BY 1, 2, 3, 4, 5, 6, 7, 8, 9 ORDER BY 1`
	must(pgx.ForEachRow(must(db.Query(ctx, writes, from, last.Index)),
		[]any{&w.Index, &w.Version, &at, &w.Method, &w.Caller, &w.Outcome, &w.Reason, &args, &reply, &w.Keys}, func() error {
			w.Time, w.Args, w.Reply = at.UnixNano(), history.Args{}, history.Reply{}
			check(json.Unmarshal([]byte(args), &w.Args))
			check(json.Unmarshal([]byte(cmp.Or(reply, "{}")), &w.Reply))
			r.Writes, w.Keys = append(r.Writes, w), nil
			return nil
		}))
	a.keepReading(r)

	var repeated, unbalanced int
	check(db.QueryRow(ctx, "SELECT count(*) - count(DISTINCT (index, key, cause)) FROM history").Scan(&repeated))
	check(db.QueryRow(ctx, `SELECT count(*) FROM (SELECT key, sum(moved) AS moved FROM movements GROUP BY key) m FULL JOIN entries e USING (key)
		WHERE coalesce(moved, 0) <> coalesce((e.totals->>'money')::numeric, 0)`).Scan(&unbalanced))
	if a.say("  the mirror has %d writes and %d entries", len(r.Writes), len(x.Records)); repeated > 0 || unbalanced > 0 {
		a.fail("mirror", "%d rows of its history are repeats, and the movements of %d keys do not add up to their shares", repeated, unbalanced)
	}
}
