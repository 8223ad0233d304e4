package budget

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
)

func TestARequestOfManyHeadersIsChargedWhatItTakes(t *testing.T) {
	request := new(strings.Builder)
	request.WriteString("GET / HTTP/1.1\r\n")
	for i := range 3000 {
		fmt.Fprintf(request, "%x:\n", i)
	}
	near, far := net.Pipe()
	defer near.Close()
	go func() {
		fmt.Fprintln(far, request)
		io.Copy(io.Discard, far)
	}()
	account := New(1<<30).Open("shop", func(int64) {})
	conn := account.HTTP1(near)
	in := bufio.NewReader(conn)

	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	parsed, err := http.ReadRequest(in)
	if err != nil {
		t.Fatal(err)
	}
	io.WriteString(conn, "HTTP/1.1 100 Continue\r\n\r\n") // the request stays
	runtime.GC()
	runtime.ReadMemStats(&after)
	if taken, charged := int64(after.HeapAlloc)-int64(before.HeapAlloc), account.requests.Load(); taken > charged {
		t.Errorf("%d headers take %d bytes, and were charged %d", len(parsed.Header), taken, charged)
	}
	runtime.KeepAlive(request)
}
