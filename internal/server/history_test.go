package server_test

import (
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/server/servertest"
)

func TestACallThatWasEncodedInAnotherHistoryDoesNotRun(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	conn := dialFramed(t, cluster, "caller")
	call := func(history string) *api.Answer {
		conn.send(&api.Commands{History: history, Commands: []*api.Command{{Method: "add", Json: `{"account": "ann"}`}}})
		return conn.await(t, func(m *api.Answers) bool { return len(m.Answers) > 0 }).Answers[0]
	}
	before := call("").Index
	if r := call("0123456789abcdef").Refusal; r.GetCode() != api.CodeOtherHistory || !r.Retryable || r.Unknown {
		t.Errorf("in a lost history's name, it got %v", r)
	}
	if a := call(cluster.Replicas[0].Node.History()); before == 0 || a.Index != before+1 {
		t.Errorf("after index %d, the next call in this history got %v", before, a)
	}
}
