package server

import (
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/iotest"

	"example.com/rulebook/internal/proof/known"
)

// The time for reading a body also runs out if the replica stands still after the headers. The call is sound all the same.
func TestABodyThatIsNotReadInTimeMayBeSentAgain(t *testing.T) {
	if known.Bug(t, `refused for good, as bad_request`) {
		return
	}
	request := httptest.NewRequest(http.MethodPost, "/v1/call/topup", iotest.ErrReader(os.ErrDeadlineExceeded))
	if _, refusal := new(Server).postCall(request); !refusal.Retryable {
		t.Errorf("the call was refused for good, as %s", refusal.Code)
	}
}
