package server_test

import (
	"errors"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

// An exporter that has lost its cursor would take the lift, and send every write again with a higher order.
func TestAnotherReadersNoteLiftsNoOrder(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	for _, name := range []string{"billing", "reader"} {
		c.Admit(t, name, cluster.Grant{Reads: []cluster.Topic{cluster.Feed}})
	}
	billing, reader := clientAs(t, c, "billing"), clientAs(t, c, "reader")
	const own, lift = `{"from":0,"spread":1}`, `{"lifts":[{"after":0,"base":4000000000000000000}]}`
	isRefused := func(err error) bool {
		refusal, _ := errors.AsType[*client.Error](err)
		return refusal != nil && refusal.Code == protocol.NotAnExporter
	}
	must(t, billing.NoteTopic(t.Context(), "charges", own))
	if reader.NameExporters(t.Context(), "charges", []string{"reader"}) == nil {
		t.Error("a reader has made itself the exporter")
	}
	if err := reader.NoteTopic(t.Context(), "charges", lift); !isRefused(err) {
		t.Errorf("the false note got %v", err)
	}
	if note, _, err := billing.FindTopic(t.Context(), "charges"); note != own {
		t.Errorf("the exporter finds %q: %v", note, err)
	}

	// The reader comes first.
	must(t, reader.NoteTopic(t.Context(), "notices", lift))
	if note, _, err := billing.FindTopic(t.Context(), "notices"); !isRefused(err) {
		t.Errorf("the exporter finds %q: %v", note, err)
	}
	must(t, clientAs(t, c, "operator").NameExporters(t.Context(), "notices", []string{"billing"}))
	if note, found, err := billing.FindTopic(t.Context(), "notices"); found || err != nil {
		t.Errorf("once it is named, the exporter finds %q: %v", note, err)
	}
}
