package client

import (
	"crypto/tls"
	"net"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/framed"
)

func TestAListOfVotersCountsOnlyWithAVotersCertificate(t *testing.T) {
	file, _ := cluster.New([]cluster.Replica{{Name: "a1", Site: "A", Client: "h:1", Peer: "h:2"}})
	authority, _ := cluster.NewAuthority(file.ID)
	shop, _ := authority.Issue(file, "shop", cluster.Caller)
	for _, member := range []cluster.Member{{Name: "o1", Role: cluster.Observer}, {Name: "a1", Role: cluster.Voter}} {
		holder, _ := authority.Issue(file, member.Name, member.Role)
		server := holder.ServerTLS()
		server.NextProtos = []string{framed.Protocol}
		listener, err := tls.Listen("tcp", "127.0.0.1:0", server)
		if err != nil {
			t.Fatal(err)
		}
		defer listener.Close()
		go func(l net.Listener) {
			if conn, err := l.Accept(); err == nil {
				framed.NewWriter(conn).Send(&api.Answers{Voters: newVoter})
				conn.Close()
			}
		}(listener)

		config := Addresses(listener.Addr().String())
		config.Credentials = shop
		c, _ := New(config)
		defer c.Close()
		c.runFramed(&link{replica: config.Replicas[0], ctx: t.Context()})
		if followed := len(c.Replicas()) > 1; followed != (member.Role == cluster.Voter) {
			t.Errorf("the list of %v made it %v", member, c.Replicas())
		}
	}
}
