package cluster

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"

	"example.com/rulebook/api/voters"
)

// MostRemovals is how many voters may be removed under one authority. A removed voter counts as an old disk for as long as
// its key is good, and four of those are a majority of the seven that once voted. See journal/healing-after-a-lost-site.md.
const MostRemovals = 3

// RemovedWithKeys names the removed voters whose certificates the holder would still accept, going by the authority of the operator
// that signed each removal. The members in neverVoted, which has a bit for each number, are left out.
func (c *Credentials) RemovedWithKeys(list voters.List, neverVoted uint64) (names []string) {
	for _, o := range list.Orders {
		_, number := list.Find(o.Name)
		if o.Step == voters.Remove && neverVoted&(1<<number) == 0 && c.trustsIssuerOf(o.Certificate) {
			names = append(names, o.Name)
		}
	}
	return names
}

// trustsIssuerOf checks no signature, since those of the state's orders were checked before they were logged.
func (c *Credentials) trustsIssuerOf(certificate []byte) bool {
	cert, err := x509.ParseCertificate(certificate)
	return err == nil && slices.ContainsFunc(c.authorities, func(a *x509.Certificate) bool { return bytes.Equal(a.SubjectKeyId, cert.AuthorityKeyId) })
}

// CheckRemovals takes the result of RemovedWithKeys, and says why no other voter may be removed, if so.
func CheckRemovals(removed []string) error {
	if len(removed) < MostRemovals {
		return nil
	}
	return fmt.Errorf("the keys of the removed voters %s are still good, and with one more they could answer as a cluster of their own. "+
		"Before you remove another, run `rulebook voters --dir DIR`, and then all three steps of `rulebook rotate`", strings.Join(removed, ", "))
}
