package cluster

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"fmt"

	"example.com/rulebook/api/voters"
)

// Signed is a signature, with the certificate of its key.
type Signed struct{ Certificate, Signature []byte }

// Sign returns an order with the holder's certificate and signature.
func (c *Credentials) Sign(o voters.Order) (voters.Order, error) {
	signed, err := c.sign(c.wording(o))
	o.Certificate, o.Signature = signed.Certificate, signed.Signature
	return o, err
}

// Signer names the operator of this cluster that signed an order.
func (c *Credentials) Signer(o voters.Order) (name string, err error) {
	return c.signer(c.wording(o), Signed{o.Certificate, o.Signature}, Operator)
}

// Affirm signs a voter's statement, for another replica to pass on.
func (c *Credentials) Affirm(statement string) (Signed, error) {
	return c.sign(c.affirmation(statement))
}

// Affirmer names the holder of a voter's key of this cluster that signed a statement.
func (c *Credentials) Affirmer(statement string, s Signed) (name string, err error) {
	return c.signer(c.affirmation(statement), s, Voter)
}

func (c *Credentials) affirmation(statement string) []byte {
	return fmt.Appendf(nil, "rulebook statement: %q in cluster %q", statement, c.File.ID)
}

func (c *Credentials) sign(text []byte) (Signed, error) {
	digest := sha256.Sum256(text)
	signature, err := c.pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, digest[:], crypto.SHA256)
	return Signed{c.pair.Leaf.Raw, signature}, err
}

func (c *Credentials) signer(text []byte, s Signed, role Role) (name string, err error) {
	cert, err := x509.ParseCertificate(s.Certificate)
	if err != nil {
		return "", err
	}
	signer, err := c.verify(cert)
	if err != nil {
		return "", err
	} else if signer.Role != role {
		return "", fmt.Errorf("%s has the role %s, and not %s", signer.Name, signer.Role, role)
	}
	return signer.Name, cert.CheckSignature(x509.ECDSAWithSHA256, text, s.Signature)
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
