package text

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// savings returns a text in each encoding that is read.
func savings(text string) map[string]string {
	return map[string]string{
		"plain":  text,
		"marked": byteOrderMark + text,
		"little": must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
		"big":    must(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(text)),
	}
}

func saved(t *testing.T, contents string) string {
	path := filepath.Join(t.TempDir(), "file")
	must(0, os.WriteFile(path, []byte(contents), 0o600))
	return path
}

func TestEveryEncodingGivesTheSameText(t *testing.T) {
	want := strings.Repeat("Zoë pays 5 € 🙂\n", 10_000)
	for name, contents := range savings(want) {
		for _, offset := range []int{0, 1, 100_001, len(want)} {
			if got := must(io.ReadAll(must(ReadFrom(strings.NewReader(contents), int64(offset))))); string(got) != want[offset:] {
				t.Errorf("%s, from %d: got %.40q", name, offset, got)
			}
		}
		if got := must(ReadFile(saved(t, contents))); string(got) != want {
			t.Errorf("%s: got %.40q", name, got)
		}
	}
}

func TestJSONIsRefusedWithTheCause(t *testing.T) {
	for text, want := range map[string]string{
		`{"a": [{"b": 1e999}, {"b": 2}], "b": "é"}`: "<nil>",
		"":                            "line 1: unexpected end",
		"{\"a\": 1}\n,\"b\": 2}":      "line 2: invalid character ',' after top-level value",
		"{}\n{}":                      "line 2: invalid character '{' after top-level value",
		"{\"a\": 1,\n\"a\": 2}":       `line 2: "a" is given twice`,
		`[{"b": {"at": 1, "AT": 2}}]`: `line 1: "AT" is given twice`,
		"{\n“a”: 1}":                  "line 2: the character '“' (U+201C) is not JSON",
		"{\"a\": \"Zo\xeb\"}":         "it holds the byte 0xeb, which is not UTF-8",
		"{\x00}\x00":                  "it holds zero bytes",
		byteOrderMark + "{}":          "it begins with the byte order mark of UTF-8",
		savings("{}")["little"]:       "it begins with the byte order mark of UTF-16",
	} {
		if got := fmt.Sprint(CheckJSON([]byte(text))); !strings.HasPrefix(got, want) {
			t.Errorf("%q: got %s, want %s", text, got, want)
		}
	}
}

// Package pem would pass over the first certificate after a mark, or one that is damaged, and trust only the rest.
func TestNoCertificateIsPassedOver(t *testing.T) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must(x509.CreateCertificate(nil, template, template, key.Public(), key))
	certificate := string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	private := string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: must(x509.MarshalPKCS8PrivateKey(key))}))
	for name, contents := range savings(strings.ReplaceAll(certificate+certificate+private, "\n", "\r\n")) {
		path := saved(t, contents)
		if listed, paired := len(must(ReadCertificates(path))), len(must(ReadKeyPair(path, path)).Certificate); listed != 2 || paired != 2 {
			t.Errorf("%s: it lists %d certificates, and pairs %d", name, listed, paired)
		}
	}
	for contents, want := range map[string]string{
		" " + certificate + certificate: "2 lines of -----BEGIN, and only 1 whole",
		string(der):                     "If it is DER",
		private:                         "holds no certificate",
	} {
		if _, err := ReadAuthorities(saved(t, contents)); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
