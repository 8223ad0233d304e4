package cluster

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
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
		readCertificates(path)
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
