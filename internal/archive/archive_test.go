package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"example.com/rulebook/client"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
	"example.com/rulebook/internal/schema"
	"example.com/rulebook/internal/server/servertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ledger is a real cluster, and the folder that it is archived to.
type ledger struct {
	*servertest.Cluster
	config client.Config
	client *client.Client
	dir    string
}

func newLedger(t *testing.T, sites ...string) *ledger {
	return ledgerOf(t, servertest.Start(t, true, sites...))
}

func ledgerOf(t *testing.T, c *servertest.Cluster) *ledger {
	l := &ledger{Cluster: c, dir: t.TempDir()}
	config, err := client.Load(filepath.Join(l.Dir, "operator"))
	must(t, err)
	l.config = config
	l.client, err = client.New(config)
	must(t, err)
	t.Cleanup(l.client.Close)
	return l
}

func folder(t *testing.T, dir string) store.Store {
	s, err := store.Open(dir)
	must(t, err)
	return s
}

// archive runs an archiver until stop is called, and returns once it is ready.
func (l *ledger) archive(t *testing.T, s store.Store, snapshotEvery, keep time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ready, ended := make(chan uint64, 1), make(chan error, 1)
	go func() {
		ended <- Run(ctx, Config{
			Cluster: l.config, Store: s, SnapshotEvery: snapshotEvery, Keep: keep, AlarmAfter: time.Hour,
			Log: slog.New(slog.NewTextHandler(t.Output(), nil)), Ready: func(index uint64) { ready <- index },
		})
	}()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-ended; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	servertest.Eventually(t, "the archiver is ready", func() bool { return len(ready)+len(ended) > 0 })
	return stop
}

// add adds 1 to the one account, from so many callers at once, and returns the answers.
func (l *ledger) add(t *testing.T, callers int) []client.Answer {
	answers, errs := make([]client.Answer, callers), make([]error, callers)
	var all sync.WaitGroup
	for i := range callers {
		all.Go(func() {
			answers[i], errs[i] = l.client.Call(t.Context(), "add", servertest.Change{Account: "ann", Amount: 1}, nil)
		})
	}
	all.Wait()
	must(t, errors.Join(errs...))
	return answers
}

// addAndAwait makes at least one more segment.
func (l *ledger) addAndAwait(t *testing.T) (index uint64) {
	index = l.add(t, 1)[0].Index
	servertest.Eventually(t, "the archive has caught up", func() bool {
		archives := l.Replicas[0].Node.Status().Archives
		return len(archives) == 1 && archives[0].Index >= index
	})
	return index
}

func (l *ledger) awaitAlarm(t *testing.T, text string, want bool) {
	servertest.Eventually(t, fmt.Sprintf("the alarm %q is %v", text, want), func() bool {
		return strings.Contains(strings.Join(l.Replicas[0].Node.Status().Alarms, "\n"), text) == want
	})
}

func open(t *testing.T, dir string) *Archive {
	a, err := Open(t.Context(), folder(t, dir))
	must(t, err)
	return a
}

func verify(t *testing.T, dir string) *Verdict {
	v, err := open(t, dir).Verify(t.Context(), 1<<62)
	must(t, err)
	return v
}

func wantSound(t *testing.T, dir string, through uint64) *Verdict {
	t.Helper()
	v := verify(t, dir)
	if len(v.Flaws) > 0 || len(v.Stretches) != 1 || v.Stretches[0].Last.Index < through {
		t.Fatalf("got %+v with the flaws %v, want one stretch through index %d", v, v.Flaws, through)
	}
	return v
}

func stateAt(t *testing.T, dir string, until node.Until) (*State, error) {
	return restoreFrom(t, open(t, dir), until)
}

func restoreFrom(t *testing.T, a *Archive, until node.Until) (*State, error) {
	state, err := a.Load(t.Context(), until)
	if err != nil {
		return nil, err
	}
	t.Cleanup(state.Close)
	_, err = state.Advance(t.Context(), until, nil)
	return state, err
}

func balance(t *testing.T, s *State) string {
	stored, _, _ := s.Machine().Peek([]byte("ann"))
	text, err := schema.NewRecord(s.Catalog().Active().Description.Record).AppendJSON(nil, stored)
	must(t, err)
	return string(text)
}

