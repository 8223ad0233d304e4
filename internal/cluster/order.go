package cluster

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	"example.com/rulebook/api/voters"
)

// Sign returns an order with the holder's certificate and signature.
func (c *Credentials) Sign(o voters.Order) (_ voters.Order, err error) {
	digest := sha256.Sum256(c.wording(o))
	o.Certificate = c.pair.Leaf.Raw
	o.Signature, err = c.pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return o, err
}

// Signer names the operator of this cluster that signed an order.
func (c *Credentials) Signer(o voters.Order) (name string, err error) {
	cert, err := x509.ParseCertificate(o.Certificate)
	if err != nil {
		return "", err
	}
	if _, err := cert.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return "", err
	}
	signer, err := c.holder(cert)
	if err != nil {
		return "", err
	} else if signer.Role != Operator {
		return "", fmt.Errorf("%s has the role %s, and is not an operator", signer.Name, signer.Role)
	}
	return signer.Name, cert.CheckSignature(x509.ECDSAWithSHA256, c.wording(o), o.Signature)
}

// A new authority voids every order that was signed under the old one. So each certificate that is issued for a
// promoted voter says that it is one, and in which era, and that serves as its order.
const promotedIn = "promoted by era %d"

// promotion returns what a member's certificate says of that, by the latest cluster file.
func (f File) promotion(m Member) string {
	if number, _ := f.Number(m.Name); m.Role == Voter && number > f.Founders() && hasRights(f.Voter(number).Stage) {
		return fmt.Sprintf(promotedIn, f.Era)
	}
	return ""
}

// PromotionIn returns the order that a verified certificate stands for, if any.
func PromotionIn(cert *x509.Certificate) (voters.Order, bool) {
	o := voters.Order{Step: voters.Promote, Name: cert.Subject.CommonName}
	_, err := fmt.Sscanf(cert.Subject.SerialNumber, promotedIn, &o.Era)
	return o, err == nil
}

// wording is what is signed.
func (c *Credentials) wording(o voters.Order) []byte {
	return fmt.Appendf(nil, "rulebook order: %q %q in era %d of cluster %q", o.Step, o.Name, o.Era, c.File.ID)
}
