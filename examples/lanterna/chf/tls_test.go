package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/examples/lanterna/chf/nchf"
)

// certify returns a certificate that is its own authority, and its PEM.
func certify(t *testing.T, name string) (_ tls.Certificate, certificate, key []byte) {
	public, private, err := ed25519.GenerateKey(nil)
	must(t, err)
	form := &x509.Certificate{DNSNames: []string{name}, IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err = x509.CreateCertificate(rand.Reader, form, form, public, private)
	must(t, err)
	key, err = x509.MarshalPKCS8PrivateKey(private)
	must(t, err)
	certificate, key = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})
	pair, err := tls.X509KeyPair(certificate, key)
	must(t, err)
	return pair, certificate, key
}

func TestOnlyANamedPeerOfTheAuthorityIsServed(t *testing.T) {
	s := newSite(t, "v1", plenty)
	own, ownPEM, ownKey := certify(t, "chf.example.net")
	smf, smfPEM, _ := certify(t, "smf.example.net")
	amf, amfPEM, _ := certify(t, "amf.example.net")
	stranger, _, _ := certify(t, "smf.example.net")
	file := func(text []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		must(t, os.WriteFile(path, text, 0o600))
		return path
	}
	o := options{TLSCert: file(ownPEM), TLSKey: file(ownKey), TLSCA: file(append(smfPEM, amfPEM...))}
	inward, _, err := o.security()
	must(t, err)
	s.gateways = []string{"https://" + s.start(&server{tls: inward, peers: []peer{{name: "smf.example.net"}}})}
	as := func(certificates ...tls.Certificate) *http.Client {
		roots := x509.NewCertPool()
		roots.AddCert(own.Leaf)
		return &http.Client{Transport: &http.Transport{Protocols: onlyHTTP2(), TLSClientConfig: &tls.Config{RootCAs: roots, Certificates: certificates}}}
	}
	for name, refused := range map[string]*http.Client{"no certificate": as(), "another name": as(amf), "another authority": as(stranger)} {
		if got, err := refused.Get(s.gateways[0]); err == nil {
			t.Errorf("a client with %s got %s", name, got.Status)
		}
	}
	if s.smf = as(smf); !strings.HasPrefix(s.open(), nchf.Path) {
		t.Error("the Location is not at the gateway's https address")
	}
}
