package text

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
)

// readPEM returns a file and its blocks, of which it has at least one. The comments between them may be in any encoding.
func readPEM(path string) (text []byte, blocks []*pem.Block, err error) {
	if text, err = ReadFile(path); err != nil {
		return nil, nil, err
	}
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	switch begun, notText := bytes.Count(text, []byte("-----BEGIN ")), Check(text); {
	case len(blocks) < begun: // Package pem passes over those in silence.
		return nil, nil, fmt.Errorf("%s has %d lines of -----BEGIN, and only %d whole blocks of PEM: see that none is cut short or indented, and that lines end in LF or CRLF", path, begun, len(blocks))
	case begun > 0:
		return text, blocks, nil
	case notText != nil:
		return nil, nil, fmt.Errorf("%s holds no certificate or key in PEM. If it is DER, convert it. Otherwise it %w", path, notText)
	}
	return nil, nil, fmt.Errorf("%s holds no certificate or key in PEM", path)
}

// ReadCertificates returns those in a PEM file, which has at least one.
func ReadCertificates(path string) (certificates []*x509.Certificate, err error) {
	_, blocks, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		if block.Type != "CERTIFICATE" {
			continue
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("certificate %d in %s: %w", len(certificates)+1, path, err)
		}
		certificates = append(certificates, certificate)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s holds no certificate in PEM", path)
	}
	return certificates, nil
}

// ReadAuthorities returns the certificates in a PEM file, to be trusted. As other programs do, it leaves out any that Go cannot parse.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	text, _, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate in PEM", path)
	}
	return pool, nil
}

// ReadKeyPair reads a certificate and its key from PEM files, which may be the same.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, _, certificateErr := readPEM(certificatePath)
	key, _, keyErr := readPEM(keyPath)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
