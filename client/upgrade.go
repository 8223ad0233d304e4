package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/api/plan"
	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/status"
)

const (
	migrationPoll = 100 * time.Millisecond
	namedKeys     = 10
)

// CodeRecordsStuck is the code of an upgrade that ends, or cannot begin, because
// some records could not be converted.
const CodeRecordsStuck = "records_stuck"

// CodeProbationFailed is the code of an upgrade whose version failed its probation before the upgrade had returned.
const CodeProbationFailed = "probation_failed"

// UpgradeOptions adjust an upgrade. The zero value is the usual one.
type UpgradeOptions struct {
	// Replaces is the version to replace. The default is the one active when the
	// upgrade begins. If it is still to come, the upgrade waits for it.
	Replaces uint32
	// Repair replaces the running migration's conversion, and retries its stuck records. If the sweep is paused, the upgrade ends with Progress.Paused.
	// It is off because an upgrade should otherwise wait for the migration to end. Set it when records are stuck.
	// Its gain was not measured. See journal/convert-on-touch.md.
	Repair bool
	// KeepOld keeps each row as it was before its conversion, so that a later one can mend a wrong rewrite. It is off because that about
	// doubles the state, until the rows are dropped. Set it whenever there is room. See journal/steps-from-outside.md.
	KeepOld bool
	// KeepIfRoom has Rehearse set its plan's KeepOld if the old rows fit with ease. If they do not, it blocks
	// at each field whose values change, unless Discard names it. It is off because the caller must then pass that on to Upgrade. Set it if you do. See journal/keeping-old-rows-by-default.md.
	// With it, the repair of a migration that keeps old rows keeps them too.
	KeepIfRoom bool
	// Discard names the fields whose values a rewrite may destroy for good. Rehearse blocks one that would destroy any other.
	Discard []string
	// MaxEffect is the percentage by which Rehearse lets a method's effect on a total change. The default is plan.UsualMaxEffect.
	MaxEffect *float64
	// Rehearsal is kept with the version, to say what came of rehearsing it.
	Rehearsal string
	// Probation replaces the usual terms, by which 100 of the first 10,000 calls may fail.
	Probation *Terms
	// ExpectRise names methods that are meant to decline or fail more calls than before.
	// A jump in any other method's share of those fails the probation. It is off because such a jump is usually a bug.
	// Set it for rules that are stricter on purpose. See docs/after-an-upgrade.md and journal/watching-declines.md.
	ExpectRise []string
	// At, unless zero, only schedules the activation, for this time on the cluster's clock.
	// If the time passes before the module is compiled, the upgrade fails with time_passed.
	At time.Time
	// VoidSchedule lets the upgrade take the turn of a scheduled one, which then never comes. It is off so that such an upgrade
	// fails with schedule_voided. Set it if someone has chosen to give the schedule up. See journal/bugs/go-client-silently-voids-a-scheduled-upgrade.md.
	VoidSchedule bool
	// AnyFallback lets the upgrade go ahead although timers that a module needs could then stop. It is off so that such an upgrade
	// fails with unsafe_fallback. Set it if those timers may wait. See journal/bugs/rollback-to-the-v5-of-1.3.0.md.
	AnyFallback bool
	// KeepSchedule does nothing, on or off.
	//
	// Deprecated: a schedule is kept unless VoidSchedule is set. See journal/bugs/go-client-silently-voids-a-scheduled-upgrade.md.
	KeepSchedule bool
	// Grace is how long to wait for the other serving voters once a majority has
	// compiled the module. One that is late delays its own clients. It is also how long
	// hosts get to take back an earlier word that they cannot run it. The default is 15 s.
	Grace time.Duration
}

// Phase is a step of an upgrade.
type Phase string

// The phases, in order. Waiting and Migrating are skipped when they are not needed.
const (
	Staging    Phase = "staging"
	Compiling  Phase = "compiling"
	Waiting    Phase = "waiting"    // for an earlier upgrade, whose migration the counts then show
	Rehearsing Phase = "rehearsing" // only in Rehearse, where the counts are of its sample
	Active     Phase = "active"     // reported once, as soon as the activation is answered
	Migrating  Phase = "migrating"
	Done       Phase = "done"
	Scheduled  Phase = "scheduled" // the last, in place of Active, if the options name a time
)

