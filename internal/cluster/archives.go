package cluster

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"errors"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/rulebook/api/protocol"
)

// An archiver signs with the key of its credentials. What it has signed outlasts those, and may outlast the cluster.
// So each authority's certificate lists the ones before it: those that a rotation has replaced, and those of a cluster that was restored.
// They count for an archive's signatures, and for nothing else.

// formerScheme is that of the URIs which list them.
const formerScheme = "rulebook-former"

// A Lineage names some authorities, each by its cluster's id, a dot, and its public key.
type Lineage []string

func lineageOf(authorities ...*x509.Certificate) (l Lineage) {
	for _, cert := range authorities {
		l = append(l, strings.Join(cert.Subject.Organization, "")+"."+base64.RawURLEncoding.EncodeToString(cert.RawSubjectPublicKeyInfo))
		for _, uri := range cert.URIs {
			if uri.Scheme == formerScheme {
				l = append(l, uri.Opaque)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(l)))
}

// Lineage returns the authorities that the holder trusts, and those before them.
func (c *Credentials) Lineage() Lineage { return lineageOf(c.authorities...) }

// listOthers has an authority's certificate list those that it is replacing, as one that release 1.4.0 made does not.
// Its key and name stay, so what it has issued holds under either certificate.
func (a *Authority) listOthers() error {
	all := lineageOf(append([]*x509.Certificate{a.cert}, a.others...)...)
	if slices.Equal(all, lineageOf(a.cert)) {
		return nil
	}
	template := *a.cert
	template.SerialNumber, template.URIs = nil, all.uris()
	der, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, a.key)
	if err == nil {
		a.cert, err = x509.ParseCertificate(der)
	}
	return err
}

// uris leaves out whatever does not name an authority, since a lineage may come from an archive.
func (l Lineage) uris() (uris []*url.URL) {
	for _, entry := range l {
		if id, key := parseFormer(entry); key != nil && plainName.MatchString(id) {
			uris = append(uris, &url.URL{Scheme: formerScheme, Opaque: entry})
		}
	}
	return uris
}

func parseFormer(entry string) (clusterID string, key crypto.PublicKey) {
	clusterID, text, _ := strings.Cut(entry, ".")
	der, _ := base64.RawURLEncoding.DecodeString(text) // which then holds no key
	key, err := x509.ParsePKIXPublicKey(der)
	if err != nil {
		return clusterID, nil
	}
	return clusterID, key
}

// Has reports whether any of the authorities is of some cluster.
func (l Lineage) Has(clusterID string) bool {
	return slices.ContainsFunc(l, func(entry string) bool { return strings.HasPrefix(entry, clusterID+".") })
}

// A Signature is an archiver's, with its certificate.
type Signature struct {
	Certificate []byte `json:"certificate"`
	Value       []byte `json:"value"`
	// Lineage is the signer's. No check believes it.
	// It is for a cluster that is restored with no credentials at hand, whose own must later check this archive.
	Lineage Lineage `json:"lineage"`
}

// archived keeps a signature in an archive from standing for anything else that the same key signs.
func archived(statement []string) []byte {
	text, _ := json.Marshal(append([]string{"rulebook archive"}, statement...)) // plain data cannot fail
	return text
}

// SignArchived signs a statement about an object of an archive.
func (c *Credentials) SignArchived(statement ...string) (Signature, error) {
	sum := sha256.Sum256(archived(statement))
	value, err := c.pair.PrivateKey.(crypto.Signer).Sign(rand.Reader, sum[:], crypto.SHA256)
	return Signature{c.pair.Leaf.Raw, value, c.Lineage()}, err
}

// Signed reports whether an archiver of some cluster has signed a statement. Its certificate may have expired since.
func (l Lineage) Signed(clusterID string, s Signature, statement ...string) bool {
	cert, err := x509.ParseCertificate(s.Certificate)
	if err != nil || cert.CheckSignature(x509.ECDSAWithSHA256, archived(statement), s.Value) != nil {
		return false
	}
	m, err := (&Credentials{File: File{ID: clusterID}}).holder(cert)
	return err == nil && GrantOf(m.Role, cert).Archiver && slices.ContainsFunc(l, func(entry string) bool {
		id, key := parseFormer(entry)
		authority := x509.Certificate{PublicKey: key}
		return id == clusterID && authority.CheckSignature(cert.SignatureAlgorithm, cert.RawTBSCertificate, cert.Signature) == nil
	})
}

// NoteSignedFrom sets File.SignedFrom in a folder of credentials. So it does in the cluster's folder, if that is above it,
// and in the other clients' folders there.
func NoteSignedFrom(folder string, from protocol.Moment) error {
	own, err := LoadCredentials(folder)
	if err != nil {
		return err
	}
	dir := filepath.Join(folder, "..")
	folders := []string{folder, dir}
	entries, _ := os.ReadDir(dir) // which its holder need not be allowed to list
	for _, entry := range entries {
		other := filepath.Join(dir, entry.Name())
		if c, err := LoadCredentials(other); err == nil && !c.Role.IsReplica() {
			folders = append(folders, other)
		}
	}
	for _, folder := range folders {
		path := filepath.Join(folder, FileName)
		if f, unread := Load(path); unread == nil && f.ID == own.File.ID && (f.SignedFrom == nil || *f.SignedFrom != from) {
			f.SignedFrom = &from
			err = errors.Join(err, f.Save(path))
		}
	}
	return err
}
