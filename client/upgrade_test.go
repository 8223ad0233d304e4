package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestUpgradeThroughAFailover(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	c, bystander, ctx := connect(t, cluster, "a"), connect(t, cluster, "b"), t.Context()
	old := client.Command{Method: "old", Args: change{Account: "ann", Amount: 1}, ID: client.NewID(), Deadline: c.Now().Add(9 * time.Minute)}
	first, err := c.Do(ctx, old)
	must(t, err)

	var phases []client.Phase
	var lose sync.Once
	done, err := c.Upgrade(ctx, servertest.Module(t, "v2"), client.UpgradeOptions{}, func(p client.Progress) {
		if phases = append(phases, p.Phase); p.Staged > 0 {
			lose.Do(cluster.Named("a1").Clients.Shut)
		}
	})
	must(t, err)
	if want := []client.Phase{client.Staging, client.Compiling, client.Active, client.Done}; !slices.Equal(slices.Compact(phases), want) {
		t.Errorf("the phases were %v", phases)
	}

	// A client that has not heard of the upgrade finds the new method.
	answer, err := bystander.Call(ctx, "new", change{Account: "ann", Amount: 1}, nil)
	if must(t, err); answer.Version != 2 || answer.Description().Label != "v2" {
		t.Errorf("got %+v", answer)
	}
	// One that has never seen the old version can still resend to it.
	newcomer := connect(t, cluster, "c")
	again, err := newcomer.Do(ctx, old)
	if must(t, err); again.Index != first.Index || again.Version != 1 {
		t.Errorf("first %+v, then %+v", first, again)
	}
	_, err = newcomer.Call(ctx, "old", change{Account: "ann"}, nil)
	wantError(t, err, "unknown_method", false)

	versions, err := c.Versions(ctx)
	must(t, err)
	if v := versions[1]; len(versions) != 2 || v.First != done.Index+1 || v.By != "operator" || v.Module != done.Module {
		t.Errorf("got %+v after %+v", versions, done)
	}
	for index, want := range map[uint64]uint32{1: 1, done.Index: 1, done.Index + 1: 2} {
		if _, version, err := c.DescribeAt(ctx, index); err != nil || version != want {
			t.Errorf("index %d: version %d, %v", index, version, err)
		}
	}
	_, _, err = c.Describe(ctx, 3)
	wantError(t, err, "unknown_version", false)
}

func TestARefusalIsCertainAfterAFailover(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	home := &cluster.Named("a1").Clients
	for code, module := range map[string][]byte{"module_refused": []byte("not a module"), "wrong_rules": renamed(t)} {
		c := connect(t, cluster, "a")
		_, err := c.Upgrade(t.Context(), module, client.UpgradeOptions{Grace: time.Minute}, func(p client.Progress) {
			if p.Phase == client.Compiling && (p.Ready == p.Voters || code == "module_refused") {
				home.Shut() // so the answer to the next step is lost
			}
		})
		wantError(t, err, code, false)
		home.Open()
	}
}

