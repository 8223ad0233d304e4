package machine

import (
	"fmt"
	"testing"

	"example.com/rulebook/internal/release"
)

func TestOutletsAreBoundedAndOutlastASnapshot(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	note := func(by string, kind OutletKind, place, note string) {
		apply(t, m, Command{Kind: NoteOutlet, By: by, Outlet: Outlet{Kind: kind, Place: place, Note: note}})
	}
	note("billing", Topic, "0", "first")
	note("billing", Topic, "0", "second")
	for i := range mostOutlets + 1 {
		note("mallory", Topic, fmt.Sprint(i), "")
	}
	for _, place := range []string{"vault", "attic"} {
		note("archiver", Archive, place, "one")
		note("archiver", Archive, place, "its twin")
	}
	note("dana", RetiredArchive, "attic", "")

	loaded := restore(t, save(t, m.Snapshot()), m.options)
	defer loaded.Close()
	c := loaded.Catalog()
	if topics := c.Outlets(Topic, "0"); len(topics) != 1 || topics[0].Note != "second" {
		t.Errorf("the topic has the notes %v", topics)
	}
	if len(c.Outlets(Archive, "vault")) != 2 || c.Outlets(Archive, "attic") != nil || len(c.Outlets(RetiredArchive, "attic")) != 1 {
		t.Errorf("the archives are %v and %v", c.Outlets(Archive, "vault"), c.Outlets(Archive, "attic"))
	}
}
