//go:build tools && linux

package mirroring

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"example.com/rulebook/internal/proof/story"
)

var (
	drillFlags     = flag.String("drill", "testdata/busy.json --voters 1", "the arguments of the drill that BenchmarkMirror follows")
	serverSettings = flag.String("settings", "shared_buffers=8GB max_wal_size=4GB wal_compression=lz4", "those of its PostgreSQL")
)

// A bench is a drill, and an archiver and a mirror that follow it.
type bench struct {
	testing.TB
	dir, vault       string
	server           *server
	archiver, mirror *exec.Cmd
	drilled          chan error
}

func (b *bench) check(err error) {
	if b.Helper(); err != nil {
		b.Fatal(err)
	}
}

func (b *bench) start(log, program string, args ...string) *exec.Cmd {
	file, err := os.OpenFile(filepath.Join(b.dir, log), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	b.check(err)
	defer file.Close()
	cmd := exec.CommandContext(b.Context(), filepath.Join(b.dir, program), args...)
	cmd.Stdout, cmd.Stderr = file, file
	b.check(cmd.Start())
	return cmd
}

func (b *bench) log(name string) string {
	text, _ := os.ReadFile(filepath.Join(b.dir, name))
	return string(text)
}

func (b *bench) await(log, pattern string) {
	b.check(eventually(func() error {
		if text := b.log(log); !regexp.MustCompile("(?m)" + pattern).MatchString(text) {
			return fmt.Errorf("%s never had %q:\n%s", log, pattern, text)
		}
		return nil
	}))
}

func (b *bench) startMirror() {
	b.mirror = b.start("mirror.log", "rulebook", "mirror", "--archive", b.vault, "--to", b.server.ledger())
}

func startBench(t testing.TB, drill []string, settings ...string) *bench {
	b := &bench{TB: t, dir: t.TempDir(), drilled: make(chan error, 1)}
	b.vault = filepath.Join(b.dir, "vault")
	b.check(story.Build(filepath.Join(b.dir, "rulebook"), "./cmd/rulebook"))
	b.check(story.Build(filepath.Join(b.dir, "drill"), "./cmd/drill"))
	free, err := net.Listen("tcp", "127.0.0.1:0")
	b.check(err)
	free.Close()
	b.server, err = newServer(strconv.Itoa(free.Addr().(*net.TCPAddr).Port), settings...)
	b.check(err)
	t.Cleanup(b.server.close)
	t.Cleanup(func() { t.Logf("the drill:\n%s\nthe mirror:\n%s", b.log("drill.log"), b.log("mirror.log")) })

	running := b.start("drill.log", "drill", append(drill, "--report=", "--dir", b.dir)...)
	go func() { b.drilled <- running.Wait() }()
	var operator []string
	for len(operator) == 0 && len(b.drilled) == 0 { // It first builds its programs.
		time.Sleep(50 * time.Millisecond)
		operator, _ = filepath.Glob(filepath.Join(b.dir, "drill-*", "cluster", "operator"))
	}
	if len(operator) == 0 {
		t.Fatal("the drill made no cluster")
	}
	b.archiver = b.start("archiver.log", "rulebook", "archive", "--to", b.vault, "--alarm-after", "1h", "--credentials", operator[0])
	b.await("archiver.log", "^ready")
	b.startMirror()
	// It may not be ready for minutes, if the archive already has millions of entries.
	b.check(eventually(func() error { return b.query(`SELECT index FROM mirror WHERE origin IS NOT NULL`, new(uint64)) }))
	return b
}

// end compares the mirror with an export of the archive's last state.
func (b *bench) end() *export {
	b.check(b.archiver.Process.Signal(syscall.SIGTERM))
	b.archiver.Wait() // which may fail to reach the cluster
	file := filepath.Join(b.dir, "export.jsonl.zst")
	var warnings strings.Builder
	export := func(flags ...string) []byte {
		cmd := exec.Command(filepath.Join(b.dir, "rulebook"), append([]string{"export", file, "--from", b.vault, "--json"}, flags...)...)
		cmd.Stderr = &warnings
		summary, err := cmd.Output()
		b.check(err)
		return summary
	}
	summary := export()
	if strings.Contains(warnings.String(), "are unchecked") { // The cluster ended before the archive got its last seal, so the mirror must stop short.
		b.check(os.Remove(file))
		summary = export("--until-index", b.beforeLastSegment())
	}
	want, err := readExport(file, summary)
	b.check(err)
	b.check(awaitIndex(b.server.ledger(), want.Index))
	b.check(want.equals(b.server.ledger()))
	return want
}

// beforeLastSegment returns the index after which that begins.
func (b *bench) beforeLastSegment() string {
	segments, _ := filepath.Glob(filepath.Join(b.vault, "log", "*", "*"))
	text, err := os.ReadFile(slices.Max(segments))
	b.check(err)
	return string(regexp.MustCompile(`"after_index":(\d+)`).FindSubmatch(text)[1])
}

func (b *bench) query(sql string, answers ...any) error {
	conn, err := pgx.Connect(context.Background(), b.server.ledger())
	if err != nil {
		return err
	}
	defer conn.Close(context.Background())
	return conn.QueryRow(context.Background(), sql).Scan(answers...)
}

// Voters are killed and cut off in two rewrites. Each time that the mirror has got further, it is killed too, or PostgreSQL is.
func TestADrillUnderFaultsEndsWithTheMirrorEqualToTheExport(t *testing.T) {
	t.Parallel()
	b := startBench(t, []string{"testdata/faults.json", "--voters", "3"}, "fsync=off")
	blows := 0
	for reached := uint64(0); len(b.drilled) == 0 || blows < 2; time.Sleep(100 * time.Millisecond) {
		var index uint64
		var whole bool
		b.check(b.query(`SELECT index, (SELECT sum(amount) FROM totals) = (SELECT coalesce(sum(moved), 0) FROM movements)
			AND NOT EXISTS (SELECT FROM movements WHERE cause = 'transfer' HAVING sum(moved) <> 0) FROM mirror`, &index, &whole))
		if !whole {
			t.Fatalf("at index %d, a reader saw only some of a command's movements", index)
		} else if index < reached+2000 && len(b.drilled) == 0 {
			continue
		}
		if reached, blows = index, blows+1; blows%2 == 0 {
			b.server.crash()
			b.check(b.server.start())
		} else {
			b.check(b.mirror.Process.Kill())
			b.mirror.Wait()
			starts := strings.Count(b.log("mirror.log"), "following the archive")
			b.startMirror()
			b.await("mirror.log", fmt.Sprintf(`(?s)\A(.*following the archive){%d}`, starts+1))
		}
	}
	b.check(<-b.drilled)
	want := b.end()
	var version, causes int
	b.check(b.query(`SELECT version, (SELECT count(DISTINCT cause) FROM history) FROM mirror`, &version, &causes))
	if t.Logf("%d blows, %d entries", blows, len(want.entries)); version != 4 || causes < 5 {
		t.Errorf("the mirror ends with version %d and %d causes", version, causes)
	}
}

// BenchmarkMirror reports how far the mirror falls behind the wall clock under a drill's load, and how long its answers take. Run it once:
//
//	go test -tags tools ./cmd/rulebook/mirroring -run '^$' -bench Mirror -benchtime 1x -timeout 30m
//
// The load begins two minutes after the accounts are opened. With -drill 'testdata/burst.json --voters 1' it begins at once, and meets their backlog.
func BenchmarkMirror(t *testing.B) {
	b := startBench(t, strings.Fields(*drillFlags), strings.Fields(*serverSettings)...)
	type sample struct {
		index         uint64
		lag, entryLag float64
	}
	var samples []sample
	for ; len(b.drilled) == 0; time.Sleep(200 * time.Millisecond) {
		var s sample
		var upgraded bool // The drill first opens its accounts, far faster than any caller would. The mirror has until the first upgrade to catch up.
		b.check(b.query(`SELECT m.index, extract(epoch FROM clock_timestamp() - m.time), coalesce(extract(epoch FROM clock_timestamp() - e.time), 0), version > 1
			FROM mirror m, mirror_entries e`, &s.index, &s.lag, &s.entryLag, &upgraded))
		if samples = append(samples, s); !upgraded { // The last few stay, since the upgrade may be what holds it up.
			samples = samples[max(len(samples)-50, 0):]
		}
	}
	b.check(<-b.drilled)
	var lastWrite uint64
	b.check(b.query(`SELECT max(index) FROM history`, &lastWrite))
	var lags, entryLags []float64
	for _, s := range samples {
		if s.index < lastWrite {
			lags, entryLags = append(lags, s.lag), append(entryLags, s.entryLag)
		}
	}
	t.Logf("the lags, five a second: %.1f", lags)
	slices.Sort(lags)
	t.ReportMetric(lags[len(lags)/2], "s-lag-p50")
	t.ReportMetric(slices.Max(lags), "s-lag-max")
	t.ReportMetric(slices.Max(entryLags), "s-entries-lag-max")
	t.ReportMetric(b.lastCharges(), "ms-last-50-p99")
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", b.mirror.Process.Pid))
	b.check(err)
	peak, _ := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	t.ReportMetric(peak/(1<<20), "GiB-peak")
	if !testing.Short() { // The comparison takes minutes.
		b.end()
	}
}

// lastCharges times the guide's first question for keys drawn by their traffic, and returns the p99.
func (b *bench) lastCharges() float64 {
	ctx := context.Background()
	conn, err := pgx.Connect(ctx, b.server.ledger())
	b.check(err)
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, `SELECT key FROM history TABLESAMPLE SYSTEM (1)`)
	keys, err := pgx.CollectRows(rows, pgx.RowTo[string])
	b.check(err)
	var took []float64
	for range 1000 {
		began := time.Now()
		_, err := conn.Exec(ctx, `SELECT * FROM history WHERE key = $1 AND cause = 'charge' ORDER BY time DESC, index DESC LIMIT 50`, pgx.QueryExecModeSimpleProtocol, keys[rand.IntN(len(keys))])
		b.check(err)
		took = append(took, time.Since(began).Seconds()*1000)
	}
	var sizes string
	b.check(conn.QueryRow(ctx, `SELECT string_agg(format('%s: %s rows of %s bytes', name, n, (SELECT sum(pg_total_relation_size(relid)) FROM pg_stat_user_tables WHERE relname ~ ('^' || name || '(_\d|$)'))::bigint / n), '; ')
		FROM (VALUES ('history', (SELECT count(*) FROM history)), ('movements', (SELECT count(*) FROM movements)), ('entries', (SELECT count(*) FROM entries))) AS t (name, n)`).Scan(&sizes))
	b.Log(sizes)
	slices.Sort(took)
	return took[len(took)*99/100]
}
