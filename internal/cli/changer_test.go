package cli

import (
	"context"
	"testing"
	"time"

	"example.com/rulebook/api/status"
	"example.com/rulebook/api/voters"
	"example.com/rulebook/client"
	"example.com/rulebook/internal/server/servertest"
)

func TestAPromotionNeedsOnlyTheLeaderToReachTheLearner(t *testing.T) {
	config := client.Config{Site: "a", Pinned: true}
	for _, r := range servertest.Start(t, false, "a", "b", "c").Replicas {
		address := doctored{Backend: r.Node, book: r.Node.Book(), status: func(s *status.Status) {
			s.Peers = []status.Peer{{Name: "a1", State: status.Serving}, {Name: "b2", State: status.Serving}, {Name: "c3", State: status.Serving}}
			s.Margin = &status.Margin{Counted: map[string]status.Counted{"a1": {}, "b2": {}, "c3": {}}}
			if s.Leader = "b2"; s.Name == s.Leader {
				s.Learners = []status.Peer{{Name: "d4", State: status.Serving}}
				s.Margin.Counted["d4"] = status.Counted{}
			}
		}}.serve(t)
		config.Replicas = append(config.Replicas, client.Replica{Name: r.Name, Site: r.Site, Address: address})
	}
	cluster, err := client.New(config)
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c := changer{cluster: cluster, config: config, out: new(output)}
	newcomer := voters.Member{Name: "d4", Site: "d", Client: "127.0.0.1:1", Peer: "127.0.0.1:2"}
	for _, step := range []voters.Step{voters.Admit, voters.Promote} {
		if _, err := c.request(ctx, voters.Change{Step: step, Member: newcomer, Force: true}); err != nil {
			t.Fatal(err)
		}
	}
}
