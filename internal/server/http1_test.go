package server_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"example.com/rulebook/internal/server/servertest"
)

// The third request is not plain, so net/http takes over with it and with all that has been read behind it.
func TestRequestsOnOneHTTP1ConnectionRunOnceAndInOrder(t *testing.T) {
	t.Parallel()
	conn, err := net.Dial("tcp", servertest.Start(t, false, "a").Replicas[0].Client)
	must(t, err)
	defer conn.Close()
	const head = "POST /v1/call/add HTTP/1.1\r\nHost: localhost\r\n"
	plain := fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", head, len(payment), payment)
	chunked := fmt.Sprintf("%sTransfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", head, len(payment), payment)
	_, err = io.WriteString(conn, plain+plain+chunked+plain)
	must(t, err)
	in := bufio.NewReader(conn)
	for balance := 1; balance <= 4; balance++ {
		response, err := http.ReadResponse(in, nil)
		must(t, err)
		body, err := io.ReadAll(response.Body)
		must(t, err)
		described := response.Header.Get("Content-Type") == "application/json" && response.Header.Get("Date") != ""
		if response.StatusCode != http.StatusOK || !described || !strings.Contains(string(body), fmt.Sprintf(`"reply":{"balance":%d}`, balance)) {
			t.Errorf("request %d got %s, %v and %s", balance, response.Status, response.Header, body)
		}
	}
}
