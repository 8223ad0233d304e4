//go:build tools && linux

package mirroring

import (
	"io"
	"net"
	"os/exec"
	"strconv"

	"github.com/rogpeppe/go-internal/testscript"
)

// split N starts a second primary from the saved copy, and a balancer on $P8. That sends its Nth connection there, and the rest to the first.
func split(ts *testscript.TestScript, _ bool, args []string) {
	stray, err := strconv.Atoi(args[0])
	ts.Check(err)
	first := ts.Value(serverKey{}).(*server)
	second := &server{bin: first.bin, dir: first.dir + "/second", port: ts.Getenv("P7"), settings: first.settings, owner: first.owner}
	ts.Check(exec.Command("sh", "-c", `mkdir -m 755 "$2" && mv "$1/saved" "$2/data"`, "sh", first.dir, second.dir).Run())
	ts.Defer(second.close)
	ts.Check(second.start())
	listener, err := net.Listen("tcp", ts.Getenv("A8"))
	ts.Check(err)
	ts.Defer(func() { listener.Close() })
	go func() {
		for n := 1; ; n++ {
			conn, err := listener.Accept()
			if err != nil {
				return
			} else if n == stray {
				go relay(conn, second)
			} else {
				go relay(conn, first)
			}
		}
	}()
}

func relay(from net.Conn, to *server) {
	defer from.Close()
	conn, err := net.Dial("tcp", "127.0.0.1:"+to.port)
	if err != nil {
		return
	}
	go func() { io.Copy(conn, from); conn.Close() }()
	io.Copy(from, conn)
}
