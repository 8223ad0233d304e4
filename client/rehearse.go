package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"example.com/rulebook/api"
	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
)

const (
	// Three of seven leave a majority undisturbed. Two can still disagree.
	mostRehearsers, fewestRehearsers = 3, 2
	rehearsalTries                   = 3
	// reportWithin is how long a replica may be silent before the others go on without it.
	reportWithin = 15 * time.Second
	postWithin   = 2 * time.Second
	// While a replica has yet to join, the client asks this often whether it still serves.
	recheckEvery = 500 * time.Millisecond
)

// CodeNotRehearsed is the code of a rehearsal that too few replicas could finish.
const CodeNotRehearsed = "not_rehearsed"

// Plan is what a rehearsal found that an upgrade would do.
type Plan = plan.Plan

// Rehearse stages a module, and has a few replicas try it on the live state at one
// index. That changes no record and no version. It calls report as Upgrade does.
//
// To go ahead with a plan that has no Blocks, call Upgrade with Replaces set to its
// Active.Version, and Rehearsal to its Verdict. Any error is an *Error, and one
// that an activation would have met has the same code.
func (c *Client) Rehearse(ctx context.Context, module []byte, options UpgradeOptions, report func(Progress)) (*Plan, error) {
	u := c.newUpgrade(module, options, report)
	if err := u.begin(ctx); err != nil {
		return nil, err
	}
	return retrying(ctx, func() (*Plan, error) {
		if err := u.prepareRehearsal(ctx); err != nil {
			return nil, err
		}
		return u.rehearse(ctx)
	})
}

// retrying begins a rehearsal again if too few replicas could finish it.
func retrying[T any](ctx context.Context, rehearse func() (T, error)) (T, error) {
	for tries := 1; ; tries++ {
		found, err := rehearse()
		if failure, ok := errors.AsType[*Error](err); !ok || failure.Code != CodeNotRehearsed || tries == rehearsalTries {
			return found, err
		}
		sleep(ctx, time.Second)
	}
}

// prepareRehearsal returns once the module is compiled, and the version that it replaces has come.
func (u *upgrade) prepareRehearsal(ctx context.Context) error {
	for {
		state, err := u.awaitVotes(ctx)
		if err != nil {
			return err
		}
		if active := state.Active.GetNumber(); active >= u.options.Replaces {
			if votedDown(state.Staged.Votes) != nil {
				return nil // There may be nothing compiled to check, and the rehearsal meets the activation's refusal.
			}
			return u.checkFallback(ctx, active)
		}
		if err := u.awaitTurn(ctx, func(s *api.ProgressReply) bool { return s.Active.GetNumber() >= u.options.Replaces }); err != nil {
			return err
		}
	}
}

// A rehearsalGroup is the replicas of one try at a rehearsal. Any of them may drop out.
type rehearsalGroup struct {
	*upgrade
	mu         sync.Mutex     // held by a rehearser's step to change the group
	direction  *api.Direction // what to try
	cue        ID
	candidates []Replica
	rehearsers []*rehearser
	dropped    []string // why
	refusal    *Error   // what the activation would meet
}

type rehearser struct {
	Replica
	conn    *grpc.ClientConn
	stream  grpc.BidiStreamingClient[api.Direction, api.RehearsalReport]
	since   uint64
	account string // in JSON
}

func (u *upgrade) rehearse(ctx context.Context) (*Plan, error) {
	began, o := time.Now(), &u.options
	g := &rehearsalGroup{upgrade: u, direction: &api.Direction{Module: u.Module, Replaces: o.Replaces, Repair: o.Repair, KeepOld: o.KeepOld, Scheduled: !o.At.IsZero(), Probation: o.terms()}}
	accounts, err := gather[Plan](ctx, g)
	if err != nil {
		return nil, err
	}
	var unmeasured []string
	if accounts[0].Records.Converts {
		var disks []status.Disk
		disks, unmeasured = u.client.disksOf(ctx, g.candidates)
		for _, disk := range disks {
			for _, account := range accounts {
				account.MustFit(disk)
			}
		}
	}
	plan := g.judge(accounts)
	for _, name := range unmeasured {
		plan.Warn(fmt.Sprintf("nothing shows that the records would fit on the disk of %s, since it did not answer", name))
	}
	if terms := u.options.Probation; plan.NoWayBack != "" && (terms == nil || terms.Window > 0) {
		return nil, &Error{Code: protocol.CannotRollBack, Message: protocol.NoWayBack(plan.Active.Version, plan.NoWayBack)}
	}
	plan.Seconds = time.Since(began).Seconds()
	u.client.post(ctx, g.candidates, plan)
	return plan, nil
}

