package cluster

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/text"
)

// Role says what a certificate's holder may do.
type Role string

// The roles.
const (
	Voter    Role = "voter"    // a replica that votes and attests
	Observer Role = "observer" // a replica that only follows
	Caller   Role = "caller"   // may do what its Grant allows
	Operator Role = "operator" // may call every method, change the rules and revoke credentials
)

// IsReplica reports whether the role may use the peer port, and serve clients.
func (r Role) IsReplica() bool { return r == Voter || r == Observer }

// AnyReplica is a host name in every replica's certificate. We dial under it,
// so that the standard checks run whatever the address, and then check the holder.
const AnyReplica = "replica.rulebook.invalid"

// Member is the holder of a certificate.
type Member struct {
	Name string
	Role Role
}

// Credentials let one member prove itself, and recognise the others.
type Credentials struct {
	File File
	Member
	Grant Grant

	authorities []*x509.Certificate // the first signed pair
	roots       *x509.CertPool
	pair        tls.Certificate
}

// LoadCredentials reads a credentials folder, and checks that its four files
// belong together.
func LoadCredentials(folder string) (*Credentials, error) {
	defer lockFolder(folder, false)()
	f, fileErr := Load(filepath.Join(folder, FileName))
	authorities, authorityErr := text.ReadCertificates(filepath.Join(folder, AuthorityFile))
	pair, pairErr := text.ReadKeyPair(filepath.Join(folder, CertificateFile), filepath.Join(folder, KeyFile))
	if err := cmp.Or(fileErr, authorityErr, pairErr); err != nil {
		return nil, fmt.Errorf("%s is not a credentials folder from `rulebook init`: %w", folder, err)
	}
	c, err := newCredentials(f, authorities, pair)
	if err != nil {
		return nil, fmt.Errorf("the files in %s do not belong together: %w", folder, err)
	}
	return c, nil
}

func newCredentials(f File, authorities []*x509.Certificate, pair tls.Certificate) (*Credentials, error) {
	c := &Credentials{File: f, authorities: authorities, roots: x509.NewCertPool(), pair: pair}
	for _, authority := range authorities {
		c.roots.AddCert(authority)
	}
	var err error
	if c.Member, err = c.verify(pair.Leaf); err != nil {
		return nil, err
	}
	c.Grant = GrantOf(c.Role, pair.Leaf)
	return c, nil
}

// Save writes a credentials folder. LoadCredentials, in any process, sees all of its old files or all of the new.
func (c *Credentials) Save(folder string) error {
	if err := durable.OS.MakeFolder(folder); err != nil {
		return err
	}
	defer lockFolder(folder, true)()
	if err := writePair(folder, CertificateFile, c.pair.Leaf, c.pair.PrivateKey); err != nil {
		return err
	}
	if err := writeCertificates(filepath.Join(folder, AuthorityFile), c.authorities...); err != nil {
		return err
	}
	return c.File.Save(filepath.Join(folder, FileName))
}

// Expiry returns when the holder's certificate, or its authority's, runs out.
func (c *Credentials) Expiry() time.Time {
	return slices.MinFunc([]time.Time{c.pair.Leaf.NotAfter, c.authorities[0].NotAfter}, time.Time.Compare)
}

// ServerTLS returns a new configuration for the client port. It admits every
// member; the server then asks MemberOf who each is.
func (c *Credentials) ServerTLS() *tls.Config {
	return c.listening(func(Member) error { return nil })
}

// PeerTLS returns a new configuration for the peer port. It admits only replicas.
func (c *Credentials) PeerTLS() *tls.Config { return c.listening(mustBeReplica) }

// ClientTLS returns a new configuration for dialling either port of the named
// replica, or of any replica if the name is empty.
func (c *Credentials) ClientTLS(replica string) *tls.Config {
	config := c.config(func(m Member) error {
		if replica != "" && m.Name != replica {
			return fmt.Errorf("dialled %s but reached %s: check the addresses in %s", replica, m.Name, FileName)
		}
		// A voter takes votes from whoever answers its call.
		if _, voter := c.File.Number(replica); voter && m.Role != Voter {
			return fmt.Errorf("dialled voter %s but reached the %s of that name", replica, m.Role)
		}
		return mustBeReplica(m)
	})
	config.RootCAs, config.ServerName = c.roots, AnyReplica
	return config
}

// MemberOf returns who is at the other end of a connection made with one of
// these credentials' configurations.
func (c *Credentials) MemberOf(state tls.ConnectionState) (Member, error) {
	if len(state.VerifiedChains) == 0 {
		return Member{}, errors.New("the connection has no verified certificate")
	}
	return c.holder(state.VerifiedChains[0][0])
}

func (c *Credentials) listening(admit func(Member) error) *tls.Config {
	config := c.config(admit)
	config.ClientCAs, config.ClientAuth = c.roots, tls.RequireAndVerifyClientCert
	config.SessionTicketsDisabled = true // connections are long; every one shows its certificate
	return config
}

func (c *Credentials) config(admit func(Member) error) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.pair},
		VerifyConnection: func(state tls.ConnectionState) error {
			m, err := c.MemberOf(state)
			if err != nil {
				return err
			}
			return admit(m)
		},
	}
}

// verify reads a certificate, if our authority signed it.
func (c *Credentials) verify(cert *x509.Certificate) (Member, error) {
	if _, err := cert.Verify(x509.VerifyOptions{Roots: c.roots, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return Member{}, err
	}
	return c.holder(cert)
}

// holder reads a certificate that our authority signed.
func (c *Credentials) holder(cert *x509.Certificate) (Member, error) {
	s := cert.Subject
	if len(s.Organization) != 1 || s.Organization[0] != c.File.ID || len(s.OrganizationalUnit) != 1 {
		return Member{}, fmt.Errorf("the certificate of %s is not for cluster %s", s.CommonName, c.File.ID)
	}
	m := Member{Name: s.CommonName, Role: Role(s.OrganizationalUnit[0])}
	switch m.Role {
	case Voter, Observer, Caller, Operator:
	default:
		return Member{}, fmt.Errorf("%s has the unknown role %q", m.Name, m.Role)
	}
	return m, nil
}

func mustBeReplica(m Member) error {
	if !m.Role.IsReplica() {
		return fmt.Errorf("%s has the role %s, and is not a replica", m.Name, m.Role)
	}
	return nil
}
