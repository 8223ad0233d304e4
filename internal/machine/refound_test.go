package machine

import (
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/machine/command"
)

// A schedule that is due takes effect at a restored cluster's first command, though its voters have yet to vote.
func TestARefoundedClusterKeepsItsSchedule(t *testing.T) {
	m := startBank(t)
	scheduled, other := chunksOf(variant(t, "dearer")), chunksOf(variant(t, "fee"))
	apply(t, m, append(other, command.Command{Body: command.Ready{Module: moduleOf(other), Voter: 1}})...)
	hash := moduleOf(scheduled)
	apply(t, m, append(scheduled, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: 1, At: second}})...)
	if err := m.Refound(3); err != nil {
		t.Fatal(err)
	}
	var version uint32
	if err := m.Apply(second, [][]byte{command.Encode(command.Ping{})}, func(_ int, r *Receipt) { version = r.Version }); err != nil || version != 2 {
		t.Errorf("the first command ran under version %d, with %v; the schedule is %+v", version, err, m.Catalog().Schedule)
	}
	if votes := m.Catalog().Find(moduleOf(other)).Votes; votes[0].Cast() {
		t.Errorf("a module that is not scheduled has the votes %+v", votes)
	}
}

// A schedule whose module the voters have since refused lapses in a restored cluster, as it would have in the old one.
func TestARefoundedClusterKeepsARefusal(t *testing.T) {
	for _, incapable := range []bool{false, true} {
		m, chunks := startBank(t), chunksOf(variant(t, "dearer"))
		hash := moduleOf(chunks)
		apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: 1, At: second}})...)
		apply(t, m, command.Command{Body: command.Ready{Module: hash, Voter: 1, Refusal: "not with this binary", Incapable: incapable}})
		m.options.Loader = &loader{map[protocol.Hash]bool{hash: true}}
		if err := m.Refound(3); err != nil {
			t.Fatal(err)
		}
		if err := m.Apply(second, [][]byte{command.Encode(command.Ping{})}, nil); err != nil || m.Catalog().Schedule.Pending() {
			t.Errorf("the first command met %v, and the schedule is %+v", err, m.Catalog().Schedule)
		}
	}
}

// A change of layout that has waited for a migration is due as soon as that ends, which is just the state that a restore to before it takes.
func TestARestoreCancelsAScheduleThatIsDue(t *testing.T) {
	m, chunks := startBank(t), chunksOf(variant(t, "dearer"))
	hash := moduleOf(chunks)
	apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: 1, At: second}})...)
	m.time = second
	if !m.Catalog().Due(m.Time()) {
		t.Fatal("the schedule should be due")
	}
	if m.Unschedule(); m.Catalog().Schedule != nil || m.Catalog().Active().Number != 1 {
		t.Errorf("version %d is active, and the schedule is %+v", m.Catalog().Active().Number, m.Catalog().Schedule)
	}
}

// The next index was another command's in the old cluster, and its readers must learn that they have lost that one.
func TestARestoreTakesNoIndexToCancelASchedule(t *testing.T) {
	m, chunks := startBank(t), chunksOf(variant(t, "dearer"))
	hash := moduleOf(chunks)
	apply(t, m, append(chunks, command.Command{Body: command.Ready{Module: hash, Voter: 1}}, command.Command{Body: command.Activate{Module: hash, Replaces: 1, At: second}})...)
	before := m.Index()
	if m.Unschedule(); m.Index() != before {
		t.Errorf("it went from index %d to %d", before, m.Index())
	}
}

func TestARestoreCanPauseTheSweep(t *testing.T) {
	m := startBank(t)
	apply(t, m, call(t, m, "set", `{"key": "a"}`))
	apply(t, m, upgradeCommands(m, variant(t, "tenths"), nil)...)
	m.PauseBackground()
	loaded := restore(t, save(t, m.Snapshot()), m.options)
	defer loaded.Close()
	if c := loaded.Catalog(); c.Migration == nil || c.Sweeping() {
		t.Errorf("the migration is %+v", c.Migration)
	}
}
