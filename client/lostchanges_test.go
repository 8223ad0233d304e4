package client

import (
	"slices"
	"testing"
)

// A list without changes matters only to a client that has followed some, which an override has since lost.
func TestAClientGoesBackToTheFirstVotersOnlyIfItLeftThem(t *testing.T) {
	const first = `{"members": [{"name": "a1", "site": "A", "client": "h:1"}, {"name": "c1", "site": "C", "client": "h:5"}]}`
	a1 := Replica{Name: "a1", Site: "A", Address: "h:1"}
	c, _ := New(Config{Replicas: []Replica{a1}})
	defer c.Close()
	if tell(t, c, a1, first); len(c.Replicas()) != 1 {
		t.Errorf("with no change of voters, its replicas became %v", c.Replicas())
	}
	tell(t, c, a1, newVoter)
	if tell(t, c, a1, first); !slices.Contains(c.Replicas(), a1) {
		t.Errorf("it has not taken a1 back: %v", c.Replicas())
	}
}
