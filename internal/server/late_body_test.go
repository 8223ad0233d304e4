package server

import (
	"net/http"
	"net/http/httptest"
	"os"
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