// Progress is how far an upgrade has got. Fields keep their values in later phases.
type Progress struct {
	Phase  Phase  `json:"phase"`
	Module string `json:"module"` // its SHA-256
	Size   int    `json:"size"`
	Staged int    `json:"staged"` // bytes
	Voters int    `json:"voters"`
	Ready  int    `json:"ready"` // voters that have compiled it

	// From Active on. Every command after Index runs the new Version.
	Version     uint32    `json:"version"`
	Index       uint64    `json:"index"`
	ActivatedAt time.Time `json:"activated_at"` // in the cluster's time

	// Records.
	Total     uint64   `json:"total"`
	Converted uint64   `json:"converted"`
	Stuck     uint64   `json:"stuck"`
	StuckKeys []string `json:"stuck_keys,omitempty"` // the first 1,000
	Paused    bool     `json:"paused,omitempty"`     // the sweep
}

// Upgrade makes a module the next version, and returns once its migration has
// ended. It calls report, unless that is nil, as it goes, never twice at once.
//
// Every step is an ordinary command that is safe to repeat, so an upgrade
// survives failovers. Stopping it before activation changes nothing, and after
// activation the cluster finishes the migration by itself. Any error is an
// *Error, and the Progress beside it tells whether the version is active.
func (c *Client) Upgrade(ctx context.Context, module []byte, options UpgradeOptions, report func(Progress)) (Progress, error) {
	u := c.newUpgrade(module, options, report)
	err := u.run(ctx)
	return u.Progress, err
}

func (c *Client) newUpgrade(module []byte, options UpgradeOptions, report func(Progress)) *upgrade {
	if report == nil {
		report = func(Progress) {}
	}
	options.Grace = cmp.Or(options.Grace, 15*time.Second)
	u := &upgrade{client: c, module: module, options: options, report: report, attempts: map[string]bool{}}
	u.Module, u.Size = protocol.HashOf(module).String(), len(module)
	return u
}

type upgrade struct {
	client   *Client
	module   []byte
	options  UpgradeOptions
	report   func(Progress)
	attempts map[string]bool // the ids of the activations that it has sent
	astray   bool            // a copy of one may yet take effect
	Progress
}

func (u *upgrade) enter(phase Phase) {
	u.Phase = phase
	u.report(u.Progress)
}

func (u *upgrade) begin(ctx context.Context) error {
	if u.Size == 0 {
		return &Error{Code: api.CodeBadRequest, Message: "the module is empty"}
	}
	if o := &u.options; !o.KeepOld && o.KeepIfRoom && o.Repair {
		if err := u.settleKeeping(ctx); err != nil {
			return err
		}
	}
	u.enter(Staging)
	return nil
}

// settleKeeping has a repair go on keeping what its migration keeps, unless it is told otherwise.
func (u *upgrade) settleKeeping(ctx context.Context) error {
	if _, err := u.client.LatestIndex(ctx); err != nil { // after which its status is not stale
		return err
	}
	own, err := u.client.Status(ctx, u.client.Current())
	if err != nil {
		return err
	}
	u.options.KeepOld = own.Migration != nil && own.Migration.KeepsOld
	return nil
}

func (u *upgrade) run(ctx context.Context) error {
	if err := u.begin(ctx); err != nil {
		return err
	}
	for u.Version == 0 {
		if err := u.approach(ctx); u.astray && err != nil {
			return inDoubt(err)
		} else if err != nil || u.Phase == Scheduled {
			return err
		}
	}
	u.Total, u.Converted, u.Stuck, u.StuckKeys = 0, 0, 0, nil
	u.enter(Active)
	return u.follow(ctx)
}

// finalRefusals follow from the module, the version that it replaces, or a time that has passed.
// One settles an attempt that a failover cut off: had that run, its receipt would have
// come instead, and if it is still on its way, it can only be refused too.
var finalRefusals = []string{
	protocol.WrongPredecessor, protocol.WrongRules, protocol.WrongLayout, protocol.SheetMissing,
	protocol.MissingConversion, protocol.RecordChanged, protocol.ArgumentsChanged, protocol.CannotRollBack, protocol.TimePassed,
}

