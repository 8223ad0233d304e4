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
