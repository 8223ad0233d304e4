package client

import (
	"context"
	"crypto/tls"
	"net"
	"slices"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
)

const newVoter = `{"changes": 2, "members": [{"name": "a1", "site": "A", "client": "h:1", "stage": "removed"}, {"name": "b1", "site": "A", "client": "h:3"}]}`

// tell has a replica send the client a list of voters.
func tell(t *testing.T, c *Client, from Replica, list string) {
	if err := c.hear(&link{replica: from}, &api.Answers{Voters: list}); err != nil {
		t.Fatal(err)
	}
}

func TestAnObserverCannotChangeAClientsVoters(t *testing.T) {
	voter, observer := Replica{Name: "a1", Address: "h:1"}, Replica{Name: "o1", Address: "h:2", Observer: true}
	c, _ := New(Config{Replicas: []Replica{voter, observer}})
	defer c.Close()
	if tell(t, c, observer, newVoter); !slices.Equal(c.Replicas(), []Replica{voter, observer}) {
		t.Errorf("the observer's list made it %v", c.Replicas())
	}
	if tell(t, c, voter, newVoter); !slices.Equal(c.Replicas(), []Replica{observer, {Name: "b1", Site: "A", Address: "h:3"}}) {
		t.Errorf("the voter's list made it %v", c.Replicas())
	}
}

func TestOnlyANewVoterItselfMayAnswerAtItsAddress(t *testing.T) {
	file, _ := cluster.New([]cluster.Replica{{Name: "a1", Site: "A", Client: "h:1", Peer: "h:2"}})
	authority, _ := cluster.NewAuthority(file.ID)
	issue := func(name string, role cluster.Role) *Credentials {
		credentials, err := authority.Issue(file, name, role)
		if err != nil {
			t.Fatal(err)
		}
		return credentials
	}
	config := Config{Replicas: []Replica{{Name: "a1", Address: "h:1"}}, Credentials: issue("shop", cluster.Caller)}
	observer, removed := issue("o1", cluster.Observer), issue("a1", cluster.Voter)
	file.Replicas = []cluster.Replica{{Name: "b1", Site: "A", Client: "h:3", Peer: "h:4"}}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	for holder, want := range map[*Credentials]bool{observer: false, removed: false, issue("b1", cluster.Voter): true} {
		near, _ := net.Dial("tcp", listener.Addr().String())
		far, _ := listener.Accept()
		config.Dial = func(context.Context, Replica) (net.Conn, error) { return near, nil }
		c, _ := New(config)
		tell(t, c, config.Replicas[0], newVoter)
		conn := c.newConn(c.Replicas()[0])
		conn.Connect()
		server := holder.ServerTLS()
		server.NextProtos = []string{"h2"}
		if err := tls.Server(far, server).Handshake(); (err == nil) != want {
			t.Errorf("%s answered for b1, and the handshake gave %v", holder.Name, err)
		}
		far.Close()
		conn.Close()
		c.Close()
	}
}