// approach goes as far as an attempt to activate, or waits for what is in its way.
func (u *upgrade) approach(ctx context.Context) error {
	state, err := u.awaitVotes(ctx)
	if err != nil {
		return err
	}
	if state.Active.GetNumber() < u.options.Replaces {
		return u.awaitTurn(ctx, func(s *api.ProgressReply) bool { return s.Active.GetNumber() >= u.options.Replaces })
	}
	if refusal := votedDown(state.Staged.Votes); refusal != nil && state.Active.GetNumber() == u.options.Replaces {
		return refusal
	}
	if s := state.Schedule; !u.options.VoidSchedule && u.voids(s) {
		return voided(s)
	}
	if err := u.checkFallback(ctx, state.Active.GetNumber()); err != nil {
		return err
	}
	err = u.activate(ctx)
	refusal, ok := errors.AsType[*Error](err)
	final := ok && slices.Contains(finalRefusals, refusal.Code)
	if final {
		refusal.Unknown = false
	}
	u.astray = u.astray || Unknown(err)
	switch {
	case !ok || refusal.Index == 0:
		return err
	case refusal.Code == protocol.MigrationRunning:
		return u.awaitTurn(ctx, func(s *api.ProgressReply) bool { return s.Migration == nil })
	case refusal.Retryable:
		sleep(ctx, migrationPoll)
		return nil
	}
	if found, err := u.recognise(ctx); found || err != nil {
		return err
	}
	if refusal.Code == protocol.NotStaged { // It was evicted, so stage it again.
		return nil
	}
	u.astray = u.astray && !final // No earlier attempt has taken effect, and now none can.
	return refusal
}

// voids reports whether the activation would take a schedule's turn. One of the same module only brings it forward.
func (u *upgrade) voids(s *api.Schedule) bool {
	return awaits(s, u.options.Replaces) && s.Module != u.Module && u.options.At.IsZero() && !u.astray
}

// awaits reports whether a schedule is still to replace a version.
func awaits(s *api.Schedule, version uint32) bool {
	return s != nil && s.Lapsed == "" && s.Replaces == version
}

func voided(s *api.Schedule) *Error {
	return &Error{Code: protocol.ScheduleVoided, Message: plan.Schedule{Name: s.Name, Label: s.Label, At: api.Time(s.At)}.Voided()}
}

func (o *UpgradeOptions) terms() *api.Probation {
	terms := cmp.Or(o.Probation, &protocol.UsualTerms)
	return &api.Probation{Window: terms.Window, Allowed: terms.Allowed, ExpectedRises: strings.Join(o.ExpectRise, ",")}
}

func (u *upgrade) look(ctx context.Context) (state *api.ProgressReply, err error) {
	err = u.client.invoke(ctx, false, func(ctx context.Context, rpc api.RulebookClient) (err error) {
		state, err = rpc.Progress(ctx, &api.ProgressRequest{Module: u.Module})
		return err
	})
	return state, err
}

func (u *upgrade) activate(ctx context.Context) error {
	activation := &api.Activation{
		Module: u.Module, Replaces: u.options.Replaces, Repair: u.options.Repair, KeepOld: u.options.KeepOld, Rehearsal: u.options.Rehearsal,
		At: nanoseconds(u.options.At), Probation: u.options.terms(), VoidSchedule: u.options.VoidSchedule,
	}
	err := u.client.decide(ctx, &activation.Id, &activation.Deadline, func(ctx context.Context, rpc api.RulebookClient) error {
		u.attempts[string(activation.Id)] = true
		activated, err := rpc.Activate(ctx, activation)
		if err == nil {
			u.Version, u.Index, u.ActivatedAt = activated.Version, activated.Index, api.Time(activated.Time)
		}
		return err
	})
	if err == nil && activation.At != 0 {
		u.scheduled()
	}
	return err
}

func (u *upgrade) scheduled() {
	u.ActivatedAt = u.options.At.UTC()
	u.enter(Scheduled)
}

// recognise follows a refusal, and reports whether a stray copy of an earlier attempt has taken effect after all.
// It goes by the attempt's id, since a rollback or another operator may have brought in the same module.
func (u *upgrade) recognise(ctx context.Context) (found bool, err error) {
	if len(u.attempts) == 1 { // There was no earlier one.
		return false, nil
	}
	state, err := u.look(ctx) // before the versions, because a schedule may become one meanwhile
	if err != nil {
		return false, inDoubt(err)
	}
	if s := state.Schedule; u.attempts[string(s.GetRequest())] && s.Lapsed == "" {
		u.scheduled()
		return true, nil
	}
	versions, err := u.client.versions(ctx)
	for _, v := range versions {
		if u.attempts[string(v.Request)] {
			u.Version, u.Index, u.ActivatedAt = v.Number, v.FirstIndex-1, api.Time(v.ActivatedAt)
			return true, nil
		}
	}
	return false, inDoubt(err)
}

