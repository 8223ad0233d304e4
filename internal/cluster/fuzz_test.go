package cluster

import (
	"crypto/x509"
	"encoding/json"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/rulebook/api/voters"
	"example.com/rulebook/internal/durable"
	"example.com/rulebook/internal/text"
)

// FuzzFile reads its input as a cluster file, as certificates and as a --replica.
// Whatever is accepted can be saved and read again, and its names stay inside a folder.
func FuzzFile(f *testing.F) {
	f.Add([]byte(`{"id": "c", "replicas": [{"name": "a1", "site": "A", "client": "h:1", "peer": "[::1]:2"}], "observers": []}`))
	f.Add([]byte("a1@A=[2001:db8::1]:7100:7200"))
	f.Add([]byte("a1@A=\x80:7100:7200"))
	f.Add([]byte("-----BEGIN CERTIFICATE-----\nMAA=\n-----END CERTIFICATE-----\n"))
	path := filepath.Join(f.TempDir(), FileName)
	f.Fuzz(func(t *testing.T, input []byte) {
		check(t, os.WriteFile(path, input, 0o600))
		text.ReadCertificates(path)
		file, err := Load(path)
		if err != nil {
			if file, err = parse(string(input)); err != nil {
				return
			}
		}
		check(t, file.Save(path))
		again, err := Load(path)
		if err != nil || again.ID != file.ID || !slices.Equal(again.All(), file.All()) {
			t.Fatalf("%+v came back as %+v, %v", file, again, err)
		}
		for _, r := range file.All() {
			if !filepath.IsLocal(r.Name) || filepath.Base(r.Name) != r.Name {
				t.Fatalf("%q cannot name a folder", r.Name)
			}
		}
	})
}

// FuzzNews gives a book any list of voters, as a peer's handshake can. The book keeps its own list,
// never drops a number that a replica may look up, and never has more members than a set of them can hold.
func FuzzNews(f *testing.F) {
	f.Add([]byte(`{"changes": 2, "members": [{"name": "a1", "site": "A", "client": "h:1", "peer": "h:2", "stage": "removed"},
		{"name": "b1", "site": "B", "client": "h:3", "peer": "h:4"}]}`))
	f.Add([]byte(`{"era": 1, "members": [{"name": "../x", "stage": "?"}, {}]}`))
	f.Fuzz(func(t *testing.T, input []byte) {
		var list voters.List
		if json.Unmarshal(input, &list) != nil {
			return
		}
		first, err := parse("a1@A=h:1:2")
		check(t, err)
		book := NewBook(first)
		book.Hear("b1", Word{Voters: &list, Serves: new("")})
		later := book.File()
		if n := len(later.Replicas); later.Revision != first.Revision || !later.Lists(1, "a1") || len(book.Own().Replicas) != 1 || n == 0 || n > MaxVoters || len(later.FirstVoters().Members) != 1 {
			t.Fatalf("the book holds %+v", later)
		}
	})
}

// FuzzAccess reads its input as a replica's file of revoked names, with a sound checksum, and as a permission in a certificate.
func FuzzAccess(f *testing.F) {
	f.Add("gy\nshop\n")
	f.Add("rulebook:call:topup")
	f.Add("rulebook:read:feed")
	path := filepath.Join(f.TempDir(), "revoked")
	f.Fuzz(func(t *testing.T, input string) {
		var revoked Revocations
		check(t, os.WriteFile(path, []byte(durable.Checksum([]byte(input))+"\n"+input), 0o600))
		check(t, revoked.Load(path))
		for _, name := range revoked.Saved() {
			if !revoked.Has(name) || revoked.Has("") {
				t.Fatalf("%q gave %q", input, revoked.Saved())
			}
		}
		if uri, err := url.Parse(input); err == nil {
			grant := GrantOf(Caller, &x509.Certificate{URIs: []*url.URL{uri}})
			if grant.MayRead(Feed) && uri.Opaque != "read:feed" || grant.MayCall("topup") && uri.Opaque != "call:topup" && uri.Opaque != "call:*" {
				t.Fatalf("%q may %v", input, grant)
			}
		}
	})
}
