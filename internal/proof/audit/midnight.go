package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"sync"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/audit/steps"
)

// midnight runs a prepaid business on a cluster of its own. All subscribers renew as a scheduled version begins, which fails for a fifth of them.
// Then come a job, a rollback, a new sheet, a rewrite that does damage, and its mend. A fault falls on each.
func (a *audit) midnight() {
	a.inBusiness(func(p *prepaid) {
		if p.spendNight(p.hardships(), func() {}) {
			p.checkRecord()
		}
	})
}

var firstTariff = steps.Version{Edition: 1, Surcharge: 10}

// inBusiness starts the prepaid cluster, which gets the load by every way in while do runs.
func (a *audit) inBusiness(do func(*prepaid)) {
	a.stopLoad()
	defer func() { a.stopLoad = a.startLoad() }()
	b, end := a.annex("init", "--rules", a.edition(firstTariff))
	defer end()
	defer a.absorb(b)
	defer b.useEveryWay(a.Binary)()
	b.tokens.Store(a.tokens.Add(1) - 1) // so that the name of its one guest is new
	do(&prepaid{audit: b, asked: []steps.Version{firstTariff}})
}

// spendNight fills the record, and reports whether it can be checked. It calls atDawn once the last fault is over.
func (p *prepaid) spendNight(faults []hardship, atDawn func()) (ok bool) {
	stopListening := inBackground(p.listen)

	midnight := p.scheduleTariff(steps.Version{Edition: 2, Surcharge: 20})
	p.callAll("open", steps.Args{Amount: 100_000, At: midnight.UnixNano(), Every: int64(3 * time.Second), Renewals: 25})
	stopTrading := inBackground(p.trade)
	p.copyDisks(voters...)
	p.mustAllServe()
	const jobs = 2
	p.endure(p.deal(faults),
		awaitTime(midnight.Add(time.Duration(p.random.IntN(400)-50)*time.Millisecond)), // so most often amid the renewals
		p.gift(1),
		func(func()) error { return errorOf(p.operator.Rollback(context.Background(), p.expect(firstTariff))) },
		p.surcharge(steps.Version{Edition: 1, Surcharge: 30}),
		p.change(steps.Version{Edition: 4, Surcharge: 40, KeepOld: true}),
		p.gift(jobs),
		p.change(steps.Version{Edition: 5, Surcharge: 50}),
		func(func()) error { return p.operator.DropTable(context.Background(), "record@1") },
	)
	stopTrading()
	atDawn()
	p.resendOld(p.history.Commands)

	p.mustRest()
	p.callAll("look", steps.Args{})
	p.readEachVoter()
	stopListening()
	return p.listDecisions(jobs)
}

func inBackground(work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// sheetOf writes a version's rates, and returns the value of --sheet.
func sheetOf(v steps.Version) string {
	file := filepath.Join(*dir, fmt.Sprint("rates-", v.Surcharge, ".csv"))
	check(os.WriteFile(file, fmt.Appendf(nil, "name,amount\nsurcharge,%d\n", v.Surcharge), 0o644))
	return "rates=" + file
}

// edition builds a version's module, and returns its path.
func (a *audit) edition(v steps.Version) string {
	file := filepath.Join(*dir, fmt.Sprint("prepaid-", v.Edition, ".wasm"))
	run(".", a.Binary, "build", fmt.Sprint("./internal/proof/audit/steps/testdata/v", v.Edition), "--sheet", sheetOf(v), "-o", file)
	return file
}

// A deed is something that the operator does. It calls began once its steps can run, unless that is when it returns.
type deed func(began func()) error

func awaitTime(t time.Time) deed {
	return func(func()) error {
		time.Sleep(time.Until(t))
		return nil
	}
}

// expect notes the next version, and returns the number of the one that it replaces.
func (p *prepaid) expect(v steps.Version) uint32 {
	p.asked = append(p.asked, v)
	return uint32(len(p.asked) - 1)
}

// scheduleTariff chooses a later time if the first has passed before the module is compiled.
func (p *prepaid) scheduleTariff(v steps.Version) time.Time {
	code := must(os.ReadFile(p.edition(v)))
	for delay := 15 * time.Second; ; delay *= 2 {
		at := time.Now().Add(delay).Truncate(time.Second)
		_, err := p.operator.Upgrade(context.Background(), code, client.UpgradeOptions{At: at, Probation: client.NoProbation}, nil)
		if e, _ := errors.AsType[*client.Error](err); e == nil || e.Code != protocol.TimePassed {
			check(err)
			v.ScheduledAt = at.UnixNano()
			p.expect(v)
			return at
		}
	}
}

func (p *prepaid) gift(number int) deed {
	return func(began func()) error {
		start := func() error {
			return p.operator.StartJob(context.Background(), "gift", fmt.Sprint("gift-", number), fmt.Appendf(nil, `{"amount": %d}`, 1000*number))
		}
		err := start()
		began()
		return errors.Join(err, start()) // which must start no other
	}
}

// surcharge uses the command line, which gives up at once if it finds no replica. It is run again only if a power cut was why.
func (p *prepaid) surcharge(v steps.Version) deed {
	return func(began func()) (err error) {
		replaces := fmt.Sprint(p.expect(v))
		began()
		eventually(patience, func() bool {
			err = p.cli(nil, "upgrade", "--sheet", sheetOf(v), "--replaces", replaces, "--skip-rehearsal", "--no-probation", "--yes")
			again := err != nil && p.blackedOut.Load() && foundNobody.MatchString(err.Error())
			return !again
		})
		return err
	}
}

var foundNobody = regexp.MustCompile(`"message":"no replica answers.*"retryable":true,"unknown":false`)

func (p *prepaid) change(v steps.Version) deed {
	return func(began func()) error {
		options := client.UpgradeOptions{Replaces: p.expect(v), KeepOld: v.KeepOld, Probation: client.NoProbation}
		return errorOf(p.operator.Upgrade(context.Background(), must(os.ReadFile(p.edition(v))), options, func(now client.Progress) {
			if now.Phase == client.Active {
				began()
			}
		}))
	}
}

// endure has a fault fall on each deed as it begins. It deals every kind in turn, to the leader and as many others as may fail.
func (p *prepaid) endure(faults []hardship, deeds ...deed) {
	for i, do := range deeds {
		few, done := p.mostThatMayFail(), make(chan error)
		begun, began := context.WithCancel(context.Background())
		go func() {
			err := do(began)
			began()
			done <- err
		}()
		<-begun.Done()
		faults[i%len(faults)](few)
		if err := <-done; err != nil {
			p.fail("steps", "deed %d of the operator: %v", i+1, err)
			return // or the next would wait for ever for this one's version
		}
		p.mustAllServe()
		p.blackedOut.Store(false)
	}
}

// mustAllServe waits until every voter serves, and has finished any job or migration.
func (p *prepaid) mustAllServe() {
	if waiting := p.unready(func(s status.Status) bool { return s.State == status.Serving && s.Migration == nil }); len(waiting) > 0 {
		p.fail("recovery", "with steps to run, %v do not recover: %+v", names(waiting), p.status(waiting[0]))
	}
}
