package main

import (
	"context"
	"slices"
	"time"

	"example.com/rulebook/client"
)

// blocks rehearses a module, and returns the codes that block it. Speed is not judged.
func (a *audit) blocks(m *module, report func(client.Progress)) (codes []string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	a.did("rehearse")
	plan, err := a.operator.Rehearse(ctx, m.code, client.UpgradeOptions{}, report)
	if err != nil {
		a.say("  %s: %v", m.Flaw, err)
		return nil, err
	}
	for _, block := range plan.Blocks {
		if block.Code != "too_slow" {
			codes = append(codes, block.Code)
		}
	}
	a.say("  %s: %s", m.Flaw, plan.Verdict())
	return codes, nil
}

// rehearse requires a conversion that traps, or loses one unit of one record, to be blocked, and a good one
// never to be, even by a fault. The replay and the list of versions show that rehearsing changed nothing.
func (a *audit) rehearse() {
	for _, flawed := range [][2]string{{"stuck", "records_stuck"}, {"leaky", "total_changed"}} {
		if codes, err := a.blocks(a.next(1, flawed[0]), nil); !slices.Equal(codes, flawed[1:]) {
			a.fail("rehearsal", "%s rules are blocked by %v, with error %v", flawed[0], codes, err)
		}
	}
	m, order := a.next(1, "none"), a.lineup()
	slices.Reverse(order) // the leader does not rehearse
	rehearsing, begin := context.WithCancel(context.Background())
	result := make(chan []string)
	go func() {
		codes, _ := a.blocks(m, func(p client.Progress) { // the fault may well interrupt it
			if p.Phase == client.Rehearsing {
				begin()
			}
		})
		begin()
		result <- codes
	}()
	<-rehearsing.Done()
	a.linger(200 * time.Millisecond)
	a.strike(order)
	if codes := <-result; codes != nil {
		a.fail("rehearsal", "a fault blocked good rules with %v", codes)
	}
	a.mustRecover("a fault in a rehearsal")
	if codes, err := a.blocks(m, nil); codes != nil || err != nil {
		a.fail("rehearsal", "good rules are blocked by %v, with error %v", codes, err)
	}
}
