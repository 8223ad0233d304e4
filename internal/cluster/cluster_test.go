package cluster

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustMention(t *testing.T, err error, words string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v, want an error that says %q", err, words)
	}
}

func parse(specs ...string) (File, error) {
	var replicas []Replica
	for _, spec := range specs {
		r, err := ParseReplica(spec)
		if err != nil {
			return File{}, err
		}
		replicas = append(replicas, r)
	}
	return New(replicas)
}

// initCluster lays out a cluster, and returns its folder and a way to load its members.
func initCluster(t *testing.T) (string, func(string) *Credentials) {
	f, err := parse("a1@A=one.example:7100:7200", "b1@B=[2001:db8::1]:7100:7200")
	check(t, err)
	dir := filepath.Join(t.TempDir(), "cluster")
	check(t, Init(dir, f))
	return dir, func(name string) *Credentials {
		c, err := LoadCredentials(filepath.Join(dir, name))
		check(t, err)
		if !reflect.DeepEqual(c.File, f) || c.Name != name {
			t.Fatalf("loaded %s of %+v, want %s of %+v", c.Name, c.File, name, f)
		}
		return c
	}
}

func TestBadClustersAreExplained(t *testing.T) {
	for words, specs := range map[string][]string{
		"needs 1 to":      nil,
		"write NAME@SITE": {"a1=h:1:2"},
		"such as":         {"a1@A=h:1"},
		"port from 1":     {"a1@A=h:0:70000"},
		"letters, digits": {"../a1@A=h:1:2"},
		"reserved":        {"Operator@A=h:1:2"},
		"two replicas":    {"a1@A=h:1:2", "A1@A=h:3:4"},
		"again by b1":     {"a1@A=h:1:2", "b1@B=h:2:3"},
		"two ports":       {"a1@A=h:1:1"},
	} {
		_, err := parse(specs...)
		mustMention(t, err, words)
	}
	path := filepath.Join(t.TempDir(), FileName)
	check(t, os.WriteFile(path, []byte(`{"id": "x", "replica": []}`), 0o600))
	_, err := Load(path)
	mustMention(t, err, `unknown field "replica"`)
}

func TestInitKeepsKeysPrivateAndOverwritesNothing(t *testing.T) {
	dir, load := initCluster(t)
	keys, err := filepath.Glob(filepath.Join(dir, "*", KeyFile))
	if err != nil || len(keys) != 5 {
		t.Fatal(keys, err)
	}
	for _, key := range keys {
		if info, err := os.Stat(key); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", key, info, err)
		}
	}
	mustMention(t, Init(dir, load("a1").File), "not empty")
}

func TestMixedUpFoldersAreExplained(t *testing.T) {
	dir, _ := initCluster(t)
	other, _ := initCluster(t)
	_, err := LoadCredentials(dir)
	mustMention(t, err, "not a credentials folder")
	for folder, name := range map[string]string{"a1": FileName, "b1": AuthorityFile} {
		check(t, os.Rename(filepath.Join(other, folder, name), filepath.Join(dir, folder, name)))
		_, err = LoadCredentials(filepath.Join(dir, folder))
		mustMention(t, err, "do not belong together")
	}
}

// shake returns what the server learned, unless either end refused.
func shake(t *testing.T, client, server *tls.Config) (tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	dialled := make(chan error)
	go func() {
		c, err := tls.Dial("tcp", listener.Addr().String(), client)
		if err == nil {
			io.Copy(io.Discard, c)
			c.Close()
		}
		dialled <- err
	}()
	socket, err := listener.Accept()
	check(t, err)
	c := tls.Server(socket, server)
	err = c.Handshake()
	state := c.ConnectionState()
	c.Close()
	return state, errors.Join(err, <-dialled)
}

func TestWhoIsAdmitted(t *testing.T) {
	dir, load := initCluster(t)
	_, loadOther := initCluster(t)
	a1, b1, caller := load("a1"), load("b1"), load("caller")
	authority, err := LoadAuthority(filepath.Join(dir, AuthorityFolder))
	check(t, err)
	observer, err := authority.Issue(a1.File, "o1", Observer)
	check(t, err)
	_, err = authority.Issue(a1.File, "c9", Voter)
	mustMention(t, err, "not in cluster.json")

	with := func(c *tls.Config, change func(*tls.Config)) *tls.Config { change(c); return c }
	// A tool such as curl is given the three files, and checks the host's name.
	tool := func(host string) *tls.Config {
		return &tls.Config{RootCAs: caller.roots, Certificates: []tls.Certificate{caller.pair}, ServerName: host}
	}
	foreigner := with(b1.ClientTLS("a1"), func(c *tls.Config) {
		c.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &loadOther("b1").pair, nil }
	})
	skewed := func(years int) *tls.Config {
		return with(a1.PeerTLS(), func(c *tls.Config) { c.Time = func() time.Time { return time.Now().AddDate(years, 0, 0) } })
	}
	const refused = Role("")
	for name, c := range map[string]struct {
		client, server *tls.Config
		want           Role
	}{
		"voter at the peer port":      {b1.ClientTLS("a1"), a1.PeerTLS(), Voter},
		"observer at the peer port":   {observer.ClientTLS("a1"), a1.PeerTLS(), Observer},
		"caller at the peer port":     {caller.ClientTLS("a1"), a1.PeerTLS(), refused},
		"operator at the peer port":   {load("operator").ClientTLS("a1"), a1.PeerTLS(), refused},
		"caller at the client port":   {caller.ClientTLS(""), a1.ServerTLS(), Caller},
		"operator at the client port": {load("operator").ClientTLS(""), a1.ServerTLS(), Operator},
		"another cluster's voter":     {foreigner, a1.PeerTLS(), refused},
		"another cluster's server":    {caller.ClientTLS(""), loadOther("a1").ServerTLS(), refused},
		"the wrong replica":           {caller.ClientTLS("b1"), a1.ServerTLS(), refused},
		"a caller posing as a server": {b1.ClientTLS(""), caller.ServerTLS(), refused},
		"no certificate":              {with(tool("localhost"), func(c *tls.Config) { c.Certificates = nil }), a1.ServerTLS(), refused},
		"TLS 1.2":                     {with(tool("localhost"), func(c *tls.Config) { c.MaxVersion = tls.VersionTLS12 }), a1.ServerTLS(), refused},
		"a tool, by name":             {tool("one.example"), a1.ServerTLS(), Caller},
		"a tool, by address":          {tool("2001:db8::1"), b1.ServerTLS(), Caller},
		"a tool, by a wrong name":     {tool("one.example"), b1.ServerTLS(), refused},
		"a clock two years behind":    {b1.ClientTLS("a1"), skewed(-2), Voter},
		"a clock two years ahead":     {b1.ClientTLS("a1"), skewed(2), Voter},
	} {
		state, err := shake(t, c.client, c.server)
		if m, _ := a1.MemberOf(state); (err != nil) != (c.want == refused) || err == nil && m.Role != c.want {
			t.Errorf("%s: role %q, %v; want %q", name, m.Role, err, c.want)
		}
	}
	if m, _ := a1.MemberOf(tls.ConnectionState{}); m.Role != refused {
		t.Errorf("a connection without TLS has the role %q", m.Role)
	}
}
