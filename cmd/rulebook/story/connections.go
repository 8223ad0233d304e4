package story

import (
	"crypto/tls"
	"errors"
	"io"
	"os"
	"time"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/client"
)

type heldKey struct{}

// held are the connections that a script keeps open, by name.
type held map[string][]*tls.Conn

// hold NAME CREDENTIALS ADDRESSES... opens a connection to each replica, and leaves it idle after one request.
func hold(ts *testscript.TestScript, _ bool, args []string) {
	config, err := client.Load(ts.MkAbs(args[1]))
	ts.Check(err)
	all := ts.Value(heldKey{}).(held)
	for _, address := range args[2:] {
		conn, err := tls.Dial("tcp", address, config.Credentials.ClientTLS(""))
		ts.Check(err)
		ts.Defer(func() { conn.Close() })
		_, err = io.WriteString(conn, "GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n")
		ts.Check(err)
		_, err = conn.Read(make([]byte, 1))
		ts.Check(err)
		all[args[0]] = append(all[args[0]], conn)
	}
}

// hung-up NAME waits until the replicas have closed the connections of a hold.
func hungUp(ts *testscript.TestScript, _ bool, args []string) {
	for _, conn := range ts.Value(heldKey{}).(held)[args[0]] {
		conn.SetDeadline(time.Now().Add(Patience / 2)) // after Patience, an idle one is closed anyway
		if _, err := io.Copy(io.Discard, conn); errors.Is(err, os.ErrDeadlineExceeded) {
			ts.Fatalf("%v kept the connection", conn.RemoteAddr())
		}
	}
}
