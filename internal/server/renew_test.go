package server_test

import (
	"encoding/json"
	"strings"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/server/servertest"
)

func TestARenewalChangesOnlyTheSignaturesOfStandingOrders(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, true, "a")
	operator, learner := clientAs(t, c, "operator"), voters.Member{Name: "b2", Site: "b", Client: "127.0.0.1:1", Peer: "127.0.0.1:2"}
	for _, step := range []voters.Step{voters.Admit, voters.Remove} {
		_, err := operator.ChangeVoters(t.Context(), voters.Change{Step: step, Member: learner})
		must(t, err)
	}
	signedBy := func(name string, o voters.Order) string {
		signed, err := c.Credentials(t, name).Sign(o)
		must(t, err)
		text, _ := json.Marshal([]voters.Order{signed})
		return string(text)
	}
	rpc := api.NewRulebookClient(dial(t, c, "operator"))
	for order, want := range map[string]string{
		"{":                               "must be a JSON list",
		`[{"step":"remove","name":"b2"}]`: "is not signed by operator",
		signedBy("caller", voters.Order{Step: voters.Remove, Name: "b2"}): "is not signed by operator",
	} {
		if _, err := rpc.ChangeVoters(t.Context(), &api.ChangeVotersRequest{Step: "renew", Order: order}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40s: %v, and not %q", order, err, want)
		}
	}
	_, err := rpc.ChangeVoters(t.Context(), &api.ChangeVotersRequest{Step: "renew", Order: signedBy("operator", voters.Order{Step: voters.Promote, Name: "b2"})})
	must(t, err)
	if orders := c.Replicas[0].Node.Status().Orders; len(orders) != 1 || orders[0].Step != voters.Remove || orders[0].By != "operator" {
		t.Errorf("the orders are %+v", orders)
	}
}