func TestAnArchiveGivesTheStateAtAnyIndex(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	answers := l.add(t, 200) // many of which share a batch
	stop()
	slices.SortFunc(answers, func(a, b client.Answer) int { return int(a.Index) - int(b.Index) })
	for _, n := range []int{1, 77, 78, 200} {
		until := node.End
		until.Index = answers[n-1].Index
		state, err := stateAt(t, l.dir, until)
		must(t, err)
		if got, want := balance(t, state), fmt.Sprintf(`{"balance":%d}`, n); got != want || state.Index() != until.Index {
			t.Errorf("at index %d: got %s at index %d, want %s", until.Index, got, state.Index(), want)
		}
	}
}

func TestEveryFlawIsNamed(t *testing.T) {
	t.Parallel()
	l, stranger := newLedger(t, "a"), newLedger(t, "a")
	for _, l := range []*ledger{l, stranger} {
		stop := l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)
		for range 4 {
			l.addAndAwait(t)
		}
		stop()
	}
	last := wantSound(t, l.dir, 4).Stretches[0].Last
	snapshotOf := func(l *ledger) string {
		snapshots, _, err := open(t, l.dir).snapshots(t.Context())
		must(t, err)
		return snapshots[0].Name()
	}
	own, foreign, second := snapshotOf(l), snapshotOf(stranger), segmentName(2)
	read := func(l *ledger, name string) []byte {
		data, err := os.ReadFile(filepath.Join(l.dir, name))
		must(t, err)
		return data
	}
	flipped := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	rival := decodeSegment(read(l, second)) // as another archive of the same cluster would have it
	rival.Previous = strings.Repeat("0", 64)

	for name, c := range map[string]struct {
		object   string
		content  []byte // nil to remove it
		kind     FlawKind
		harmless bool // to a restore
	}{
		"a missing segment":              {second, nil, Missing, false},
		"a flipped bit":                  {second, flipped(read(l, second)), Damaged, false},
		"an empty segment":               {second, []byte{}, Damaged, false},
		"a segment cut short":            {second, read(l, second)[:100], Damaged, false},
		"another cluster's segment":      {second, read(stranger, second), Foreign, false},
		"another archive's segment":      {second, encoded(rival), Foreign, false},
		"a segment out of place":         {second, read(l, segmentName(3)), Foreign, false},
		"a damaged snapshot":             {own, flipped(read(l, own)), Damaged, false},
		"another state in a snapshot":    {own, read(stranger, foreign), Foreign, false},
		"another cluster's snapshot too": {foreign, read(stranger, foreign), Foreign, true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(l.dir)))
			if c.content == nil {
				must(t, os.Remove(filepath.Join(dir, c.object)))
			} else {
				must(t, os.WriteFile(filepath.Join(dir, c.object), c.content, 0o600))
			}
			if flaws := verify(t, dir).Flaws; len(flaws) != 1 || flaws[0].Kind != c.kind || flaws[0].Object != c.object {
				t.Errorf("verify found %v, want %s to be %s", flaws, c.object, c.kind)
			}
			state, err := stateAt(t, dir, node.End)
			if f, _ := errors.AsType[*Flaw](err); c.harmless && (err != nil || PointOf(state.Replay) != last) || !c.harmless && (f == nil || f.Object != c.object) {
				t.Errorf("a restore ended with %v", err)
			}
		})
	}

	for name, rename := range map[string]func(*Snapshot){
		"index":   func(s *Snapshot) { s.Index++ },
		"time":    func(s *Snapshot) { s.Time = s.Time.Add(-time.Hour) },
		"version": func(s *Snapshot) { s.Version++ },
	} {
		t.Run("a snapshot under another "+name, func(t *testing.T) {
			dir := t.TempDir()
			must(t, os.CopyFS(dir, os.DirFS(l.dir)))
			s, _ := parseSnapshotName(own)
			rename(&s)
			must(t, os.Rename(filepath.Join(dir, own), filepath.Join(dir, s.Name())))
			if flaws := verify(t, dir).Flaws; len(flaws) != 1 || flaws[0].Kind != Foreign || flaws[0].Object != s.Name() {
				t.Errorf("verify found %v", flaws)
			}
			if state, err := stateAt(t, dir, node.Until{Index: s.Index, Time: s.Time.UnixNano(), Version: s.Version}); err == nil {
				t.Errorf("%s restored %+v", s.Name(), PointOf(state.Replay))
			}
		})
	}

	t.Run("a stray segment far ahead", func(t *testing.T) {
		dir, stray := t.TempDir(), segmentName(20_000)
		must(t, os.CopyFS(dir, os.DirFS(l.dir)))
		must(t, folder(t, dir).Create(t.Context(), stray, []byte("x")))
		if v := verify(t, dir); len(v.Flaws) != 2 || v.Flaws[0].Kind != Missing || v.Flaws[1].Object != stray || v.Stretches[0].Last != last {
			t.Errorf("verify found %d flaws, and the stretches %+v", len(v.Flaws), v.Stretches)
		}
	})

	t.Run("a forged command", func(t *testing.T) {
		a := open(t, l.dir)
		state, err := a.Load(t.Context(), node.End)
		must(t, err)
		defer state.Close()
		forged := false
		for next, err := range a.segments(t.Context(), 1, 4) {
			must(t, err)
			for i := range next.batches {
				var b wire.Batch
				if must(t, b.Parse(next.batches[i].Data)); len(b.Commands) > 0 && !forged && next.batches[i].Index > state.Position().Index {
					commands := wire.AppendSized(nil, b.Commands[0])
					next.batches[i].Data, forged = wire.AppendParcel(wire.AppendBatchHeader(nil, b.Time+1, b.Seal), 1, 1, commands), true
				}
			}
			if _, err := state.run(t.Context(), next, node.End, nil); errors.Is(err, node.ErrDiffers) {
				return
			}
		}
		t.Error("a command that was logged a nanosecond later passed the seals")
	})
}

