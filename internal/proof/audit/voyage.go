package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/proof/rig"
)

// voyage takes Lanterna from the last release to this one as the changelog says, while its network charges calls in Diameter:
// the replicas, the level, the gateways and the rules. Then plans renew and a job credits everyone. A hardship falls on each step.
func (a *audit) voyage() {
	a.stopLoad()
	defer func() { a.stopLoad = a.startLoad() }()
	oldGateway, newGateway := buildGateway(lastSource(), "first-gy"), buildGateway(source(), "gy")
	oldRules := func(v string) string { return buildTariff(lastSource(), lastBinary(), v) }
	newRules := func(v string) string { return buildTariff(source(), a.Binary, v) }
	oldV3, v3, v6 := oldRules("v3"), newRules("from140/v3"), newRules("after140/v6")
	b, end := a.startAnnexBy((*audit).createOld, "init", "--rules", oldRules("v1"))
	defer end()
	defer a.absorb(b)
	b.mustReturn()
	gateways := b.startGateways(oldGateway)
	defer func() { rig.Crash(gateways...) }()
	subscribers := a.openSubscribers(b.operator)

	stop := a.converseAll(b, subscribers)
	var waits []func() error
	rolled := 0
	b.rollVoters(b.Binary, 1, func() {
		if rolled++; rolled == len(voters)/2+1 {
			waits = append(waits, b.activate(oldV3))
		}
	})
	a.mustAllSucceed(waits)
	faults := b.deal(b.everyHardship())
	b.raiseUnder(faults[0])
	for g := range gateways {
		a.did("replace a gateway")
		gateways[g].Terminate()
		gateways[g] = b.startGateway(newGateway, g)
		b.suffer(faults[1+g])
	}
	b.sufferIn(b.activate(v3), faults[4])
	requests := stop()
	a.checkBills(b.operator, subscribers, launchPrices)

	b.sufferIn(b.activate(v6), faults[5]) // with no call under way, since the network cannot see when prices change
	stop = a.converseAll(b, subscribers)
	time.Sleep(time.Until(b.enrol(subscribers)))
	b.suffer(faults[6])
	b.sufferIn(b.showGoodwill(subscribers, "first"), faults[7])
	b.sufferIn(b.showGoodwill(subscribers, "second"), faults[8])
	requests += stop()
	a.say("  %d requests were answered, and %d accounts ran dry", requests, a.checkBills(b.operator, subscribers, latestPrices))
}

func buildGateway(source, name string) string {
	program := filepath.Join(*dir, name)
	run(source, "go", "build", "-trimpath", "-buildvcs=false", "-o", program, "./examples/lanterna/gy")
	return program
}

// buildTariff builds a version of Lanterna's rules, and returns its path.
func buildTariff(source, binary, version string) string {
	file := fmt.Sprint(binary, "-", filepath.Base(version), ".wasm")
	run(source, binary, "build", "./examples/lanterna/"+version, "-o", file)
	return file
}

func meanwhile(do func(context.Context) error) (wait func() error) {
	done := make(chan error, 1)
	go func() { done <- do(context.Background()) }()
	return func() error { return <-done }
}

// sufferIn deals a hardship while something is under way, which must then succeed.
func (a *audit) sufferIn(wait func() error, fault hardship) {
	a.suffer(fault)
	a.mustSucceed(wait)
}

func (a *audit) activate(file string) (wait func() error) {
	a.did("upgrade")
	return meanwhile(func(ctx context.Context) error {
		return errorOf(a.operator.Upgrade(ctx, must(os.ReadFile(file)), client.UpgradeOptions{Probation: client.NoProbation}, nil))
	})
}

// enrol gives the rich subscribers a plan for data, which changes no other price, and returns when they will all renew.
func (a *audit) enrol(subscribers []*subscriber) time.Time {
	const price = 8_000_000
	type plan struct {
		Account, Offer string
		At             int64
	}
	at := time.Now().Add(5 * time.Second).Truncate(time.Second)
	for n := 0; n < len(subscribers); n += richEvery {
		must(a.operator.Call(context.Background(), "subscribe", plan{subscribers[n].number, "data-month", at.Unix()}, nil))
		subscribers[n].paid -= price
	}
	return at
}

func (a *audit) showGoodwill(subscribers []*subscriber, id string) (wait func() error) {
	const amount = 3_000_000
	for _, s := range subscribers {
		s.paid += amount
	}
	a.mustSettle()
	a.did("job")
	return meanwhile(func(ctx context.Context) error {
		return a.operator.StartJob(ctx, "goodwill", id, fmt.Appendf(nil, `{"amount": %d}`, amount))
	})
}
