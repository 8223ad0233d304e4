package sdktest

import (
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/build"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/outcomes"
	"example.com/rulebook/internal/sheet"
)

// An Option stands for a flag of `rulebook upgrade`.
type Option func(*options)

type options struct {
	sheets    build.Sheets
	keepOld   bool
	noKeepOld bool
	discard   []string
	force     bool
	probation protocol.Terms
	rises     []string
}

// Sheet gives a sheet the rows of a CSV file. Without it, an upgrade carries the active rows over.
func Sheet(name, file string) Option {
	return func(o *options) { o.sheets.Files[name] = file }
}

// Force goes ahead with an upgrade that its rehearsal blocks. It is off because `rulebook upgrade` would stop there.
// Set it to test what faulty rules do. See journal/bugs/test-kit-runs-no-rehearsal.md.
func Force() Option {
	return func(o *options) { o.force = true }
}

// KeepOld keeps the rows that an upgrade converts, for sdk.Former. It is off because they are kept unasked if there is ample room.
// Set it to test rules that mend a wrong rewrite. See journal/steps-from-outside.md.
func KeepOld() Option {
	return func(o *options) { o.keepOld = true }
}

// NoKeepOld keeps no old rows, and accepts the fields that a conversion only changes. In a repair, it frees the keys that have no room for theirs.
func NoKeepOld() Option {
	return func(o *options) { o.noKeepOld = true }
}

// Discard names fields that a conversion may change, empty or remove, though no old row keeps their values.
func Discard(fields ...string) Option {
	return func(o *options) { o.discard = append(o.discard, fields...) }
}

// NoProbation keeps the new version however many calls fail or are declined. Without it, the previous rules return as they would in a cluster.
func NoProbation() Option {
	return func(o *options) { o.probation = protocol.Terms{} }
}

// ExpectRise names methods that are meant to decline or fail more calls than before, so that this does not fail the probation.
func ExpectRise(methods ...string) Option {
	return func(o *options) { o.rises = append(o.rises, methods...) }
}

func gather(given []Option) options {
	o := options{sheets: build.Sheets{Files: map[string]string{}}, probation: protocol.UsualTerms}
	for _, option := range given {
		option(&o)
	}
	return o
}

// Upgrade activates rules and converts every record. It fails the test if the upgrade is refused,
// or if a record is left stuck. Empty rules stand for the active ones, to change only a [Sheet].
func (b *Book) Upgrade(rules string, options ...Option) {
	b.t.Helper()
	b.must(b.Activate(rules, options...))
	if stuck := b.Sweep(); len(stuck) > 0 {
		b.t.Fatalf("the records %q are stuck:\n%s", stuck, b.printed)
	}
}

// Activate makes rules the next version, or returns the reason why a cluster would refuse them, or their rehearsal would block them.
// That is run on the test's records and its calls since the last upgrade, and judges all but speed.
// Records keep their layout until a command or a timer touches them, or until [Book.Sweep].
func (b *Book) Activate(rules string, options ...Option) error {
	b.t.Helper()
	return b.activate(rules, gather(options), false)
}

// Repair is [Book.Activate] for rules that replace the code of all outstanding conversions, jobs and timers.
func (b *Book) Repair(rules string, options ...Option) error {
	b.t.Helper()
	return b.activate(rules, gather(options), true)
}

// Rollback brings back the previous rules, or returns the reason why a cluster would not.
func (b *Book) Rollback() error {
	b.t.Helper()
	defer b.wake()
	return b.order(command.Command{Body: command.Rollback{Replaces: b.machine.Catalog().Active().Number}})
}

// Sweep takes the entries that no command has touched through the running migration or job. It returns the keys of those that are stuck.
func (b *Book) Sweep() (stuck []string) {
	b.t.Helper()
	b.printed = nil
	for b.machine.Catalog().Sweeping() {
		b.apply(command.Command{Body: command.Sweep{}})
	}
	b.wake()
	migration := b.machine.Catalog().Migration
	if migration == nil {
		return nil
	}
	if migration.Paused {
		b.t.Fatalf("the sweep is paused, as after a repair is rolled back: repair it again")
	}
	return slices.Sorted(slices.Values(migration.StuckKeys))
}

// Drop removes the rows that [KeepOld] kept in a table such as record@1.
func (b *Book) Drop(table string) {
	b.t.Helper()
	b.must(b.order(command.Command{Body: command.DropTable{Name: table}}))
	b.Sweep()
}

func (b *Book) activate(rules string, o options, repair bool) (err error) {
	b.t.Helper()
	active := b.machine.Catalog().Active()
	module := b.machine.Catalog().ModuleWithHash(active.Module)
	o.sheets.Replaced, err = sheet.In(module, active.Description)
	b.must(err)
	if rules != "" {
		module = b.build(rules)
	}
	if module, err = b.fill(module, o.sheets); err != nil {
		return err
	}
	var commands []command.Command
	hash := protocol.HashOf(module)
	for chunk := range slices.Chunk(module, protocol.ChunkSize) {
		offset := uint32(len(commands) * protocol.ChunkSize)
		commands = append(commands, command.Command{Body: command.Stage{Module: hash, Size: uint32(len(module)), Offset: offset, Chunk: chunk}})
	}
	if err := b.order(append(commands, command.Command{Body: command.Ready{Module: hash, Voter: 1}})...); err != nil {
		return err
	}
	activate := command.Activate{
		Module: hash, Replaces: active.Number, Repair: repair, KeepOld: o.keepOld, Probation: o.probation, Rises: outcomes.UsualRises(o.probation, strings.Join(o.rises, ",")),
	}
	if g := b.machine.Catalog().Migration; repair && !o.noKeepOld && g != nil && g.KeepOld {
		activate.KeepOld = true
	}
	plan, err := b.rehearse(activate, o)
	if err == nil && !o.force {
		err = blocks(plan)
	}
	if err != nil {
		return err
	}
	activate.KeepOld = plan.KeepOld
	commands = []command.Command{{Body: activate}}
	if g := b.machine.Catalog().Migration; repair && g != nil && g.Paused {
		commands = append(commands, command.Command{Body: command.Resume{}})
	}
	defer b.wake() // A new version tries the failed timers again.
	return b.order(commands...)
}

// fill checks a module, and gives it its sheets.
func (b *Book) fill(module []byte, sheets build.Sheets) ([]byte, error) {
	b.t.Helper()
	program, err := loader{}.Load(protocol.HashOf(module), module)
	if err != nil {
		return nil, err
	}
	module, warnings, err := sheets.Fill(module, program.Description())
	b.warn(warnings)
	return module, err
}

// Trust lets a caller's calls decide a probation alone, as "rulebook trust" does. A book begins by trusting only "dev".
func (b *Book) Trust(caller string) {
	b.t.Helper()
	if r := b.apply(command.Command{Body: command.Trust{Name: caller}}); r.Outcome != machine.OK {
		b.t.Fatalf("cannot trust the caller: %s", r.Detail)
	}
}