// gather takes a group through a rehearsal, and returns the account of each replica that finished.
func gather[Account any](ctx context.Context, g *rehearsalGroup) (accounts []*Account, err error) {
	var voters int
	if g.candidates, voters, err = g.client.candidates(ctx); err != nil {
		return nil, err
	}
	defer func() {
		for _, r := range g.rehearsers {
			r.conn.Close()
		}
	}()
	g.cue, g.Total, g.Converted = NewID(), 0, 0
	g.enter(Rehearsing)
	g.assemble(ctx)
	if err := g.pin(ctx); err != nil {
		return nil, err
	}
	g.perform()
	switch {
	case ctx.Err() != nil:
		return nil, g.client.interruption(ctx)
	case g.refusal != nil:
		return nil, g.refusal
	case len(g.rehearsers) < max(min(fewestRehearsers, voters), 1):
		message := strings.Join(append([]string{"too few replicas could rehearse"}, g.dropped...), "; ")
		return nil, &Error{Code: CodeNotRehearsed, Message: message, Retryable: true}
	}
	for _, r := range g.rehearsers {
		account := new(Account)
		if err := json.Unmarshal([]byte(r.account), account); err != nil {
			return nil, &Error{Code: CodeBadReply, Message: fmt.Sprintf("replica %s: %v", r.Name, err)}
		}
		accounts = append(accounts, account)
	}
	return accounts, nil
}

func (c *Client) interruption(ctx context.Context) *Error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.interrupted(ctx)
}

// candidates lists the voters that serve, best first: a follower of each site, then the other followers, then the leader.
func (c *Client) candidates(ctx context.Context) (list []Replica, voters int, err error) {
	asked := c.Current()
	own, err := c.Status(ctx, asked)
	if err != nil {
		return nil, 0, err
	}
	peers := own.Peers
	if known, unknown := c.replica(asked); unknown == nil {
		own.Address = known.Address // which is known to work from here
	}
	if own.Role != status.Observer {
		peers = append(peers, status.Peer{Name: own.Name, Site: own.Site, Address: own.Address, State: own.State})
	}
	rank, atSite := map[string]int{own.Leader: len(peers)}, map[string]int{}
	for _, p := range peers {
		if p.State != status.Serving && own.Role != status.Observer { // which cannot tell
			continue
		}
		r, unknown := c.replica(p.Name)
		if unknown != nil {
			r = Replica{Name: p.Name, Site: p.Site, Address: p.Address}
		}
		if list = append(list, r); r.Name != own.Leader {
			rank[r.Name] = atSite[r.Site]
			atSite[r.Site]++
		}
	}
	slices.SortStableFunc(list, func(a, b Replica) int { return rank[a.Name] - rank[b.Name] })
	return list, len(peers), nil
}

// assemble asks candidates to wait for the cue, until enough do.
func (g *rehearsalGroup) assemble(ctx context.Context) {
	for asked := map[string]bool{}; g.enlist(asked); {
		g.each(func(r *rehearser) error {
			if r.stream != nil {
				return nil
			}
			return g.joinUnlessLost(ctx, r)
		})
	}
}

// enlist fills the free places with candidates that have not been asked, and reports whether it took any.
func (g *rehearsalGroup) enlist(asked map[string]bool) bool {
	before := len(g.rehearsers)
	for _, r := range g.candidates {
		if len(g.rehearsers) < mostRehearsers && !asked[r.Name] {
			asked[r.Name] = true
			g.rehearsers = append(g.rehearsers, &rehearser{Replica: r, conn: g.client.newConn(r)})
		}
	}
	return len(g.rehearsers) > before
}

// errNoCandidate earns no warning, since a rehearsal that began a moment later would not have asked that replica.
var errNoCandidate = errors.New("it no longer serves")

// joinUnlessLost stops waiting for a replica once the cluster has noticed its silence.
func (g *rehearsalGroup) joinUnlessLost(ctx context.Context, r *rehearser) error {
	joining, stop := context.WithCancel(ctx)
	loss := make(chan error)
	go func() { loss <- g.hangUpOnceLost(joining, r) }()
	err := r.join(ctx, g.cue)
	stop()
	return cmp.Or(<-loss, err)
}

// hangUpOnceLost returns nil if ctx ends first. Otherwise it also renews the candidates, since a whole site may have gone.
func (g *rehearsalGroup) hangUpOnceLost(ctx context.Context, r *rehearser) error {
	for sleep(ctx, recheckEvery); ctx.Err() == nil; sleep(ctx, recheckEvery) {
		serving, voters, err := g.client.candidates(ctx)
		credible := err == nil && 2*len(serving) > voters // or the replica that says so may be the one that is cut off
		if !credible || slices.ContainsFunc(serving, func(s Replica) bool { return s.Name == r.Name }) {
			continue
		}
		r.conn.Close()
		g.mu.Lock()
		g.candidates = serving
		g.mu.Unlock()
		return errNoCandidate
	}
	return nil
}

