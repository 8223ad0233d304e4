package cli

import (
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// afterARemoval is a replica whose list of voters is no longer the founders'.
type afterARemoval struct{ server.Backend }

func (b afterARemoval) Status() status.Status {
	own := b.Backend.Status()
	own.Voters.Revision.Changes++
	return own
}

func TestAnOverrideWaitsOnlyForThePresentVoters(t *testing.T) {
	r := servertest.Start(t, false, "a").Replicas[0]
	s := server.New(server.Config{Backend: afterARemoval{r.Node}, Log: slog.New(slog.DiscardHandler)})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go s.Serve(listener)
	defer s.Stop()
	before := client.Config{Timeout: time.Minute, Replicas: []client.Replica{{Name: r.Name, Address: listener.Addr().String()}, {Name: "left", Address: "127.0.0.1:1"}}}
	if err := awaitService(t.Context(), new(output), before); err != nil {
		t.Error(err)
	}
}

func TestSalvageNamesASurvivorThatHasHaltedWithAnotherHistory(t *testing.T) {
	members := roster{{Name: "a1", Status: new(client.Status)}, {Name: "o1", Status: &client.Status{Parted: true}, observer: true}}
	places := otherSurvivors(t.Context(), nil, members, nil, members[0], consensus.Position{}, 5)
	if len(places) != 1 || !strings.Contains(places[0], "o1") {
		t.Errorf("it names %q", places)
	}
}
