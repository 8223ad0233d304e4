package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestALaterReleasesFieldsAreIgnoredAndTyposAreNot(t *testing.T) {
	const later = `{"id": "c", "quorums": {"nmae": 1}, "replicas": [{"name": "a1", "site": "A", "size": 3, "zone": "z", "client": "h:1", "peer": "h:2"}]}`
	load := func(text string) (File, error) {
		path := filepath.Join(t.TempDir(), FileName)
		check(t, os.WriteFile(path, []byte(text), 0o600))
		return Load(path)
	}
	if f, err := load(later); err != nil || f.Voter(1).Site != "A" {
		t.Errorf("got %+v, %v", f, err)
	}
	for _, c := range []struct{ field, typo, meant string }{
		{"quorums", "observer", "observers"},
		{"quorums", "empty-volumes", "empty_volumes"},
		{"quorums", "chnages", "changes"},
		{"zone", "stgae", "stage"},
		{"peer", "Peers", "peer"},
	} {
		_, err := load(strings.Replace(later, c.field, c.typo, 1))
		mustMention(t, err, `unknown field "`+c.typo+`": did you mean "`+c.meant+`"?`)
	}
}

func TestAClusterFileMayHaveAMarkButNoNameTwice(t *testing.T) {
	const file = "\uFEFF" + `{"id": "c", "replicas": [{"name": "a1", "site": "A", "client": "h:1", "peer": "h:2"}]}`
	path := filepath.Join(t.TempDir(), FileName)
	check(t, os.WriteFile(path, []byte(file), 0o600))
	if f, err := Load(path); err != nil || f.Voter(1).Client != "h:1" {
		t.Errorf("got %+v, %v", f, err)
	}
	check(t, os.WriteFile(path, []byte(strings.Replace(file, `"peer"`, `"client": "h:3", "peer"`, 1)), 0o600))
	_, err := Load(path)
	mustMention(t, err, `line 1: "client" is given twice`)
}
