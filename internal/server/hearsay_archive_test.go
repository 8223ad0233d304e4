package server_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/rulebook/api"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/server/servertest"
)

func TestAVoterSavesAnArchiveThatItHasOnlyHeardOf(t *testing.T) {
	t.Parallel()
	c := servertest.Start(t, false, "a", "b")
	_, err := api.NewRulebookClient(dialPlain(t, c.Named("a1").Client)).ReportArchive(t.Context(), &api.ArchiveReport{Name: "vault", Batch: 1, Time: 1})
	must(t, err)
	servertest.Eventually(t, "b2 has saved it for its next start", func() bool {
		saved, _ := os.ReadFile(filepath.Join(cluster.DataDir(c.Dir, "b2"), "archives.json"))
		return strings.Contains(string(saved), "vault")
	})
	if heard := c.Named("b2").Node.Status().HeardArchives; len(heard) != 1 {
		t.Errorf("b2 lists %+v as heard of", heard)
	}
}
