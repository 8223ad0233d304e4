package server_test

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
)

func TestAResendIsAnsweredThoughMemoryIsFull(t *testing.T) {
	if t.Parallel(); known.Bug(t, `"memory_full"`) {
		return
	}
	_, caller := outgrow(t)
	caller.want(t, `200 ..."outcome":"ok"`, "POST /v1/call/pad", `{"amount": 100000}`, "Idempotency-Key", "0", "Idempotency-Lifetime", "3600")
}
