package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"encoding/json"
	"io"
	"net"
	"testing"

	"example.com/rulebook/internal/cluster"
)

// Frames from the end that was dialled count as a voter's too.
func TestOnlyTheVoterItselfCanAnswerADial(t *testing.T) {
	w := newWorld(t, 3, true)
	one := w.start(1)
	for who, credentials := range map[string]*cluster.Credentials{
		"itself":                 w.credentials("r2", cluster.Voter),
		"another voter":          w.credentials("r3", cluster.Voter),
		"an observer":            w.credentials("o1", cluster.Observer),
		"an observer, same name": w.credentials("r2", cluster.Observer),
		"a caller, same name":    w.credentials("r2", cluster.Caller),
		"another cluster's":      newWorld(t, 3, true).credentials("r2", cluster.Voter),
	} {
		config := credentials.PeerTLS()
		config.ClientAuth, config.VerifyConnection = tls.NoClientCert, nil // an intruder trusts anyone
		l := tls.NewListener(listen(t), config)
		go func() {
			if c, err := l.Accept(); err == nil {
				defer c.Close()
				writeJSON(c, verdict{})
				io.Copy(io.Discard, c)
			}
		}()
		to := w.file.Voter(2)
		to.Peer = l.Addr().String()
		if _, err := one.dial(t.Context(), to, ""); (err == nil) != (who == "itself") {
			t.Errorf("%s: got %v", who, err)
		}
	}
}

func TestAPeerHasOnlySoManyStreams(t *testing.T) {
	w, l := newWorld(t, 1, true), listen(t)
	w.proxies[0].target.Store(l.Addr().String())
	defer Start(Config{
		Book: cluster.NewBook(w.file), Self: 1, Listener: l, Credentials: w.credentials("r1", cluster.Voter),
		OnStream: func(_ int, _ string, c net.Conn) {
			defer c.Close()
			c.Write([]byte{1})
			io.Copy(io.Discard, c)
		},
	}).Close()
	open := func(observer string) (c net.Conn, served bool) {
		c, err := w.dialAs(w.credentials(observer, cluster.Observer), greeting{protocol, w.file.ID, 0, 1, "snapshot"}, 1)
		check(t, err)
		_, err = c.Read(make([]byte, 1))
		return c, err == nil
	}
	first, _ := open("greedy")
	for n := 2; n <= maxStreams+2; n++ {
		if _, served := open("greedy"); served != (n <= maxStreams) {
			t.Fatalf("stream %d: served is %v", n, served)
		}
	}
	if _, served := open("modest"); !served {
		t.Error("another observer was kept out")
	}
	first.Close()
	for served := false; !served; {
		_, served = open("greedy")
	}
}

// FuzzGreeting shows each greeting to voter 1 under each certificate. None may get more than its holder's rights.
func FuzzGreeting(f *testing.F) {
	w := newWorld(f, 3, true)
	m := &Mesh{config: Config{
		Book: cluster.NewBook(w.file), Self: 1, Credentials: w.credentials("r1", cluster.Voter),
		OnStream: func(int, string, net.Conn) {}, Children: Branches{OnMessage: func(string, []byte) {}},
	}}
	conns := map[cluster.Member]*conn{}
	for _, name := range []string{"r1", "r2", "r3"} {
		for _, role := range []cluster.Role{cluster.Voter, cluster.Observer, cluster.Operator, cluster.Caller} {
			near, far := net.Pipe()
			secured := tls.Server(near, m.config.Credentials.ServerTLS()) // which, unlike the peer port's, lets every role this far
			go tls.Client(far, w.credentials(name, role).ClientTLS("r1")).Handshake()
			check(f, secured.Handshake())
			conns[cluster.Member{Name: name, Role: role}] = &conn{Conn: secured}
		}
	}
	// The id is random, and every process of a fuzzing run must read an input alike.
	id := []byte("ID")
	for _, g := range []greeting{{protocol, "ID", 2, 1, ""}, {protocol, "ID", 3, 1, "snapshot"}, {protocol, "ID", 0, 1, branchPurpose}, {protocol, "ID", 0, 1, ""}} {
		seed, _ := json.Marshal(g)
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		text = bytes.ReplaceAll(text, id, []byte(w.file.ID))
		var g greeting
		if readJSON(bytes.NewReader(append(binary.BigEndian.AppendUint32(nil, uint32(len(text))), text...)), &g) != nil {
			return
		}
		for member, c := range conns {
			asVoter := member.Role == cluster.Voter && g.Purpose != branchPurpose && member.Name == map[int]string{2: "r2", 3: "r3"}[g.From]
			asObserver := member.Role == cluster.Observer && g.Purpose != "" && g.From == 0
			want := g.Protocol == protocol && g.Cluster == w.file.ID && g.To == 1 && (asVoter || asObserver)
			if err := m.judge(c, g); (err == nil) != want {
				t.Fatalf("%+v from %+v got %v", g, member, err)
			}
		}
	})
}
