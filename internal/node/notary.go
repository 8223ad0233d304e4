package node

import (
	"encoding/json"

	"example.com/rulebook/internal/cluster"
)

// notary is the real replica.Notary. In development there are no keys, and a name is proof enough.
type notary struct {
	name        string
	credentials *cluster.Credentials
	revoked     *cluster.Revocations
}

func (n notary) Prove(statement string) []byte {
	if n.credentials == nil {
		return []byte(n.name)
	}
	signed, _ := n.credentials.Affirm(statement) // without a signature, it proves nothing
	proof, _ := json.Marshal(signed)             // plain data cannot fail
	return proof
}

func (n notary) Prover(statement string, proof []byte) string {
	if n.credentials == nil {
		return string(proof)
	}
	var signed cluster.Signed
	if json.Unmarshal(proof, &signed) != nil {
		return ""
	}
	name, err := n.credentials.Affirmer(statement, signed)
	if err != nil || n.revoked.Has(name) {
		return ""
	}
	return name
}