// inDoubt marks an error as leaving it open whether the activation happened.
func inDoubt(err error) error {
	if failure, ok := errors.AsType[*Error](err); ok {
		failure.Unknown = true
	}
	return err
}

func (u *upgrade) awaitTurn(ctx context.Context, turn func(*api.ProgressReply) bool) error {
	for ; ; sleep(ctx, migrationPoll) {
		state, err := u.look(ctx)
		if err != nil || turn(state) {
			return err
		}
		u.count(state.Migration)
		u.enter(Waiting)
		if state.Migration.GetSwept() && state.Active.GetNumber() >= u.options.Replaces {
			return u.stuck("an earlier migration cannot end, so nothing was activated")
		}
		if u.Paused && state.Active.GetNumber() >= u.options.Replaces {
			return &Error{Code: protocol.MigrationRunning, Message: "an earlier migration is paused, so nothing was activated: resume it first", Retryable: true}
		}
	}
}

// follow watches the migration that this version started or repaired, if there is one.
// An upgrade that is run again also watches the one that its module began before.
func (u *upgrade) follow(ctx context.Context) error {
	description, _, err := u.client.Describe(ctx, u.Version)
	if err != nil {
		return err
	}
	versions, err := u.client.versions(ctx)
	if err != nil {
		return err
	}
	earlier := func(m *api.Migration) bool {
		sameModule := slices.ContainsFunc(versions, func(v *api.Version) bool { return v.Number == m.Version && v.Module == u.Module })
		return m.Version < u.Version && !(sameModule && status.Converts(m.Doing))
	}
	for ; ; sleep(ctx, migrationPoll) {
		state, err := u.look(ctx)
		if err != nil {
			return err
		}
		if err := u.checkProbation(state); err != nil {
			return err
		}
		m := state.Migration
		if m == nil || earlier(m) || m.ToLayout != description.Layout {
			u.Converted, u.Stuck, u.StuckKeys, u.Paused = u.Total, 0, nil, false
			u.enter(Done)
			return nil
		}
		if u.count(m); u.options.Repair && u.Paused {
			u.enter(Done) // as far as it can be, until the sweep is resumed
			return nil
		}
		u.enter(Migrating)
		if m.Swept {
			return u.stuck(fmt.Sprintf("version %d is active, but its migration cannot end", u.Version))
		}
	}
}

// checkProbation fails if the new version has.
func (u *upgrade) checkProbation(state *api.ProgressReply) error {
	var outcome string
	switch active := state.Active; {
	case active.Number == u.Version+1 && active.Why == string(protocol.ByProbation):
		outcome = fmt.Sprintf("the rules of version %d have returned, as version %d", active.Restores, active.Number)
	case active.Probation.GetInconclusive(): // One caller may be why, so the upgrade goes on, with an alarm.
		return nil
	case active.Number == u.Version && active.Probation.GetVerdict() == string(protocol.ProbationFailed):
		outcome = "the previous rules cannot return, or fail those calls too, so it is still active, and any sweep is paused"
	default:
		return nil
	}
	if state.Migration.GetRepairNeeded() {
		outcome += ". " + status.RepairAdvice
	}
	return &Error{Code: CodeProbationFailed, Message: fmt.Sprintf("version %d failed its probation: %s", u.Version, outcome)}
}

func (u *upgrade) count(m *api.Migration) {
	u.Paused = m.GetPaused()
	u.Total, u.Converted, u.Stuck, u.StuckKeys = m.GetTotal(), m.GetTotal()-m.GetLeft(), m.GetStuck(), nil
	for _, key := range m.GetStuckKeys() {
		u.StuckKeys = append(u.StuckKeys, string(key))
	}
}

func (u *upgrade) stuck(what string) *Error {
	var names []string
	for _, key := range u.StuckKeys[:min(len(u.StuckKeys), namedKeys)] {
		names = append(names, fmt.Sprintf("%q", key))
	}
	if more := u.Stuck - uint64(len(names)); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	message := fmt.Sprintf("%s: the conversion failed for %s. Those records are intact, and only commands on them are refused. "+
		"Correct the conversion, and upgrade to it as a repair", what, strings.Join(names, ", "))
	return &Error{Code: CodeRecordsStuck, Message: message}
}
