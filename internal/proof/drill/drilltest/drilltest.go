// Package drilltest is what the tests that run whole drills share.
package drilltest

import (
	"testing"

	"example.com/rulebook/internal/proof/drill/report"
	"example.com/rulebook/internal/proof/drill/workload"
)

// Read reads a workload. Under -short it keeps every event, and thins the rest.
func Read(t *testing.T, path string) *workload.File {
	file, err := workload.Read(path)
	if err != nil {
		t.Fatal(err)
	}
	if testing.Short() {
		file.Accounts /= 10
		file.ScaleRate(0.25)
	}
	return file
}

// MustPass requires that every command of the file was answered and checked, and that every event ran its course.
func MustPass(t *testing.T, file *workload.File, r *report.Result, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	r.WriteText(t.Output())
	commands := 0
	for range file.Commands() {
		commands++
	}
	if len(r.Violations) > 0 || r.Unanswered > 0 || r.Commands != commands || r.Checked != commands || r.AccountsChecked != file.Accounts {
		t.Fatalf("the workload has %d commands and %d accounts, and all must be answered and right", commands, file.Accounts)
	}
	if len(r.Upgrades)+len(r.Faults)+len(r.Passes) != len(file.Events) || r.Resent == 0 || r.DigestsCompared == 0 || r.Linearizable == 0 {
		t.Fatal("some event or check did not happen")
	}
}
