//go:build tools && linux

package mirroring

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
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

	"github.com/rogpeppe/go-internal/testscript"

	"example.com/rulebook/internal/proof/story"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed of the mirror's search")
	searchSeeds = flag.Uint64("seeds", 2, "how many seeds it tries")
	searchSteps = flag.Int("steps", 30, "how many things it does for each")
)

// The search makes calls, upgrades and faults at random, while timers are often overdue. Then every past total equals an export or warns,
// every statement adds up, and the history has each call that the ledger has kept, and no other.
func TestEveryPastInstantEqualsAnExportOrWarns(t *testing.T) {
	t.Parallel()
	var files []string
	for seed := range *searchSeeds {
		files = append(files, filepath.Join(t.TempDir(), fmt.Sprintf("seed-%d.txtar", *firstSeed+seed)))
		if err := os.WriteFile(files[seed], fmt.Appendf(nil, "search %d\n", *firstSeed+seed), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	run(t, testscript.Params{Files: files})
}

const searchKeys = 40

// A searcher has a ledger of one voter, its archiver and a mirror.
type searcher struct {
	*testscript.TestScript
	random    *rand.Rand
	server    *server
	running   map[string]*exec.Cmd
	vault     string
	names     int      // that it has given to folders and jobs
	saved     bool     // There is a copy of the database to go back to.
	jobsUnder []string // the kinds of rules under which a job may have begun
	calls     []madeCall
	undone    []madeCall
	instants  []*instant
}

type madeCall struct {
	Index uint64
	Time  time.Time
	key   string
}

// search SEED
func search(ts *testscript.TestScript, _ bool, args []string) {
	seed, err := strconv.ParseUint(args[0], 10, 64)
	ts.Check(err)
	s := &searcher{TestScript: ts, random: rand.New(rand.NewPCG(seed, 0)), server: ts.Value(serverKey{}).(*server), running: map[string]*exec.Cmd{}}
	defer func() {
		ts.Logf("the mirror:\n%s", s.log("mirror"))
		for name := range s.running {
			s.stop(name, syscall.SIGKILL)
		}
	}()
	// The idle accounts make a pass last, so that it can be paused and overtaken.
	ts.Check(ts.Exec("sh", "-c", "(echo key,coins; seq 3000 | sed 's/.*/idle&0,1/') >purses.csv"))
	s.startLedger("--rules", s.rules("plain"), "--import", "purses.csv")
	s.startMirror()
	steps := []func(){
		s.upgrade, s.upgrade, s.upgrade, s.schedule, s.failProbation, s.rollBack, s.rewrite, s.job, s.pauseTimers, s.pauseTimers, s.resume,
		s.killMirror, s.crashDatabase, s.failOver, s.failOver, s.makeGap, s.restore,
	}
	for range *searchSteps {
		s.stir()
		steps[s.random.IntN(len(steps))]()
		s.askEarly()
	}
	s.try("cancel")
	s.resume()
	s.upgradeTo("plain2", "--no-probation") // which runs the timers that wait
	s.check()
}

func (s *searcher) rules(kind string) string {
	if _, err := os.Stat(s.MkAbs(kind + ".wasm")); err != nil {
		s.Check(s.Exec("rulebook", "build", filepath.Join(s.Getenv("STORM"), kind), "-o", kind+".wasm"))
	}
	return kind + ".wasm"
}

func (s *searcher) name(prefix string) string {
	s.names++
	return fmt.Sprint(prefix, s.names)
}

func (s *searcher) log(name string) string {
	text, _ := os.ReadFile(s.MkAbs(name + ".log"))
	return string(text)
}

// start runs a command in the background until it is ready.
func (s *searcher) start(name string, args ...string) {
	s.Logf("start %s", args)
	before := len(s.log(name))
	log, err := os.OpenFile(s.MkAbs(name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	s.Check(err)
	defer log.Close()
	cmd := exec.Command("env", slices.Concat([]string{"rulebook"}, args)...)
	cmd.Dir, cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = s.MkAbs("."), log, log, &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = append(cmd.Environ(), "PATH="+s.Getenv("PATH"), "RULEBOOK_ADDR="+s.Getenv("RULEBOOK_ADDR"), "RULEBOOK_CREDENTIALS=")
	s.Check(cmd.Start())
	s.running[name] = cmd
	story.Eventually(s.TestScript, "^ready", func() string { return s.log(name)[before:] })
}

func (s *searcher) stop(name string, how syscall.Signal) {
	cmd := s.running[name]
	delete(s.running, name)
	syscall.Kill(-cmd.Process.Pid, how)
	cmd.Wait()
}

func (s *searcher) startLedger(from ...string) {
	s.start("dev", append([]string{"dev", "--replicas", "1", "--port", s.Getenv("P0"), "--dir", s.name("cluster")}, from...)...)
	late := s.vault != "" && s.random.IntN(2) == 0
	if s.vault = s.name("vault"); late { // The new archive begins after some calls.
		s.stir()
		s.try("backup", s.name("backup"))
	}
	s.start("archiver", "archive", "--to", s.vault, "--snapshot-every", "1s")
}

func (s *searcher) startMirror() {
	s.start("mirror", "mirror", "--archive", s.vault, "--to", s.server.ledger(), "--connections", "2")
}

// try runs a command that the ledger may refuse, and reports whether it worked.
func (s *searcher) try(args ...string) bool {
	s.Logf("rulebook %s", args)
	return s.Exec("rulebook", args...) == nil
}

// call notes a call that has run.
func (s *searcher) call(method string, args map[string]any) {
	body, _ := json.Marshal(args)
	response, err := http.Post("http://"+s.Getenv("RULEBOOK_ADDR")+"/v1/call/"+method, "", strings.NewReader(string(body)))
	s.Check(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	made := madeCall{key: args["key"].(string)}
	if s.Check(err); response.StatusCode == http.StatusOK {
		s.Check(json.Unmarshal(text, &made))
		s.calls = append(s.calls, made)
	}
}

// poke makes a call that moves nothing, and returns it once one has run.
func (s *searcher) poke() madeCall {
	before := len(s.calls)
	s.Check(eventually(func() error {
		if s.call("add", map[string]any{"key": "poked"}); len(s.calls) == before {
			return fmt.Errorf("no call runs")
		}
		return nil
	}))
	return s.calls[before]
}

// stir makes some calls, and notes an instant after them.
func (s *searcher) stir() {
	key := func() string { return fmt.Sprint("k", s.random.IntN(searchKeys)) }
	for range 12 {
		s.call(pick(s, "add", "add", "add", "add", "set", "give", "award", "erase"), map[string]any{
			"key": key(), "to": key(), "coins": s.random.IntN(150) - 50, "note": pick(s, "", "", "", "x\x00y", "decline", "end"),
			"in": pick(s, 0, 1, 1, 30, 400, 2000), "left": s.random.IntN(4),
		})
	}
	s.instants = append(s.instants, &instant{madeCall: s.poke(), vault: s.vault})
}

func pick[T any](s *searcher, among ...T) T { return among[s.random.IntN(len(among))] }

var versionRow = regexp.MustCompile(`(?m)^\d+ +storm (\w+) `)

func (s *searcher) activeKind() string {
	s.Check(s.Exec("rulebook", "versions"))
	rows := versionRow.FindAllStringSubmatch(s.ReadFile("stdout"), -1)
	return rows[len(rows)-1][1]
}

func (s *searcher) isRewritten() bool {
	return slices.Contains([]string{"jammed", "plain2", "doubled2"}, s.activeKind())
}

func (s *searcher) upgradeTo(kind string, flags ...string) bool {
	if slices.Contains(s.jobsUnder, kind) { // The command would wait for a job that began under the same rules.
		s.try("migration", "resume")
	}
	return s.try(append([]string{"upgrade", s.rules(kind), "--yes", "--skip-rehearsal", "--force"}, flags...)...)
}

func (s *searcher) nextKind() string {
	if s.isRewritten() {
		return pick(s, "plain2", "doubled2")
	}
	return pick(s, "plain", "doubled", "doubled", "lacking", "failing")
}

func (s *searcher) upgrade()     { s.upgradeTo(s.nextKind(), "--no-probation") }
func (s *searcher) schedule()    { s.upgradeTo(s.nextKind(), "--no-probation", "--at", "2s") }
func (s *searcher) rollBack()    { s.try("rollback", "--yes") }
func (s *searcher) pauseTimers() { s.try("timers", "pause") }

func (s *searcher) resume() {
	s.try("timers", "resume")
	s.try("migration", "resume")
}

func (s *searcher) failProbation() {
	if !s.isRewritten() && s.upgradeTo("faulty") {
		for range 30 {
			s.call("set", map[string]any{"key": "k1"})
		}
	}
}

func (s *searcher) job() {
	before := s.activeKind()
	s.try("job", "gift", `{"coins": 3}`, "--id", s.name("job"), "--no-wait", "--yes")
	s.try("migration", "pause")
	s.jobsUnder = append(s.jobsUnder, before, s.activeKind())
}

// rewrite converts the records, and repairs the conversion. A repair changes what the stuck records were, so no instant lies in between.
func (s *searcher) rewrite() {
	if s.random.IntN(2) == 0 || s.isRewritten() {
		return
	}
	s.try("cancel")
	s.try("migration", "resume")
	if !s.upgradeTo("jammed", "--no-probation") && s.isRewritten() && !s.upgradeTo(pick(s, "plain2", "doubled2"), "--no-probation", "--repair") {
		s.Fatalf("the repair has failed")
	}
}

func (s *searcher) killMirror() {
	s.stop("mirror", syscall.SIGKILL)
	s.startMirror()
}

func (s *searcher) crashDatabase() {
	s.server.crash()
	s.Check(s.server.start())
}

// failOver takes a copy of the database, or goes back to the last one while the mirror runs.
func (s *searcher) failOver() {
	if s.saved {
		s.Check(s.server.goBack())
	} else {
		s.Check(s.server.save())
	}
	s.Logf("the database has gone back: %t", s.saved)
	s.saved = !s.saved
}

// makeGap hides a segment until the mirror has passed it.
func (s *searcher) makeGap() {
	s.stop("mirror", syscall.SIGKILL)
	var thousands, first int
	fmt.Sscanf(slices.Max(s.files("log/*/[0-9]*")), "log/%d/%d", &thousands, &first)
	first += 1000*thousands + 1
	s.stir()
	pick(s, s.upgrade, s.resume, s.stir)()
	s.Check(eventually(func() error {
		s.poke()
		if segment, _ := s.snapshot(slices.Max); segment <= first+1 {
			return fmt.Errorf("no snapshot follows segment %d", first)
		}
		return nil
	}))
	hidden := s.MkAbs(fmt.Sprintf("%s/log/%09d/%03d", s.vault, first/1000, first%1000))
	s.Check(os.Rename(hidden, s.MkAbs("hidden")))
	s.startMirror()
	s.Check(os.Rename(s.MkAbs("hidden"), hidden))
}

// restore goes back to one of the last instants.
func (s *searcher) restore() {
	to := s.instants[max(len(s.instants)-1-s.random.IntN(3), 0)]
	if _, begins := s.snapshot(slices.Min); to.vault != s.vault || to.Index < begins {
		return
	}
	s.Check(awaitIndex(s.server.ledger(), s.poke().Index))
	s.stop("mirror", syscall.SIGKILL)
	s.stop("archiver", syscall.SIGTERM)
	s.stop("dev", syscall.SIGTERM)
	kept := slices.IndexFunc(s.calls, func(c madeCall) bool { return c.Index > to.Index })
	s.calls, s.undone = slices.Clone(s.calls[:kept]), append(s.undone, s.calls[kept:]...)
	s.instants, s.saved = slices.DeleteFunc(s.instants, func(i *instant) bool { return i.Index > to.Index }), false
	s.startLedger("--restore", s.vault, "--until-index", fmt.Sprint(to.Index), "--clock", "running")
	s.startMirror()
}

func (s *searcher) files(pattern string) []string {
	names, err := fs.Glob(os.DirFS(s.MkAbs(s.vault)), pattern)
	s.Check(err)
	return names
}

// snapshot tells where one of the archive's is.
func (s *searcher) snapshot(which func([]string) string) (segment int, index uint64) {
	parts := strings.Split(filepath.Base(which(s.files("snapshots/[0-9]*.backup"))), "_")
	_, err := fmt.Sscanf(parts[0]+" "+parts[1], "%d %d", &segment, &index)
	s.Check(err)
	return segment, index
}
