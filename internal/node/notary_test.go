package node

import (
	"testing"

	"example.com/rulebook/internal/cluster"
)

func TestOnlyAVotersOwnStatementProvesAnything(t *testing.T) {
	file := cluster.File{ID: "test", Replicas: []cluster.Replica{{Name: "a1"}, {Name: "b1"}}}
	authority, err := cluster.NewAuthority(file.ID)
	if err != nil {
		t.Fatal(err)
	}
	holder := func(name string, role cluster.Role) notary {
		credentials, err := authority.Issue(file, name, role)
		if err != nil {
			t.Fatal(err)
		}
		return notary{name, credentials, new(cluster.Revocations)}
	}
	a1, proof := holder("a1", cluster.Voter), holder("b1", cluster.Voter).Prove("this")
	if name := a1.Prover("this", proof); name != "b1" {
		t.Errorf("a sound proof is %q's", name)
	}
	if a1.Prover("that", proof) != "" {
		t.Error("it proves another statement")
	}
	if a1.Prover("this", holder("shop", cluster.Caller).Prove("this")) != "" {
		t.Error("a caller's key will do")
	}
	if a1.revoked.Add("b1"); a1.Prover("this", proof) != "" {
		t.Error("a revoked key will do")
	}
}
