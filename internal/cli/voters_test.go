package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/cluster"
)

func TestAChangeThatWasKilledMayReuseItsFolder(t *testing.T) {
	dir := t.TempDir()
	founder, err := parseReplica("a1@A=10.0.1.1:7100:7200")
	if err != nil {
		t.Fatal(err)
	}
	file, fileErr := cluster.New([]cluster.Replica{founder})
	authority, authorityErr := cluster.NewAuthority(file.ID)
	if err := errors.Join(fileErr, authorityErr); err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(
		file.Save(filepath.Join(dir, cluster.FileName)), authority.Save(filepath.Join(dir, cluster.AuthorityFolder)),
		os.MkdirAll(filepath.Join(dir, "a2", unfinished), 0o700),
	); err != nil {
		t.Fatal(err)
	}
	n := newcomer{New: "a2@A=10.0.1.2:7100:7200"}
	if _, _, err := n.prepare(dir); err != nil {
		t.Errorf("with only a draft in the folder: %v", err)
	}
	if err := os.WriteFile(filepath.Join(dir, "a2", "notes"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := n.prepare(dir); err == nil {
		t.Error("a folder with someone's file in it was accepted")
	}
}
