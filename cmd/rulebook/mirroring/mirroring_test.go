//go:build tools && linux

// Package mirroring holds the tests of the mirror that need PostgreSQL.
package mirroring

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

func TestMain(m *testing.M) { story.Main(m) }

func TestMirrorScripts(t *testing.T) {
	t.Parallel()
	run(t, testscript.Params{Dir: "testdata/scripts"})
}

type serverKey struct{}

// run gives each script a server on $P9, and these variables:
//
//	$RULEBOOK_MIRROR   its database, with the password
//	$ADMIN             the same, as its superuser
//	$PURSES, $STORM    some rules
func run(t *testing.T, params testscript.Params) {
	params.Cmds = map[string]func(*testscript.TestScript, bool, []string){
		"postgres": postgres, "split": split, "sql": sql, "await-sql": awaitSQL, "mirrored": mirrored, "prints": prints, "search": search,
	}
	params.Setup = func(env *testscript.Env) error {
		s, err := newServer(env.Getenv("P9"), "fsync=off", "wal_level=logical")
		if err != nil {
			return err
		}
		env.Defer(s.close)
		env.Values[serverKey{}] = s
		env.Setenv("RULEBOOK_MIRROR", s.ledger())
		env.Setenv("ADMIN", s.url("postgres", "ledger"))
		env.Setenv("PATH", env.Getenv("PATH")+string(os.PathListSeparator)+s.bin)
		env.Setenv("PGCLIENTENCODING", "UTF8")
		env.Setenv("PURSES", filepath.Join(env.Getenv("ROOT"), "cmd/rulebook/mirroring/testdata/purses"))
		env.Setenv("STORM", filepath.Join(env.Getenv("ROOT"), "cmd/rulebook/mirroring/testdata/storm"))
		return nil
	}
	story.Run(t, params)
}

// postgres crash, start, save or go-back
func postgres(ts *testscript.TestScript, _ bool, args []string) {
	s := ts.Value(serverKey{}).(*server)
	crash := func() error { s.crash(); return nil }
	ts.Check(map[string]func() error{"crash": crash, "start": s.start, "save": s.save, "go-back": s.goBack}[args[0]]())
}

// sql STATEMENTS... prints their rows, with | between the columns.
func sql(ts *testscript.TestScript, _ bool, statements []string) {
	args := []string{ts.Getenv("RULEBOOK_MIRROR"), "-XAtq", "-v", "ON_ERROR_STOP=1"}
	for _, statement := range statements {
		args = append(args, "-c", statement)
	}
	ts.Check(ts.Exec("psql", args...))
}

// await-sql PATTERN STATEMENT waits until its rows match.
func awaitSQL(ts *testscript.TestScript, _ bool, args []string) {
	story.Eventually(ts, args[0], func() string {
		ts.Exec("psql", ts.Getenv("RULEBOOK_MIRROR"), "-XAtc", args[1]) // which fails until the tables are there
		return ts.ReadFile("stdout")
	})
}

// mirrored [FLAGS...] takes an export, and waits until the mirror equals it.
func mirrored(ts *testscript.TestScript, _ bool, flags []string) {
	const file = "mirrored.jsonl.zst"
	defer os.Remove(ts.MkAbs(file))
	ts.Exec("rulebook", slices.Concat([]string{"export", file, "--json"}, flags)...) // which also fails if an entry cannot be counted
	want, err := readExport(ts.MkAbs(file), []byte(ts.ReadFile("stdout")))
	ts.Check(err)
	url := ts.Getenv("RULEBOOK_MIRROR")
	ts.Check(awaitIndex(url, want.Index))
	ts.Check(eventually(func() error { return want.equals(url) })) // Steps may be on their way.
}
