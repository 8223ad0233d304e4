package server_test

import (
	"strconv"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

func TestARaisedClusterMayHaveUnnotedTopicsUntilNow(t *testing.T) {
	t.Parallel()
	operator := clientAs(t, servertest.StartAt(t, 4, true, "a"), "operator")
	ask := func() (through int64, found bool) {
		note, found, err := operator.FindTopic(t.Context(), protocol.EarlierTopics)
		must(t, err)
		through, _ = strconv.ParseInt(note, 10, 64)
		return through, found
	}
	if operator.NoteTopic(t.Context(), protocol.EarlierTopics, "0") == nil {
		t.Error("a reader has replaced the cluster's own note")
	}
	first, _ := ask()
	if second, _ := ask(); time.Since(time.Unix(0, first)).Abs() > time.Hour || second <= first {
		t.Errorf("the note was %d, and then %d", first, second)
	}
}

func TestAClusterThatBeganWithNotesHasNoEarlierTopics(t *testing.T) {
	t.Parallel()
	operator := clientAs(t, servertest.Start(t, true, "a"), "operator")
	if note, found, err := operator.FindTopic(t.Context(), protocol.EarlierTopics); note != "0" || !found {
		t.Errorf("the note is %q: %v", note, err)
	}
}

func TestANameHearsOfAnothersLaterNote(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	c.Admit(t, "standby", cluster.Grant{Reads: []cluster.Topic{cluster.Feed}})
	must(t, clientAs(t, c, "operator").NameExporters(t.Context(), "charges", []string{"standby", "operator"}))
	must(t, clientAs(t, c, "standby").NoteTopic(t.Context(), "charges", "earlier"))
	must(t, clientAs(t, c, "operator").NoteTopic(t.Context(), "charges", "later"))
	for name, want := range map[string]string{"standby": "earlier\nlater", "operator": "later"} {
		if note, _, err := clientAs(t, c, name).FindTopic(t.Context(), "charges"); note != want {
			t.Errorf("%s finds %q: %v", name, note, err)
		}
	}
}
