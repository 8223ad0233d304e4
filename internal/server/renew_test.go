package server_test

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/machine/command"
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

// A voter's key can write any list, and any certificate is public. An order must still take an operator's key.
func TestARevocationSignsNoOrderThatWasNeverGiven(t *testing.T) {
	t.Parallel()
	for _, kind := range []string{"sound", "altered", "a caller's"} {
		t.Run(kind, func(t *testing.T) { revokeBesideAnOrder(t, kind) })
	}
}

// Each kind of order names a true voter, so only its signature can tell against it.
func revokeBesideAnOrder(t *testing.T, kind string) {
	c := servertest.Start(t, true, "a")
	voter, operator := c.Replicas[0].Node, c.Credentials(t, "operator")
	authority, err := cluster.LoadAuthority(filepath.Join(c.Dir, cluster.AuthorityFolder))
	must(t, err)
	olga, err := authority.Issue(c.File, "olga", cluster.Operator)
	must(t, err)
	sign := func(by *cluster.Credentials, name string) voters.Order {
		o, err := by.Sign(voters.Order{Step: voters.Promote, Name: name})
		must(t, err)
		return o
	}
	altered := sign(olga, "another")
	altered.Name = "a1"
	list := c.File.FirstVoters()
	orders := map[string]voters.Order{"sound": sign(olga, "a1"), "altered": altered, "a caller's": sign(c.Credentials(t, "caller"), "a1")}
	list.Changes, list.Orders = 1, []voters.Order{orders[kind]}
	client := clientAs(t, c, "operator")
	must(t, client.Connect(t.Context()))
	cmd := command.Command{Body: command.SetVoters{Voters: list}}
	voter.Submit(cmd.Append(nil), func(machine.Receipt, error) {})
	servertest.Eventually(t, "the list is in the state", func() bool { return voter.Catalog().Voters.Changes == 1 })

	for _, name := range []string{"olga", "caller"} {
		_, err := client.Revoke(t.Context(), name)
		must(t, err)
	}
	for _, o := range voter.Catalog().Voters.Orders {
		if by, err := operator.Signer(o); (err == nil && by == "operator") != (kind == "sound") {
			t.Errorf("it is now signed by %q: %v", by, err)
		}
	}
	// No revoker can renew an order that does not verify, as after a rotation, so that raises no alarm.
	if alarms := strings.Join(voter.Status().Alarms, "\n"); strings.Contains(alarms, "who is revoked") {
		t.Errorf("the alarms are %s", alarms)
	}
}