// fickle is a store that can be down, or can lose the reply to a write that it has made.
type fickle struct {
	store.Store
	down, mute atomic.Bool
}

var errDown = errors.New("the store is down")

func (f *fickle) Create(ctx context.Context, name string, data []byte) error {
	if f.down.Load() {
		return errDown
	}
	err := f.Store.Create(ctx, name, data)
	if f.mute.CompareAndSwap(true, false) {
		return errDown
	}
	return err
}

func (f *fickle) Upload(ctx context.Context, name string, content io.Reader) error {
	if f.down.Load() {
		content = io.MultiReader(io.LimitReader(content, 1000), iotest.ErrReader(errDown))
	}
	return f.Store.Upload(ctx, name, content)
}

func TestAnArchiveOutlastsItsStoreAndItsSources(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a", "b", "c")
	s := &fickle{Store: folder(t, l.dir)}
	stops := []func(){l.archive(t, s, time.Nanosecond, time.Hour), l.archive(t, s, time.Nanosecond, time.Hour)}
	s.mute.Store(true)
	l.addAndAwait(t)

	s.down.Store(true)
	l.add(t, 100)
	l.awaitAlarm(t, errDown.Error(), true)
	l.add(t, 100)
	s.down.Store(false)
	l.addAndAwait(t)
	l.awaitAlarm(t, "archive", false)

	for _, cutOff := range l.Replicas[1:] { // one of which is the source
		cutOff.Peers.Shut()
		l.addAndAwait(t)
		cutOff.Peers.Open()
	}
	for _, stop := range stops {
		stop()
	}
	if v := wantSound(t, l.dir, 204); v.Compared == 0 {
		t.Errorf("no snapshot was compared: %+v", v)
	}
	state, err := stateAt(t, l.dir, node.End)
	if must(t, err); balance(t, state) != `{"balance":204}` {
		t.Errorf("the account is %s", balance(t, state))
	}
}

// tardy is a store at which another archiver is always first.
type tardy struct{ store.Store }

func (s tardy) Create(ctx context.Context, name string, data []byte) error {
	for there := false; !there && sleep(ctx, 10*time.Millisecond) == nil; {
		there, _ = s.Has(ctx, name)
	}
	return s.Store.Create(ctx, name, data)
}