func TestARefusedRollbackIsCertainAfterAFailover(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	home, winner := &cluster.Named("a1").Clients, connect(t, cluster, "b")
	_, err := winner.Upgrade(t.Context(), servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	must(t, err)
	_, err = winner.Rollback(t.Context(), 2)
	must(t, err)
	for replaces, code := range map[uint32]string{2: "wrong_predecessor", 3: "cannot_roll_back"} {
		c := connect(t, cluster, "a")
		home.Shut() // so the first answer is lost
		_, err = c.Rollback(t.Context(), replaces)
		wantError(t, err, code, false)
		home.Open()
	}
}

func TestAnOperatorLearnsThatTheTimeHasMoved(t *testing.T) {
	c := connect(t, servertest.Start(t, true, "a"), "a")
	c.SkewClock(-time.Hour)
	_, err := c.Upgrade(t.Context(), servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	must(t, err)
	c.SkewClock(365 * 24 * time.Hour)
	_, err = c.Rollback(t.Context(), 2)
	must(t, err)
}

func TestADecisionIsNotRepeatedIfACopyMayHaveRun(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	c := connect(t, cluster, "a")
	c.SkewClock(-time.Hour)
	cluster.Named("a1").Clients.Shut() // so the first answer is lost
	wantError(t, c.CancelSchedule(t.Context()), "deadline_passed", true)
}

func renamed(t *testing.T) []byte {
	return bytes.ReplaceAll(servertest.Module(t, "v2"), []byte("bank"), []byte("tank"))
}

func TestUpgradeRefusedStuckAndRepaired(t *testing.T) {
	cluster := servertest.Start(t, true, "a")
	c, ctx := connect(t, cluster, "a"), t.Context()
	upgrade := func(name string, options client.UpgradeOptions) (client.Progress, error) {
		return c.Upgrade(ctx, servertest.Module(t, name), options, nil)
	}
	for i := range 20 {
		_, err := c.Call(ctx, "add", change{Account: fmt.Sprint("n", i), Amount: 1}, nil)
		must(t, err)
	}
	_, err := c.Call(ctx, "add", change{Account: "poison", Amount: 3}, nil)
	must(t, err)

	_, err = c.Upgrade(ctx, []byte("not a module"), client.UpgradeOptions{}, nil)
	wantError(t, err, "module_refused", false)
	caller := connect(t, cluster, "a", func(config *client.Config) { config.Credentials = cluster.Credentials(t, "caller") })
	_, err = caller.Upgrade(ctx, servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	wantError(t, err, "forbidden", false)

	// v3 names a predecessor that is still to come, and waits for it.
	waiting, ended := make(chan struct{}), make(chan error)
	var progress client.Progress
	module, noteWaiting := servertest.Module(t, "v3"), sync.OnceFunc(func() { close(waiting) })
	go func() {
		_, err := c.Upgrade(ctx, module, client.UpgradeOptions{Replaces: 2}, func(p client.Progress) {
			if progress = p; p.Phase == client.Waiting {
				noteWaiting()
			}
		})
		ended <- err
	}()
	<-waiting
	_, err = upgrade("v2", client.UpgradeOptions{})
	must(t, err)
	if stuck := wantError(t, <-ended, "records_stuck", false); !strings.Contains(stuck.Message, `"poison"`) {
		t.Errorf("the error does not name the record: %v", stuck)
	}
	if o, err := caller.Outlook(ctx); err != nil || o.Migration.Stuck != 1 || len(o.Migration.StuckKeys) > 0 {
		t.Errorf("a caller is told %+v, %v", o.Migration, err)
	}
	if progress.Version != 3 || progress.Total != 21 || progress.Converted != 20 || progress.Stuck != 1 {
		t.Errorf("got %+v", progress)
	}
	_, err = c.Call(ctx, "get", change{Account: "poison"}, nil)
	wantError(t, err, "record_stuck", false)

	_, err = upgrade("repair", client.UpgradeOptions{Replaces: 2, Repair: true})
	wantError(t, err, "wrong_predecessor", false)
	progress, err = upgrade("repair", client.UpgradeOptions{Repair: true})
	if must(t, err); progress.Phase != client.Done || progress.Version != 4 {
		t.Errorf("got %+v", progress)
	}
	wantBalance(t, c, "poison", 6)
}

func TestTheRulesAreChangedOnlyThroughVoters(t *testing.T) {
	cluster := servertest.Start(t, true, "a", "b", "c")
	c := connect(t, cluster, "a", func(config *client.Config) { config.Replicas[0].Observer = true })
	voters := cluster.Replicas[1:]
	for _, r := range voters {
		r.Clients.Shut()
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if progress, _ := c.Upgrade(ctx, []byte("a module"), client.UpgradeOptions{}, nil); progress.Staged > 0 {
		t.Error("it staged a module through the observer")
	}
	ctx, cancel = context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err, _ := errors.AsType[*client.Error](c.CancelSchedule(ctx)); err == nil || err.Index != 0 {
		t.Errorf("it steered through the observer, and got %v", err)
	}

	for _, r := range voters {
		r.Clients.Open()
	}
	_, err := c.Upgrade(t.Context(), servertest.Module(t, "v2"), client.UpgradeOptions{}, nil)
	must(t, err)
}

// meanwhile returns a report function that runs f once, when the module is compiled and about to be activated.
func meanwhile(f func()) func(client.Progress) {
	once := sync.OnceFunc(f)
	return func(p client.Progress) {
		if p.Phase == client.Compiling && p.Ready == p.Voters {
			once()
		}
	}
}

func TestAScheduleIsRefusedIfItsTimePassesDuringCompilation(t *testing.T) {
	c, ctx := connect(t, servertest.Start(t, true, "a"), "a"), t.Context()
	module := servertest.Module(t, "v2")
	at := c.Now().Add(200 * time.Millisecond)
	_, err := c.Upgrade(ctx, module, client.UpgradeOptions{At: at}, meanwhile(func() {
		servertest.Eventually(t, "the old rules have run a command after that time", func() bool {
			answer, err := c.Call(ctx, "add", change{Account: "ann", Amount: 1}, nil)
			return err == nil && !answer.Time.Before(at)
		})
	}))
	wantError(t, err, "time_passed", false)
	outlook, err := c.Outlook(ctx)
	if must(t, err); outlook.Active.Number != 1 || outlook.Schedule != nil {
		t.Errorf("got %+v", outlook)
	}
}

func TestOnlyOneOperatorIsToldThatAVersionIsTheirs(t *testing.T) {
	cluster, ctx := servertest.Start(t, true, "a"), t.Context()
	c, rival := connect(t, cluster, "a"), connect(t, cluster, "a")
	module := servertest.Module(t, "v2")
	upgrade := func() {
		_, err := rival.Upgrade(ctx, module, client.UpgradeOptions{}, nil)
		must(t, err)
	}
	rollBack := func() {
		_, err := rival.Rollback(ctx, 3)
		must(t, err)
	}
	upgrade()
	upgrade()
	// Either way, the rival's version has the very module that the loser wanted.
	for _, win := range []func(){rollBack, upgrade} {
		progress, err := c.Upgrade(ctx, module, client.UpgradeOptions{}, meanwhile(win))
		if wantError(t, err, "wrong_predecessor", false); progress.Version != 0 {
			t.Errorf("the loser claims %+v", progress)
		}
	}
}

func TestAnUpgradeRecognisesItsOwnEarlierAttempt(t *testing.T) {
	c, ctx := connect(t, servertest.Start(t, true, "a"), "a"), t.Context()
	module := servertest.Module(t, "v2")
	progress, err := c.UpgradeAfterAStrayAttempt(ctx, module, client.UpgradeOptions{})
	if must(t, err); progress.Phase != client.Done || progress.Version != 2 {
		t.Errorf("got %+v", progress)
	}
	progress, err = c.UpgradeAfterAStrayAttempt(ctx, module, client.UpgradeOptions{At: c.Now().Add(time.Hour)})
	if must(t, err); progress.Phase != client.Scheduled {
		t.Errorf("got %+v", progress)
	}
}
