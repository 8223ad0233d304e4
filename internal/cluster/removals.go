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
// that signed each removal. The members in neverVoted are left out.
func (c *Credentials) RemovedWithKeys(list voters.List, neverVoted voters.Set) (names []string) {
	for _, o := range list.Orders {
		_, number := list.Find(o.Name)
		if o.Step == voters.Remove && !neverVoted.Has(number) && c.trustsIssuerOf(o.Certificate) {
			names = append(names, o.Name)
		}
	}
	return names
}

// Unremovable names the voters with whom those of RemovedWithKeys would be a majority of some list that has stood since the last rotation.
// A list's first removal is always allowed, or a lone voter could never move.
func (c *Credentials) Unremovable(list voters.List, neverVoted voters.Set) (names []string) {
	removed, then := c.RemovedWithKeys(list, neverVoted), list.Voting()
	for _, o := range slices.Backward(list.Orders) {
		if len(removed) == 0 || !c.trustsIssuerOf(o.Certificate) {
			break
		}
		switch m, number := list.Find(o.Name); {
		case o.Step == voters.Promote: // They come in the order of the numbers. That of a removed voter is not kept, so it counts as early.
			then = slices.DeleteFunc(then, func(v voters.Member) bool { return slices.Contains(list.Members[max(number, 1)-1:], v) })
		case slices.Contains(removed, o.Name):
			then = append(then, m)
		}
		staying := slices.DeleteFunc(slices.Clone(then), func(v voters.Member) bool { return slices.Contains(removed, v.Name) })
		if gone := len(then) - len(staying); gone > 0 && 2*(gone+1) > len(then) {
			for _, v := range staying {
				names = append(names, v.Name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckRemoval says why a voter may not be removed, if so. It takes the results of RemovedWithKeys, Unremovable and Authorities.
func CheckRemoval(change voters.Change, removed, unremovable, authorities []string) error {
	switch err := CheckRemovals(removed); {
	case err != nil || change.RotateLater:
		return err
	case slices.Contains(unremovable, change.Member.Name):
		return errMustRotate(removed)
	case len(authorities) > 1:
		return fmt.Errorf("the credentials are being rotated, so %s could be left with a new key: finish all three steps of `rulebook rotate` first", change.Member.Name)
	}
	return nil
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
	return errMustRotate(removed)
}

func errMustRotate(removed []string) error {
	return fmt.Errorf("the keys of the removed voters %s are still good, and with one more they could answer as a cluster of their own. "+
		"Before you remove another, run `rulebook voters --dir DIR`, and then all three steps of `rulebook rotate`", strings.Join(removed, ", "))
}
