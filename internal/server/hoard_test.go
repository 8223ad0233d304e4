package server_test

import (
	"fmt"
	"strings"
	"testing"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

func TestAReplicaStaysReadyBesideOneCallersFullReceipts(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	c.Admit(t, "shop", cluster.Grant{Methods: []string{"add"}})
	_, err := clientAs(t, c, "operator").SetQuotas(t.Context(), client.Quotas{Receipts: 4 << 10})
	must(t, err)
	pay := func(by curl, most int) (ran int) {
		for ran < most && strings.HasPrefix(by.want(t, "", "POST /v1/call/add", `{"account": "ann", "amount": 1}`, "Idempotency-Key", fmt.Sprint(ran)), "200 ") {
			ran++
		}
		return ran
	}
	hogged, shop := pay(curlAs(t, c, "caller"), 1000), curlAs(t, c, "shop")
	if ran := pay(shop, hogged*2/5); ran < hogged*2/5 || hogged < 50 || hogged > 100 {
		t.Errorf("the shop ran %d calls, after the other caller had run %d", ran, hogged)
	}
	servertest.Eventually(t, "the replica is ready, and warns", func() bool {
		got := shop.want(t, "", "GET /readyz", "")
		return strings.HasPrefix(got, "200 ") && strings.Contains(got, "refusing")
	})
}
