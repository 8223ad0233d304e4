package server_test

import (
	"testing"

	"example.com/rulebook/internal/proof/known"
	"example.com/rulebook/internal/server/servertest"
)

func TestAResendIsAnsweredThoughMemoryIsFull(t *testing.T) {
	if t.Parallel(); known.Bug(t, `"memory_full"`) {
		return
	}
	_, caller := outgrow(t)
	caller.want(t, `200 ..."outcome":"ok"`, "POST /v1/call/pad", `{"amount": 100000}`, "Idempotency-Key", "0", "Idempotency-Lifetime", "3600")
}

func TestAMalformedVersionInAQueryIsRefused(t *testing.T) {
	if t.Parallel(); known.Bug(t, `version=7% got\s+200`) {
		return
	}
	c := servertest.Start(t, true, "a")
	speaking(t, 2, c.Replicas[0].Client, c.Credentials(t, "caller").ClientTLS("")).want(t, `400 ...`, "GET /v1/describe?version=7%", "")
}
