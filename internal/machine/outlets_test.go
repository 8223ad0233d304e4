package machine

import (
	"fmt"
	"strings"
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
		note("mallory", Topic, fmt.Sprint(i+1), "")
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
	if c.Outlets(Topic, "1") != nil || c.Outlets(Topic, "2") == nil {
		t.Error("the oldest note of a name that has too many has not given way")
	}
	if len(c.Outlets(Archive, "vault")) != 2 || c.Outlets(Archive, "attic") != nil || len(c.Outlets(RetiredArchive, "attic")) != 1 {
		t.Errorf("the archives are %v and %v", c.Outlets(Archive, "vault"), c.Outlets(Archive, "attic"))
	}
}

func TestATopicTakesNotesOnlyFromItsExporters(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: int(release.TopicsKeepTheirExporters) - 1, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	note := func(by string, kind OutletKind, place, note string) {
		c := Command{Kind: NoteOutlet, By: by, Outlet: Outlet{Kind: kind, Place: place, Note: note}}
		if err := m.Apply(m.Time(), [][]byte{c.Append(nil)}, func(int, *Receipt) {}); err != nil {
			t.Fatal(err)
		}
		m.Settle(m.Index())
	}
	want := func(topic, name, notes string) {
		t.Helper()
		var got []string
		held, err := m.Catalog().TopicNotes(topic, name)
		for _, o := range held {
			got = append(got, o.Note)
		}
		if err != nil {
			got = []string{"refused"}
		}
		if strings.Join(got, " ") != notes {
			t.Errorf("%s finds %q in topic %s, and not %q", name, got, topic, notes)
		}
	}
	note("billing", Topic, "old", "true")
	note("reader", Topic, "old", "false")
	note("dana", Exporters, "old", "reader")
	want("old", "billing", "true false")

	apply(t, m, Command{Kind: RaiseLevel, By: "dana", Level: uint32(release.TopicsKeepTheirExporters)})
	want("old", "billing", "refused")
	want("old", "reader", "refused")
	note("dana", Exporters, "old", "billing")
	want("old", "billing", "true")

	note("billing", Topic, "new", "first")
	note("reader", Topic, "new", "false")
	note("billing+2", Topic, "new", "second")
	want("new", "billing+3", "first second")
	want("new", "standby", "refused")
	note("dana", Exporters, "new", "reader")
	note("erin", Exporters, "new", "billing+2,standby")
	note("reader", Topic, "new", "false")
	note("standby", Topic, "new", "third")
	want("new", "standby", "first second third")
}
