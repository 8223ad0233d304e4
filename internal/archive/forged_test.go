package archive

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/rulebook/api/protocol"
	"example.com/rulebook/internal/archive/store"
	"example.com/rulebook/internal/cluster"
	"example.com/rulebook/internal/machine"
	"example.com/rulebook/internal/node"
)

// checked opens an archive as a reader with the ledger's credentials does.
func (l *ledger) checked(t *testing.T, dir string) *Archive {
	a := open(t, dir)
	a.CheckSignatures(l.config.Credentials, l.client.SignedFrom)
	return a
}

func isUnsigned(err error) bool {
	f, flawed := errors.AsType[*Flaw](err)
	return flawed && f.Kind == Unsigned
}

// rewrite saves the log again from a segment on, with sound checksums and links, under another's signature or none.
func rewrite(t *testing.T, dir string, first uint64, signer *cluster.Credentials) {
	a := open(t, dir)
	e, err := a.extent(t.Context())
	must(t, err)
	var previous string
	for number := first; number <= e.last; number++ {
		s, err := a.segment(t.Context(), number)
		if must(t, err); number > first {
			s.Previous = previous
		}
		data, err := s.encode(signer)
		must(t, errors.Join(err, os.WriteFile(filepath.Join(dir, s.name()), data, 0o600)))
		previous = s.sum
	}
}

// unsign leaves an archive as release 1.4.0 would have written it.
func unsign(t *testing.T, dir string) {
	rewrite(t, dir, 1, nil)
	must(t, os.RemoveAll(filepath.Join(dir, signatureFolder)))
}

// The forger saves another ledger's state under this archive's names, and removes the log that would contradict it.
func TestASnapshotThatAWriterOfTheStoreForgedIsNotLoaded(t *testing.T) {
	t.Parallel()
	own, other := newLedger(t, "a"), newLedger(t, "a")
	last, a := own.logged(t, 1)[0], open(t, own.dir)
	log := other.logged(t, 2)
	forger := other.keeperAt(t, open(t, other.dir), log[1])
	forger.Store = a.store
	must(t, os.RemoveAll(filepath.Join(own.dir, snapshotFolder)))
	must(t, forger.save(t.Context(), a, last.Number))
	must(t, a.store.Remove(t.Context(), last.name()))
	if state, err := own.checked(t, own.dir).Load(t.Context(), node.End); err == nil {
		defer state.Close()
		t.Errorf("the forged state was loaded: %+v", PointOf(state.Replay))
	} else if !isUnsigned(err) {
		t.Errorf("it ended with %v", err)
	}
}

func TestOnlyAnArchiverOfTheClusterCanSign(t *testing.T) {
	t.Parallel()
	l, other := newLedger(t, "a"), newLedger(t, "a")
	_, last := l.archived(t, 2)
	other.archived(t, 2)
	if v, err := l.checked(t, l.dir).Verify(t.Context(), 1<<62); err != nil || !v.Signed || len(v.Flaws) > 0 {
		t.Fatalf("the true archive gave %+v, and %v", v, err)
	}
	caller, err := cluster.LoadCredentials(filepath.Join(l.Dir, "caller"))
	must(t, err)
	namesake, err := cluster.NewAuthority(l.File.ID)
	must(t, err)
	impostor, err := namesake.Issue(l.File, "operator", cluster.Operator)
	must(t, err)
	for name, forge := range map[string]func(dir string){
		"no signature at all":         func(dir string) { unsign(t, dir) },
		"no snapshot's signature":     func(dir string) { must(t, os.RemoveAll(filepath.Join(dir, signatureFolder))) },
		"an unsigned last segment":    func(dir string) { rewrite(t, dir, last, nil) },
		"a caller's key":              func(dir string) { rewrite(t, dir, last, caller) },
		"an authority of the same id": func(dir string) { rewrite(t, dir, last, impostor) },
		"another cluster's archive":   func(dir string) { must(t, errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(other.dir)))) },
	} {
		t.Run(name, func(t *testing.T) {
			dir := copyOf(t, l.dir)
			forge(dir)
			if _, err := restoreFrom(t, l.checked(t, dir), node.End); !isUnsigned(err) {
				t.Errorf("a restore ended with %v", err)
			}
			if v, err := l.checked(t, dir).Verify(t.Context(), 1<<62); err != nil || len(v.Flaws) == 0 || v.Flaws[0].Kind != Unsigned {
				t.Errorf("verify gave %+v, and %v", v, err)
			}
			if _, err := stateAt(t, dir, node.End); err != nil {
				t.Errorf("with no credentials, a restore ended with %v", err)
			}
		})
	}
}