// pin orders the cue, and learns how far back each rehearser remembers.
func (g *rehearsalGroup) pin(ctx context.Context) error {
	err := g.client.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) error {
		_, err := rpc.Cue(ctx, &api.CueRequest{Cue: g.cue[:]})
		return err
	})
	if err == nil {
		g.each(func(r *rehearser) error {
			report, err := r.receive()
			r.since = report.GetSince()
			return err
		})
	}
	return err
}

// perform has every rehearser rehearse the calls that all of them remember.
func (g *rehearsalGroup) perform() {
	var since uint64
	for _, r := range g.rehearsers {
		since = max(since, r.since)
	}
	g.each(func(r *rehearser) error {
		direction := proto.CloneOf(g.direction)
		direction.Since, direction.Interpret = since, r == g.rehearsers[0]
		r.stream.Send(direction) // If this fails, receive says why.
		for {
			report, err := r.receive()
			if err != nil {
				return err
			}
			if report.Plan != nil {
				r.account = report.Plan.Json
				return nil
			}
			if g.mu.Lock(); report.Tried >= g.Converted {
				g.Converted, g.Total = report.Tried, max(report.Sample, report.Tried)
				g.enter(Rehearsing)
			}
			g.mu.Unlock()
		}
	})
}

func (g *rehearsalGroup) judge(accounts []*Plan) *Plan {
	p := plan.Judge(accounts)
	p.Guard(plan.Safeguards{KeepIfRoom: g.options.KeepIfRoom, Discard: g.options.Discard})
	p.LimitEffect(*cmp.Or(g.options.MaxEffect, new(float64(plan.UsualMaxEffect))))
	for _, why := range g.dropped {
		p.Warn("the rehearsal went on without " + why)
	}
	g.Converted, g.Total = p.Records.Sampled, p.Records.Sampled
	g.enter(Rehearsing)
	return p
}

// each takes a step with all the rehearsers at once, and drops those for whom it fails.
func (g *rehearsalGroup) each(step func(*rehearser) error) {
	failures := make([]error, len(g.rehearsers))
	var all sync.WaitGroup
	for i, r := range g.rehearsers {
		all.Go(func() { failures[i] = step(r) })
	}
	all.Wait()
	var left []*rehearser
	for i, r := range g.rehearsers {
		if failures[i] == nil {
			left = append(left, r)
			continue
		}
		r.conn.Close()
		if failures[i] == errNoCandidate {
			continue
		}
		refusal := api.RefusalOf(failures[i])
		if refusal.GetIndex() != 0 || refusal.GetCode() == api.CodeForbidden {
			g.refusal = refused(refusal)
		}
		g.dropped = append(g.dropped, fmt.Sprintf("%s: %s", r.Name, cmp.Or(refusal.GetMessage(), plainly(failures[i]))))
	}
	g.rehearsers = left
}

func (r *rehearser) join(ctx context.Context, cue ID) (err error) {
	silence := time.AfterFunc(reportWithin, func() { r.conn.Close() })
	defer silence.Stop()
	if r.stream, err = api.NewRulebookClient(r.conn).Rehearse(ctx); err == nil {
		r.stream.Send(&api.Direction{Cue: cue[:]}) // If this fails, receive says why.
		_, err = r.receive()
	}
	return err
}

func (r *rehearser) receive() (*api.RehearsalReport, error) {
	silence := time.AfterFunc(reportWithin, func() { r.conn.Close() })
	report, err := r.stream.Recv()
	if !silence.Stop() {
		err = errors.New("it fell silent")
	}
	return report, err
}

// disksOf returns those of the replicas that answer promptly. It names the others.
func (c *Client) disksOf(ctx context.Context, replicas []Replica) (disks []status.Disk, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, postWithin)
	defer cancel()
	statuses, failures := make([]Status, len(replicas)), make([]*Error, len(replicas))
	var all sync.WaitGroup
	for i, r := range replicas {
		all.Go(func() {
			_, failures[i] = c.ask(ctx, r, func(ctx context.Context, rpc api.RulebookClient) error { return readStatus(ctx, rpc, &statuses[i]) })
		})
	}
	all.Wait()
	for i, r := range replicas {
		if failures[i] == nil {
			disks = append(disks, statuses[i].Disk)
		} else {
			silent = append(silent, r.Name)
		}
	}
	return disks, silent
}

// post leaves the plan at every replica that takes it promptly, for people to look at.
func (c *Client) post(ctx context.Context, replicas []Replica, plan *Plan) {
	text, _ := json.Marshal(plan) // It was made from JSON.
	ctx, cancel := context.WithTimeout(ctx, postWithin)
	defer cancel()
	var all sync.WaitGroup
	for _, r := range replicas {
		all.Go(func() {
			conn := c.newConn(r)
			defer conn.Close()
			api.NewRulebookClient(conn).PostPlan(ctx, &api.Plan{Json: string(text)})
		})
	}
	all.Wait()
}
