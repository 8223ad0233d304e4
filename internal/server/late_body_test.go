package server

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/iotest"
)

// The time for reading a body also runs out if the replica stands still after the headers. The call is sound all the same.
func TestABodyThatIsNotReadInTimeMayBeSentAgain(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/v1/call/topup", iotest.ErrReader(os.ErrDeadlineExceeded))
	if _, refusal := new(Server).postCall(request); !refusal.Retryable {
		t.Errorf("the call was refused for good, as %s", refusal.Code)
	}
}

// Go's server reports the same delay before a chunked body's last line as an unexpected end.
func TestAChunkedBodyWhoseLastLineIsLateMayBeSentAgain(t *testing.T) {
	sent := strings.NewReader("POST /v1/call/topup HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n")
	request, err := http.ReadRequest(bufio.NewReader(io.MultiReader(sent, iotest.ErrReader(os.ErrDeadlineExceeded))))
	if err != nil {
		t.Fatal(err)
	}
	if _, refusal := new(Server).postCall(request); !refusal.Retryable {
		t.Errorf("the call was refused for good, as %s", refusal.Code)
	}
}
