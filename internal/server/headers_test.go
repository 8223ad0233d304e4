package server_test

import (
	"testing"
	"time"

	"example.com/rulebook/internal/server/servertest"
)

func TestAWriteThatIsSentAsAReadDoesNotRun(t *testing.T) {
	t.Parallel()
	address := servertest.Start(t, false, "a").Replicas[0].Client
	for version := range 2 {
		c, asRead := speaking(t, version+1, address, nil), []string{"Rulebook-Read-Only", "true"}
		c.want(t, `400 {"code":"bad_request"...add writes in version 1..."unknown":false}`,
			"POST /v1/call/add", `{"account": "ann", "amount": 5}`, asRead...)
		c.want(t, `404 {"code":"unknown_method"`, "POST /v1/call/nope", `{}`, asRead...)
		c.want(t, `200 ..."reply":{"balance":0}}`, "POST /v1/call/get", `{"account": "ann"}`, asRead...)
	}
}

func TestARefusalOfAFastClockSaysSo(t *testing.T) {
	t.Parallel()
	c := speaking(t, 1, servertest.Start(t, false, "a").Replicas[0].Client, nil)
	c.want(t, `400 {"code":"deadline_too_far"...clock`, "POST /v1/call/add", `{"account": "ann", "amount": 5}`, "Idempotency-Key", "k",
		"Idempotency-Lifetime", "86400", "Idempotency-First-Sent", time.Now().Add(5*time.Hour).Format(time.RFC3339))
}
