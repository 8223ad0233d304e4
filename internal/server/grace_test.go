package server_test

import (
	"path/filepath"
	"testing"
	"time"

	"example.com/rulebook/api"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

// checkCopyWithALaterDeadline sends a command with a deadline and no lifetime, and then a copy that
// left just before kept_until, with a deadline nearly a minute away. It waits on its way until that time has passed.
func checkCopyWithALaterDeadline(t *testing.T, r *servertest.Replica, call func(*api.Command) *api.Answer) {
	id := client.NewID()
	pay := func(deadline time.Time) *api.Answer {
		return call(&api.Command{Method: "add", Json: `{"account": "ann", "amount": 5}`, Id: id[:], Deadline: deadline.UnixNano()})
	}
	var first *api.Answer
	servertest.Eventually(t, "a command runs in time", func() bool {
		first = pay(r.Node.Now().Add(time.Second))
		return first.Refusal == nil
	})
	servertest.Eventually(t, "kept_until has passed", func() bool {
		return call(&api.Command{Method: "add", Json: `{"account": "bob"}`}).Time > first.KeptUntil
	})
	if again := pay(api.Time(first.KeptUntil).Add(55 * time.Second)); again.Refusal == nil && again.Index != first.Index {
		t.Errorf("a copy that was sent before kept_until ran again:\n%v\n%v", first, again)
	}
}

func TestADeadlineOnAGRPCStreamIsEnoughForGrace(t *testing.T) {
	t.Parallel()
	r := servertest.Start(t, false, "a").Replicas[0]
	stream, err := api.NewRulebookClient(dialPlain(t, r.Client)).Stream(t.Context())
	must(t, err)
	checkCopyWithALaterDeadline(t, r, func(c *api.Command) *api.Answer {
		must(t, stream.Send(&api.Commands{Commands: []*api.Command{c}}))
		for {
			m, err := stream.Recv()
			if must(t, err); len(m.Answers) > 0 {
				return m.Answers[0]
			}
		}
	})
}

func TestADeadlineInTheFramedProtocolIsEnoughForGrace(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	conn := dialFramed(t, cluster, "caller")
	checkCopyWithALaterDeadline(t, cluster.Replicas[0], func(c *api.Command) *api.Answer {
		conn.send(&api.Commands{Commands: []*api.Command{c}})
		return conn.await(t, func(m *api.Answers) bool { return len(m.Answers) > 0 }).Answers[0]
	})
}

// Grace would double the receipts of the ids that the Go client chooses. They get none, and so no time is promised for them.
func TestTheGoClientsOwnIDsGetNoGrace(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, true, "a")
	config, err := client.Load(filepath.Join(cluster.Dir, "caller"))
	must(t, err)
	attempts := make(chan client.Attempt, 1)
	config.OnAttempt = func(a client.Attempt) {
		if a.Tag != nil && a.Err == nil {
			attempts <- a
		}
	}
	c, err := client.New(config)
	must(t, err)
	defer c.Close()

	pay := client.Command{Method: "add", Args: servertest.Change{Account: "ann", Amount: 5}, Tag: "first"}
	var first client.Answer
	servertest.Eventually(t, "a command runs in time", func() bool {
		pay.Deadline = cluster.Replicas[0].Node.Now().Add(time.Second)
		first, err = c.Do(t.Context(), pay)
		return err == nil
	})
	if !first.KeptUntil.IsZero() {
		t.Errorf("an id without grace is said to be kept until %v", first.KeptUntil)
	}
	other := client.Command{Method: "add", Args: servertest.Change{Account: "bob"}}
	servertest.Eventually(t, "the deadline has passed", func() bool {
		a, err := c.Do(t.Context(), other)
		return err == nil && a.Time.Sub(pay.Deadline) > 2*time.Second
	})
	other.ID = (<-attempts).ID
	if _, err := c.Do(t.Context(), other); err != nil {
		t.Errorf("the receipt outlasted its deadline: %v", err)
	}
}
