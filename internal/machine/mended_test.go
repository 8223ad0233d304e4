package machine

import (
	"bytes"
	"testing"

	"example.com/rulebook/internal/release"
)

// startAt is startBank at a format level.
func startAt(t *testing.T, level int) *Machine {
	m := start(t, Genesis{Voters: 1, Level: level, Module: variant(t, "whole")}, Options{})
	t.Cleanup(m.Close)
	return m
}

// receiptOf applies one command, whatever becomes of it.
func receiptOf(t *testing.T, m *Machine, c Command) (receipt Receipt) {
	t.Helper()
	err := m.Apply(m.Time(), [][]byte{c.Append(nil)}, func(_ int, r *Receipt) {
		receipt = *r
		receipt.Reply = bytes.Clone(r.Reply)
	})
	if err != nil {
		t.Fatal(err)
	}
	m.Settle(m.Index())
	return receipt
}

func TestARollbackPassesOverARepeatedUpgrade(t *testing.T) {
	for level, want := range map[int]uint32{release.ChangingVoters: 2, release.Mended: 1} {
		m := startAt(t, level)
		upgrade(t, m, variant(t, "dearer"))
		upgrade(t, m, variant(t, "dearer"))
		if r := receiptOf(t, m, Command{Kind: Rollback, Replaces: 3}); m.Catalog().Active().Restores != want {
			t.Errorf("at level %d, the rollback got %+v and restores version %d; want %d", level, r, m.Catalog().Active().Restores, want)
		}
	}
}
