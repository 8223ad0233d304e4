package cli

import (
	"testing"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
)

func TestVouchTakesTheFurtherOfTwoSnapshotsWithTheSameCommands(t *testing.T) {
	lost := func(snapshot uint64) *client.Status {
		return &client.Status{Blank: true, Doubt: &status.Doubt{Damaged: true, From: 4, Snapshot: snapshot}}
	}
	disks, err := vouchable(roster{{Name: "a1", Status: lost(7)}, {Name: "b1", Status: lost(8)}, {Name: "c1", Status: new(client.Status)}})
	if err != nil || disks.String() != "c1, b1" {
		t.Errorf("got %v, %v", disks, err)
	}
}

// The sound disk's replica restarted after the first vouch, and so needs the operator's word again.
func TestAVouchThatWasCutShortCanBeRepeated(t *testing.T) {
	disks, err := vouchable(roster{
		{Name: "a1", Status: new(client.Status)},
		{Name: "b1", Status: &client.Status{Doubt: &status.Doubt{Damaged: true, Accepted: true}}},
		{Name: "c1", Status: &client.Status{Blank: true}},
	})
	if err != nil || disks.String() != "a1, b1" {
		t.Errorf("got %v, %v", disks, err)
	}
}