// traffic keeps the cluster busy with another account until stop is called, and does more between the calls.
func (l *ledger) traffic(t *testing.T, between func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		for sleep(ctx, 10*time.Millisecond) == nil {
			l.client.Call(ctx, "add", servertest.Change{Account: "bob", Amount: 1}, nil)
			between(ctx)
		}
	})
	return func() { cancel(); running.Wait() }
}

func TestAnArchiverThatAlwaysLosesTheRaceIsReady(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	defer l.traffic(t, func(context.Context) {})()
	l.archive(t, tardy{folder(t, l.dir)}, time.Hour, time.Hour)
}

func TestAFolderThatVanishesIsNotBegunAgain(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	l.addAndAwait(t)
	away := filepath.Join(t.TempDir(), "unmounted")
	must(t, os.Rename(l.dir, away))
	l.add(t, 1)
	servertest.Eventually(t, "the archiver has met that", func() bool {
		_, err := os.Stat(l.dir)
		return err == nil || len(l.Replicas[0].Node.Status().Alarms) > 0
	})
	must(t, os.Rename(away, l.dir))
	index := l.addAndAwait(t)
	l.awaitAlarm(t, "archive", false)
	stop()
	wantSound(t, l.dir, index)
}

func TestAnArchiverGetsPastAFlaw(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	stop := l.archive(t, folder(t, l.dir), 1000000*time.Hour, time.Hour)
	for range 3 {
		l.addAndAwait(t)
	}
	stop()
	must(t, os.Remove(filepath.Join(l.dir, segmentName(2))))

	// It needs a later snapshot from the cluster, and those come only with more commands.
	stopTraffic := l.traffic(t, func(ctx context.Context) { l.client.Backup(ctx, "a1", io.Discard) })
	stop = l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	stopTraffic()
	l.awaitAlarm(t, segmentName(2)+" is missing", true)
	l.addAndAwait(t)
	stop()
	state, err := stateAt(t, l.dir, node.End)
	if must(t, err); balance(t, state) != `{"balance":4}` {
		t.Errorf("the account is %s", balance(t, state))
	}
	if v := verify(t, l.dir); len(v.Flaws) != 1 || len(v.Stretches) != 2 {
		t.Errorf("got %+v", v)
	}
}

func TestRetentionLeavesWhatARestoreNeeds(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	stop := l.archive(t, folder(t, l.dir), time.Nanosecond, 0)
	var index uint64
	servertest.Eventually(t, "the first segments are gone", func() bool {
		index = l.addAndAwait(t)
		_, err := os.Stat(filepath.Join(l.dir, segmentName(3)))
		return index > 5 && err != nil
	})
	stop()
	if v := wantSound(t, l.dir, index); v.Snapshots > 2 { // it may have stopped before removing the last but one
		t.Errorf("got %+v", v)
	}
}

func TestRetentionThinsOldSnapshots(t *testing.T) {
	var snapshots []Snapshot
	for minute := 0; minute <= 300; minute += 10 {
		snapshots = append(snapshots, Snapshot{Index: uint64(minute), Time: time.Unix(int64(60*minute), 0), Copied: minute == 200})
	}
	for keep, want := range map[time.Duration]string{
		0:                 "[300]",
		time.Minute:       "[290 300]",
		185 * time.Minute: "[110 170 200 260 290 300]",
		1000 * time.Hour:  "[0 60 120 180 200 260 290 300]",
	} {
		stay, dropped := retain(snapshots, keep)
		var minutes []uint64
		for _, s := range stay {
			minutes = append(minutes, s.Index)
		}
		if fmt.Sprint(minutes) != want || len(stay)+len(dropped) != len(snapshots) {
			t.Errorf("keeping %v leaves %v and drops %d, want %s", keep, minutes, len(dropped), want)
		}
	}
}

// careless is a store that ignores the condition on a write.
type careless struct{ store.Store }

func (c careless) Create(ctx context.Context, name string, data []byte) error {
	return c.Upload(ctx, name, strings.NewReader(string(data)))
}

