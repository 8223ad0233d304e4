package archive

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/cluster"
)

var (
	readersGrant   = cluster.Grant{Reads: []cluster.Topic{cluster.Status, cluster.Archive}}
	archiversGrant = cluster.Grant{Reads: readersGrant.Reads, Archiver: true}
)

// admit has the ledger's next archivers use new credentials, under the name vault.
func (l *ledger) admit(t *testing.T, grant cluster.Grant) {
	authority, err := cluster.LoadAuthority(filepath.Join(l.Dir, cluster.AuthorityFolder))
	must(t, err)
	credentials, err := authority.IssueCaller(l.config.Credentials.File, "vault", grant)
	must(t, err)
	dir := t.TempDir()
	must(t, credentials.Save(dir))
	l.config, err = client.Load(dir)
	must(t, err)
}

// An archive's lag is an alarm, and holds the log.
func TestAReaderOfBackupsCannotInventAnArchive(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.admit(t, readersGrant)
	reader, err := client.New(l.config)
	must(t, err)
	defer reader.Close()
	if _, err := reader.ReportArchive(t.Context(), "a1", client.ArchiveReport{Name: "nowhere", Batch: 1, Time: 1}); err == nil {
		t.Error("its report was taken")
	}
	if own := l.Replicas[0].Node.Status(); len(own.Archives) > 0 || strings.Contains(strings.Join(own.Alarms, "\n"), "nowhere") {
		t.Errorf("the replica lists %v, with the alarms %q", own.Archives, own.Alarms)
	}
	_, err = reader.ReadReleased(t.Context(), "a1", client.LogPosition{})
	must(t, err)
}

// Release 1.2.0 gave archivers such credentials.
func TestAnArchiverWithAReadersCredentialsSaysWhatToDoAndLosesNothing(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.admit(t, archiversGrant)
	l.archive(t, folder(t, l.dir), time.Hour, time.Hour)()

	l.admit(t, readersGrant)
	err := Run(t.Context(), Config{Cluster: l.config, Store: folder(t, l.dir), SnapshotEvery: time.Hour, Log: slog.New(slog.DiscardHandler)})
	if err == nil || !strings.Contains(err.Error(), "rulebook credentials vault --archiver") {
		t.Fatalf("it ended with %v", err)
	}
	meanwhile := l.add(t, 1)[0].Index
	if archives := l.Replicas[0].Node.Status().Archives; len(archives) != 1 || archives[0].Index >= meanwhile {
		t.Errorf("the replica lists %v", archives)
	}

	l.admit(t, archiversGrant)
	l.archive(t, folder(t, l.dir), time.Hour, time.Hour)()
	wantSound(t, l.dir, meanwhile)
}

// The replicas would keep no log for it.
func TestANinthArchiveOfOneNameIsNotBegun(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	own, err := client.New(l.config)
	must(t, err)
	defer own.Close()
	for _, place := range "abcdefgh" {
		_, err := own.ReportArchive(t.Context(), "a1", client.ArchiveReport{Name: string(place), Time: 1})
		must(t, err)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	config := l.configFor(t, folder(t, l.dir), time.Hour, time.Hour)
	config.Ready = func(uint64) { stop() }
	if err := Run(ctx, config); err == nil || !strings.Contains(err.Error(), "8 archives") {
		t.Errorf("it ended with %v", err)
	}
}

func TestARetiredArchiveIsNotResumedAsANinth(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	own, err := client.New(l.config)
	must(t, err)
	defer own.Close()
	config := l.configFor(t, folder(t, l.dir), time.Hour, time.Hour)
	runUntilReady := func() error {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		config.Ready = func(uint64) { stop() }
		return Run(ctx, config)
	}
	must(t, runUntilReady())
	_, err = own.RetireArchive(t.Context(), "a1", config.Store.String())
	must(t, err)
	for _, place := range "abcdefgh" {
		_, err := own.ReportArchive(t.Context(), "a1", client.ArchiveReport{Name: string(place), Time: 1})
		must(t, err)
	}
	if err := runUntilReady(); err == nil || !strings.Contains(err.Error(), "8 archives") {
		t.Errorf("it ended with %v", err)
	}
}
