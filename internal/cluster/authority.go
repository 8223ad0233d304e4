package cluster

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/text"
)

// Certificates hold for ten years either side of their issue, so that a
// replica whose clock is far out still knows its peers.
const validYears = 10

// Authority signs the certificates of one cluster. Whoever holds it can admit
// anyone, and no replica needs it: keep it offline.
type Authority struct {
	cert *x509.Certificate
	key  any
	// others are trusted too, while one authority replaces another.
	others []*x509.Certificate
}

// NewAuthority makes the authority of a new cluster, or the next of an old one. It takes the Lineage of those before it.
func NewAuthority(clusterID string, former ...string) (*Authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{Organization: []string{clusterID}, CommonName: "Rulebook authority"},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		URIs:                  Lineage(former).uris(),
	}
	cert, key, err := certify(template, nil)
	if err != nil {
		return nil, err
	}
	return &Authority{cert: cert, key: key}, nil
}

// LoadAuthority reads an authority that Save wrote. During a rotation, it
// returns the one that signs at this step.
func LoadAuthority(folder string) (*Authority, error) {
	signer, other, step := folder, filepath.Join(folder, nextFolder), lastStep(folder)
	if step == Switch {
		signer, other = other, signer
	}
	pair, err := text.ReadKeyPair(filepath.Join(signer, AuthorityFile), filepath.Join(signer, KeyFile))
	if err != nil {
		return nil, fmt.Errorf("%s does not hold a cluster's authority: %w", folder, err)
	}
	if err := durable.OS.Adopt(folder); err != nil { // before anything is signed that would outlast it
		return nil, err
	}
	a := &Authority{cert: pair.Leaf, key: pair.PrivateKey}
	if step != Retire {
		a.others, err = text.ReadCertificates(filepath.Join(other, AuthorityFile))
	}
	return a, err
}

// Save writes the authority's certificate and key into a folder.
func (a *Authority) Save(folder string) error {
	return writePair(folder, AuthorityFile, a.cert, a.key)
}

// Issue makes credentials for one holder. A voter must be in the file. A caller gets FullGrant.
func (a *Authority) Issue(f File, name string, role Role) (*Credentials, error) {
	return a.issue(f, name, role, FullGrant(), f.promotion(Member{name, role}))
}

// IssueCaller makes credentials for a caller that may do only what the grant allows.
func (a *Authority) IssueCaller(f File, name string, g Grant) (*Credentials, error) {
	return a.issue(f, name, Caller, g, "")
}

func (a *Authority) issue(f File, name string, role Role, g Grant, promotion string) (*Credentials, error) {
	if err := cmp.Or(checkHoldersName(name, role), g.check()); err != nil {
		return nil, err
	}
	if _, listed := f.Number(name); role == Voter && !listed {
		return nil, fmt.Errorf("voter %s is not in %s", name, FileName)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{Organization: []string{f.ID}, OrganizationalUnit: []string{string(role)}, CommonName: name, SerialNumber: promotion},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == Caller {
		template.URIs = g.uris(schemeOf(name))
	}
	if role.IsReplica() {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		addHosts(template, AnyReplica, "localhost", "127.0.0.1", "::1")
		if r, ok := f.Find(name); ok {
			// Tools such as curl know nothing of roles, and check the host.
			host, _, _ := net.SplitHostPort(r.Client)
			addHosts(template, host)
		}
	}
	cert, key, err := certify(template, a)
	if err != nil {
		return nil, err
	}
	return newCredentials(f, append([]*x509.Certificate{a.cert}, a.others...), tls.Certificate{Certificate: [][]byte{cert.Raw}, PrivateKey: key, Leaf: cert})
}

func addHosts(template *x509.Certificate, hosts ...string) {
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// certify makes a key and its certificate, self-signed if signer is nil. P-256
// is the one curve that every TLS client accepts.
func certify(template *x509.Certificate, signer *Authority) (*x509.Certificate, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = &Authority{cert: template, key: key}
	}
	now := time.Now()
	template.NotBefore, template.NotAfter = now.AddDate(-validYears, 0, 0), now.AddDate(validYears, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, template, signer.cert, key.Public(), signer.key)
	if err != nil {
		return nil, nil, fmt.Errorf("sign the certificate of %s: %w", template.Subject.CommonName, err)
	}
	cert, err := x509.ParseCertificate(der)
	return cert, key, err
}

func writePair(folder, certName string, cert *x509.Certificate, key any) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := durable.OS.MakeFolder(folder); err != nil {
		return err
	}
	if err := durable.OS.WriteFile(filepath.Join(folder, KeyFile), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600); err != nil {
		return err
	}
	return writeCertificates(filepath.Join(folder, certName), cert)
}

func writeCertificates(path string, certs ...*x509.Certificate) error {
	var data []byte
	for _, cert := range certs {
		data = append(data, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert.Raw})...)
	}
	return durable.OS.WriteFile(path, data, 0o644)
}