func TestAStoreWithoutConditionalWritesIsRefused(t *testing.T) {
	if _, err := claim(t.Context(), careless{folder(t, t.TempDir())}, "c"); !errors.As(err, new(refusal)) {
		t.Errorf("got %v", err)
	}
}

func TestAnArchiverLearnsOfOtherVoters(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a", "b", "c")
	l.config.Replicas = l.config.Replicas[2:]
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	l.addAndAwait(t) // which asks another than the one that it was given
	l.Replicas[2].Stop()
	index := l.addAndAwait(t)
	stop()
	wantSound(t, l.dir, index)
}

func TestAReplicaThatFailsForAMomentMakesNoGap(t *testing.T) {
	s := &shipper{archiver: &archiver{sources: &sources{byName: map[string]*source{
		"slow":    {Replica: client.Replica{Name: "slow"}, ReleasedLog: client.ReleasedLog{Serving: true, Base: 1}, servedAt: time.Now(), err: context.DeadlineExceeded},
		"trimmed": {Replica: client.Replica{Name: "trimmed"}, ReleasedLog: client.ReleasedLog{Serving: true, Base: 50}, servedAt: time.Now()},
		"also":    {Replica: client.Replica{Name: "also"}, ReleasedLog: client.ReleasedLog{Serving: true, Base: 50}, servedAt: time.Now()},
	}}}, draft: &segment{header: header{After: consensus.Position{Term: 1, Index: 10}}}}
	trimmed := client.ReleasedLog{Base: 50, Snapshot: client.LogPosition{Term: 1, Index: 60}}
	if err := s.skip("trimmed", trimmed); !errors.Is(err, errWaiting) {
		t.Errorf("it skipped to %v, with %v", s.draft.After, err)
	}
	s.sources.byName["slow"].servedAt, s.missed = time.Time{}, time.Now().Add(-awaitReturn)
	if err := s.skip("trimmed", trimmed); err != nil || s.draft.After.Index != 60 {
		t.Errorf("long after, it is at %v, with %v", s.draft.After, err)
	}
}

// garbling is a store that flips a bit of each upload.
type garbling struct{ store.Store }

func (g garbling) Upload(ctx context.Context, name string, content io.Reader) error {
	data, err := io.ReadAll(content)
	if err != nil {
		return err
	}
	data[len(data)/2] ^= 1
	return g.Store.Upload(ctx, name, strings.NewReader(string(data)))
}

func TestACorruptUploadLeavesAnotherArchiversSnapshot(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	stop := l.archive(t, folder(t, l.dir), time.Nanosecond, 0)
	index := l.addAndAwait(t)
	stop()
	// Both archivers replay one log, so they come to save the same state under the same name.
	state, err := stateAt(t, l.dir, node.End)
	must(t, err)
	save := func(s store.Store) error {
		k := &keeper{archiver: &archiver{Config: Config{Store: s, Log: slog.New(slog.DiscardHandler)}}, state: state}
		return k.save(t.Context(), open(t, l.dir), state.next-1)
	}
	must(t, save(folder(t, l.dir)))
	if save(garbling{folder(t, l.dir)}) == nil {
		t.Error("a corrupt upload passed")
	}
	wantSound(t, l.dir, index)
}

func TestOnlyAbandonedUploadsAreRemoved(t *testing.T) {
	a := &Archive{store: folder(t, t.TempDir())}
	at := func(age time.Duration) Snapshot {
		return Snapshot{Time: time.Unix(1e9, 0).UTC().Add(-age), Digest: strings.Repeat("0", 32), cluster: a.tag()}
	}
	for name, want := range map[string]bool{at(time.Minute).uncheckedName(): true, at(2 * abandonedAfter).uncheckedName(): false} {
		must(t, a.store.Create(t.Context(), name, nil))
		must(t, a.removeAbandoned(t.Context(), at(0)))
		if there, err := a.store.Has(t.Context(), name); there != want || err != nil {
			t.Errorf("has %s: %v, %v", name, there, err)
		}
	}
}

// encoded returns a segment's bytes, with no signature.
func encoded(s *segment) []byte {
	data, _ := s.encode(nil) // Only signing can fail.
	return data
}
