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

func TestVouchIsNeededWhenEveryDiskHasMissedAnOverride(t *testing.T) {
	members := roster{
		{Name: "a1", Status: &client.Status{MissedOverride: true}},
		{Name: "b1", Status: &client.Status{MissedOverride: true}},
		{Name: "c1", Status: &client.Status{Blank: true}},
	}
	if disks, err := vouchable(members); err != nil || disks.String() != "a1, b1" {
		t.Errorf("got %v, %v", disks, err)
	}
	members[1].Status.MissedOverride = false
	if disks, err := vouchable(members); err == nil {
		t.Errorf("it would vouch for %v, although b1 can be elected", disks)
	}
}

// A replica that has parted from the cluster casts no vote, however much its disk holds.
func TestVouchPassesOverADoubtedDiskThatHasParted(t *testing.T) {
	disks, err := vouchable(roster{
		{Name: "a1", Status: new(client.Status)},
		{Name: "b1", Status: &client.Status{Parted: true, Doubt: &status.Doubt{From: 90}}},
		{Name: "c1", Status: &client.Status{Doubt: &status.Doubt{From: 7}}},
	})
	if err != nil || disks.String() != "a1, c1" {
		t.Errorf("got %v, %v", disks, err)
	}
}

// Counting a1 would make the sound disks seem a majority, and leave out the disk that the election needs.
func TestVouchPassesOverAVoterWhoseLogHasFailed(t *testing.T) {
	disks, err := vouchable(roster{
		{Name: "a1", Status: &client.Status{Withdrawn: true}},
		{Name: "b1", Status: new(client.Status)},
		{Name: "c1", Status: &client.Status{Doubt: &status.Doubt{From: 7}}},
	})
	if err != nil || disks.String() != "b1, c1" {
		t.Errorf("got %v, %v", disks, err)
	}
}

// In a container every process has the PID 1.
func TestVouchTellsTwoRunsWithOnePIDApart(t *testing.T) {
	run := func(name string) member { return member{Name: "a1", Status: &client.Status{PID: 1, Run: name}} }
	if !sameProcess(run("first"), run("first")) || sameProcess(run("first"), run("second")) {
		t.Error("a restart went unnoticed, or was made up")
	}
}
