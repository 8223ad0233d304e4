package machine

import (
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/machine/settings"
	"example.com/rulebook/internal/release"
)

func TestOutletsAreBoundedAndOutlastASnapshot(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: release.Highest, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	note := func(by string, kind settings.OutletKind, place, note string) {
		apply(t, m, command.Command{By: by, Body: command.NoteOutlet{Outlet: settings.Outlet{Kind: kind, Place: place, Note: note}}})
	}
	note("billing", settings.Topic, "0", "first")
	note("billing", settings.Topic, "0", "second")
	for i := range settings.MostOutlets + 1 {
		note("mallory", settings.Topic, fmt.Sprint(i+1), "")
	}
	for _, place := range []string{"vault", "attic"} {
		note("archiver", settings.Archive, place, "one")
		note("archiver", settings.Archive, place, "its twin")
	}
	note("dana", settings.RetiredArchive, "attic", "")

	loaded := restore(t, save(t, m.Snapshot()), m.options)
	defer loaded.Close()
	c := loaded.Catalog()
	if topics := c.Outlets(settings.Topic, "0"); len(topics) != 1 || topics[0].Note != "second" {
		t.Errorf("the topic has the notes %v", topics)
	}
	if c.Outlets(settings.Topic, "1") != nil || c.Outlets(settings.Topic, "2") == nil {
		t.Error("the oldest note of a name that has too many has not given way")
	}
	if len(c.Outlets(settings.Archive, "vault")) != 2 || c.Outlets(settings.Archive, "attic") != nil || len(c.Outlets(settings.RetiredArchive, "attic")) != 1 {
		t.Errorf("the archives are %v and %v", c.Outlets(settings.Archive, "vault"), c.Outlets(settings.Archive, "attic"))
	}
}

func TestATopicTakesNotesOnlyFromItsExporters(t *testing.T) {
	m := start(t, Genesis{Voters: 1, Level: int(release.TopicsKeepTheirExporters) - 1, Module: variant(t, "whole")}, Options{})
	defer m.Close()
	note := func(by string, kind settings.OutletKind, place, note string) {
		c := command.Command{By: by, Body: command.NoteOutlet{Outlet: settings.Outlet{Kind: kind, Place: place, Note: note}}}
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
	note("billing", settings.Topic, "old", "true")
	note("reader", settings.Topic, "old", "false")
	note("dana", settings.Exporters, "old", "reader")
	want("old", "billing", "true false")

	apply(t, m, command.Command{By: "dana", Body: command.RaiseLevel{Level: uint32(release.TopicsKeepTheirExporters)}})
	want("old", "billing", "refused")
	want("old", "reader", "refused")
	note("dana", settings.Exporters, "old", "billing")
	want("old", "billing", "true")

	note("billing", settings.Topic, "new", "first")
	note("reader", settings.Topic, "new", "false")
	note("billing+2", settings.Topic, "new", "second")
	want("new", "billing+3", "first second")
	want("new", "standby", "refused")
	note("dana", settings.Exporters, "new", "reader")
	note("erin", settings.Exporters, "new", "billing+2,standby")
	note("reader", settings.Topic, "new", "false")
	note("standby", settings.Topic, "new", "third")
	want("new", "standby", "first second third")
}
