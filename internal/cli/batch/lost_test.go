package batch

import (
	"context"
	"net"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// brittle is a connection that brings nothing more once it is broken.
type brittle struct {
	net.Conn
	broken func() bool
}

func (c brittle) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if c.broken() {
		return 0, net.ErrClosed
	}
	return n, err
}

// The connection breaks once the only call has run, and before its answer has been read.
func TestAFileGetsEveryAnswerThoughItsConnectionBreaks(t *testing.T) {
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	config, err := client.Load(filepath.Join(servertest.Start(t, true, "a").Dir, "operator"))
	must(err)
	config.Timeout = 5 * time.Minute
	witness, err := client.New(config)
	must(err)
	defer witness.Close()

	file, err := Open(t.Context(), strings.NewReader(`{"account": "ann", "amount": 5}`), "add", "")
	must(err)
	id := idIn(t, witness, file)
	ran := func() bool {
		at, err := witness.Position(t.Context(), id)
		return err != nil || at.Ran > 0
	}

	config.Dial = func(ctx context.Context, to client.Replica) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", to.Address)
		if err != nil || ran() {
			return conn, err
		}
		return brittle{conn, ran}, nil
	}
	cluster, err := client.New(config)
	must(err)
	defer cluster.Close()
	var heard int
	run := Run{File: file, Cluster: cluster, Resumed: func(client.Position) {}, Answered: func(uint64, client.Answer) error { heard++; return nil }}
	at, err := run.Finish(t.Context())
	if must(err); heard != 1 {
		t.Errorf("%d call ran, and %d answers came", at.Ran, heard)
	}
}

// idIn returns the id under which a cluster runs a file.
func idIn(t *testing.T, cluster *client.Client, file *File) client.ID {
	run := Run{File: file, Cluster: cluster}
	rules, _, err := cluster.Describe(t.Context(), 0)
	if run.rules = rules; err == nil {
		_, err = run.locate(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return run.id
}
