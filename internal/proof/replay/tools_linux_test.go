package replay

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/rulebook/internal/node/storage"
	"example.com/rulebook/internal/proof/drill/workload"
)

// BenchmarkTools runs the real commands on one voter with no traffic, and prints each one's wall time, processor time and memory.
// The voter's line comes late, since its processor time covers all that it served.
// For each account it needs 800 bytes of memory, and 450 on the disk of the temporary folder. It listens on ports 25100 to 25103.
//
//	go test ./internal/proof/replay -run '^$' -bench Tools -benchtime 1x -timeout 2h -accounts 100000000
func BenchmarkTools(b *testing.B) {
	for b.Loop() {
		t := tools{b, b.TempDir()}
		check(b, exec.Command("go", "build", "-o", t.path("rulebook"), "../../../cmd/rulebook").Run())
		check(b, os.WriteFile(t.path("v3.wasm"), module(b, "v3"), 0o600))
		t.writeFirstBackup()
		check(b, os.WriteFile("/proc/self/clear_refs", []byte("5"), 0)) // or each command would inherit this process's peak of memory
		t.run("restore", "", "restore first.backup --dir prod --replica a1@A=127.0.0.1:25100:25101")()
		t.remove("first.backup")
		stop := t.run("restart", "msg=serving", "serve --dir prod/a1")
		t.run("rehearse", "", "upgrade v3.wasm --dry-run --discard "+changedByV3)()
		t.run("backup", "", "backup second.backup")()
		t.remove("second.backup")
		t.run("export", "", "export accounts.jsonl.zst --snapshot-rate 4GB")()
		t.remove("accounts.jsonl.zst")
		t.run("", "", "credentials o1@A=127.0.0.1:25102:25103 --role observer --dir prod")()
		t.run("catch up", "msg=serving", "serve --dir prod/o1")()
		t.remove("prod/o1")
		t.run("archive", "ready", "archive --to vault --snapshot-rate 4GB")()
		stop()
		t.run("verify", "", "verify vault")()
	}
	b.ReportMetric(0, "ns/op")
}

const changedByV3 = "bundles[].offer,bundles[].expires,bundles[].units,bundles,reservations,balance,credited,spent,received,sent,overrun"

type tools struct {
	b   *testing.B
	dir string
}

func (t tools) path(name string) string { return filepath.Join(t.dir, name) }

func (t tools) remove(name string) { check(t.b, os.RemoveAll(t.path(name))) }

func (t tools) writeFirstBackup() {
	file := must(workload.Read("../../../workloads/peak-30m.json"))(t.b)
	file.Accounts = cmp.Or(*accounts, 1_000_000)
	m, backup := openAndServe(t.b, file), must(os.Create(t.path("first.backup")))(t.b)
	defer m.Close()
	timed("digest", func() { m.Digest() })
	view := m.Snapshot()
	defer view.Close()
	timed("save", func() { check(t.b, storage.WriteSnapshotFile(backup, metaOf(m), view)) })
	fmt.Printf("%d MB of records, in a file of %d MB\n", m.Usage().Bytes/1e6, must(backup.Stat())(t.b).Size()/1e6)
	check(t.b, backup.Close())
}

// run times a command until it prints some text, or else ends. The function that it returns ends it, and prints its figures unless it has no name.
func (t tools) run(name, until, args string) (finish func()) {
	cmd := exec.CommandContext(t.b.Context(), t.path("rulebook"), strings.Fields(args)...)
	cmd.Dir, cmd.Env = t.dir, append(os.Environ(), "RULEBOOK_CREDENTIALS=prod/operator")
	lines := bufio.NewScanner(must(cmd.StdoutPipe())(t.b))
	cmd.Stderr = cmd.Stdout
	began, said, seen := time.Now(), "", false
	check(t.b, cmd.Start())
	for !seen && lines.Scan() {
		said, seen = said+lines.Text()+"\n", until != "" && strings.Contains(lines.Text(), until)
	}
	took := time.Since(began)
	go func() {
		for lines.Scan() {
		}
	}()
	return func() {
		if seen {
			cmd.Process.Kill()
		}
		if err := cmd.Wait(); !seen && (err != nil || until != "") {
			t.b.Fatalf("rulebook %s: %v\n%s", args, err, said)
		}
		if state := cmd.ProcessState; name != "" {
			fmt.Printf("%-8s %6.1f s %7.1f cpu-s %5.1f GiB\n", name, took.Seconds(), (state.UserTime() + state.SystemTime()).Seconds(), float64(state.SysUsage().(*syscall.Rusage).Maxrss)/(1<<20))
		}
	}
}
