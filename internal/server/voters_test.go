package server_test

import (
	"log/slog"
	"net"
	"testing"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/server"
	"example.com/rulebook/internal/server/servertest"
)

// overtaken is a replica at which something else happens just before each change of voters is ordered.
type overtaken struct {
	server.Backend
	first func()
}

func (o overtaken) Submit(cmd []byte, done func(machine.Receipt, error)) {
	if command.KindOf(cmd) == command.KindSetVoters {
		o.first()
	}
	o.Backend.Submit(cmd, done)
}

// A client repeats a request that an election has left without an answer, and the first copy may be ordered after all.
func TestAChangeOfVotersThatItsOwnCopyOvertakesSucceeds(t *testing.T) {
	t.Parallel()
	admit := func(name, host string) voters.Change {
		return voters.Change{Step: voters.Admit, Member: voters.Member{Name: name, Site: "b", Client: host + ":1", Peer: host + ":2"}}
	}
	wanted := admit("b2", "127.0.0.1")
	for first, code := range map[voters.Change]string{wanted: "", admit("b3", "127.0.0.2"): protocol.VotersChanged} {
		c := servertest.Start(t, true, "a")
		operator := func(address string) *client.Client {
			config := client.Addresses(address)
			config.Credentials, config.Pinned = c.Credentials(t, "operator"), true
			connected, err := client.New(config)
			must(t, err)
			t.Cleanup(connected.Close)
			return connected
		}
		direct := operator(c.Replicas[0].Client)
		backend := overtaken{c.Replicas[0].Node, func() {
			if _, err := direct.ChangeVoters(t.Context(), first); err != nil {
				t.Error(err)
			}
		}}
		s := server.New(server.Config{Backend: backend, Credentials: c.Credentials(t, "a1"), Log: slog.New(slog.DiscardHandler)})
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		go s.Serve(listener)
		t.Cleanup(s.Stop)

		list, err := operator(listener.Addr().String()).ChangeVoters(t.Context(), wanted)
		m, _ := list.Find("b2")
		if refusal, _ := err.(*client.Error); code == "" && (err != nil || m.Stage != voters.Learner) || code != "" && (refusal == nil || refusal.Code != code) {
			t.Errorf("after the admission of %s, that of b2 got %+v, %v", first.Member.Name, list, err)
		}
	}
}