// It would otherwise put its own signature on the forger's state.
func TestAnArchiverBuildsOnNoUnsignedSnapshot(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.archived(t, 2)
	must(t, os.RemoveAll(filepath.Join(l.dir, signatureFolder)))
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	l.awaitAlarm(t, "is unsigned", true)
	l.addAndAwait(t)
	stop()
	snapshots, _, err := open(t, l.dir).snapshots(t.Context())
	if must(t, err); len(snapshots) != 2 || !snapshots[1].Copied {
		t.Errorf("the snapshots are %+v", snapshots)
	}
	state, err := restoreFrom(t, l.checked(t, l.dir), node.End)
	if must(t, err); balance(t, state) != `{"balance":3}` {
		t.Errorf("the account is %s", balance(t, state))
	}
}

func TestAnUnsignedPastOpensButLeadsToNoLaterState(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	early, _ := l.archived(t, 2)
	old := copyOf(t, l.dir)
	unsign(t, old)
	unraised := open(t, old)
	unraised.CheckSignatures(l.config.Credentials, func(context.Context) (*protocol.Moment, error) { return nil, nil })
	if state, err := restoreFrom(t, unraised, node.End); err != nil || !state.Unsigned() {
		t.Fatalf("before the raise, a restore ended with %v", err)
	}

	l.signOnlyANewSnapshot(t)
	raisedAt := l.noteRaise(t)
	stop := l.archive(t, folder(t, l.dir), time.Hour, time.Hour)
	l.addAndAwait(t)
	stop()
	if v, err := l.checked(t, l.dir).Verify(t.Context(), 1<<62); err != nil || !v.Signed || len(v.Flaws) > 0 || len(v.Stretches) != 1 {
		t.Errorf("verify gave %+v, and %v", v, err)
	}

	// A reader of the feed begins in the unsigned past.
	state, err := l.checked(t, l.dir).Load(t.Context(), atIndex(0))
	must(t, err)
	defer state.Close()
	var indexes []uint64
	_, err = state.Advance(t.Context(), node.End, func(_ []byte, r *machine.Receipt) { indexes = append(indexes, r.Index) })
	if must(t, err); state.Unsigned() || balance(t, state) != `{"balance":4}` || len(indexes) != int(state.Index()) || !slices.IsSorted(indexes) {
		t.Errorf("it ran %v, and the account is %s", indexes, balance(t, state))
	}

	// The forger puts back an archive that has no signature, or takes the snapshots' away.
	stripped := copyOf(t, l.dir)
	must(t, os.RemoveAll(filepath.Join(stripped, signatureFolder)))
	for _, dir := range []string{old, stripped} {
		if _, err := restoreFrom(t, l.checked(t, dir), node.End); !isUnsigned(err) {
			t.Errorf("the last state gave %v", err)
		}
		if _, err := restoreFrom(t, l.checked(t, dir), atIndex(early[1])); err != nil {
			t.Errorf("a state before the raise gave %v", err)
		}
	}

	// The forged log claims that a later time lies before the raise.
	a := open(t, old)
	unnoted := *l.config.Credentials
	unnoted.File.SignedFrom = nil
	a.CheckSignatures(&unnoted, func(context.Context) (*protocol.Moment, error) { return &protocol.Moment{Index: raisedAt}, nil })
	first, err := stateAt(t, old, atIndex(early[0]))
	must(t, err)
	until := node.End
	until.Time = first.Machine().Time()
	if _, err := restoreFrom(t, a, until); !isUnsigned(err) {
		t.Errorf("a time after the raise gave %v", err)
	}
}

// prunedMidway removes each snapshot, and every signature, just as a reader comes to look for the signature.
type prunedMidway struct {
	store.Store
	dir string
}

func (s prunedMidway) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	if strings.HasPrefix(name, signatureFolder) {
		if err := errors.Join(os.RemoveAll(filepath.Join(s.dir, snapshotFolder)), os.RemoveAll(filepath.Join(s.dir, signatureFolder))); err != nil {
			return nil, err
		}
	}
	return s.Store.Open(ctx, name)
}

func TestASnapshotThatIsPrunedWhileItLoadsIsNotCalledForged(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	l.archived(t, 1)
	a := l.checked(t, l.dir)
	_, snapshots, err := a.Survey(t.Context())
	must(t, err)
	a.store = prunedMidway{a.store, l.dir}
	if _, err := a.LoadSnapshot(t.Context(), snapshots[0]); !isMissing(err) {
		t.Errorf("it ended with %v", err)
	}
}
