package archive

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"example.com/rulebook/internal/machine/command"
	"example.com/rulebook/internal/node"
	"example.com/rulebook/internal/replica/consensus"
	"example.com/rulebook/internal/replica/wire"
)

// Each of these snapshots is sound, and holds the index, time, version and digest that its name says.
func TestASnapshotThatIsNotOfItsLogIsForeign(t *testing.T) {
	t.Parallel()
	l := newLedger(t, "a")
	log := l.logged(t, 4)
	end := wantSound(t, l.dir, log[3].Index).Stretches[0].Last

	type file struct {
		Snapshot
		data []byte
	}
	// saved returns the state after a segment, and after some batches that the log does not have, each of so many pings.
	saved := func(after *segment, batches uint64, pings int) file {
		state := l.keeperAt(t, open(t, l.dir), after).state
		ping := wire.AppendSized(nil, command.Encode(command.Ping{}))
		data := wire.AppendParcel(wire.AppendBatchHeader(nil, after.Time, wire.Seal{}), 1, 1, bytes.Repeat(ping, pings))
		for range batches {
			next := consensus.Position{Term: state.Position().Term, Index: state.Position().Index + 1}
			_, err := state.Run([]consensus.Batch{{Position: next, Data: data}}, node.End, nil)
			must(t, err)
		}
		var backup bytes.Buffer
		must(t, state.WriteBackup(&backup))
		at := PointOf(state.Replay)
		return file{Snapshot{Index: at.Index, Time: at.Time, Version: at.Version, Digest: at.Digest, cluster: state.archive.tag()}, backup.Bytes()}
	}
	for name, c := range map[string]struct {
		file
		from   *segment
		copied bool
	}{
		"its own, under a later segment": {saved(log[0], 0, 0), log[3], false},
		"another's, with other results":  {saved(log[0], log[1].end().Index-log[0].end().Index, 1), log[1], true},
		"another's, with more commands":  {saved(log[0], 1, 100), log[1], false},
		"another's, beyond the end":      {saved(log[3], 100, 1), log[3], false},
		"another's, with more batches":   {saved(log[1], 100, 0), log[3], false},
		"another's copy, beyond the end": {saved(log[3], 100, 1), log[0], true},
	} {
		t.Run(name, func(t *testing.T) {
			dir := copyOf(t, l.dir)
			c.Segment, c.Copied = c.from.Number, c.copied
			must(t, os.WriteFile(filepath.Join(dir, c.Name()), c.data, 0o600))
			v := verify(t, dir)
			if len(v.Flaws) != 1 || v.Flaws[0].Kind != Foreign || v.Flaws[0].Object != c.Name() || len(v.Stretches) != 1 || v.Stretches[0].Last != end {
				t.Errorf("verify found the flaws %v, and the stretches %+v", v.Flaws, v.Stretches)
			}
			switch state, err := stateAt(t, dir, node.End); {
			case err != nil:
				t.Errorf("a restore ended with: %v", err)
			case PointOf(state.Replay) != end || len(state.Passed) != 1:
				t.Errorf("a restore passed %v and gave %+v, want %+v", state.Passed, PointOf(state.Replay), end)
			}
		})
	}

	// A segment that is written again may be shorter than it was, and release 1.1.0 saved a copy before the log had reached it.
	for name, early := range map[string]bool{"its own, beyond a lost end": false, "its own, by release 1.1.0": true} {
		t.Run(name, func(t *testing.T) {
			ctx, dir, own := t.Context(), copyOf(t, l.dir), saved(log[3], 0, 0)
			a := open(t, dir)
			own.Segment, own.Copied = log[1].Number, early
			must(t, a.store.Create(ctx, own.Name(), own.data))
			e, err := a.extent(ctx)
			must(t, err)
			for ; e.last > own.Segment; e.last-- {
				must(t, a.store.Remove(ctx, segmentName(e.last)))
			}
			if early {
				must(t, os.RemoveAll(filepath.Join(dir, endFolder)))
				must(t, os.WriteFile(filepath.Join(dir, manifestName), []byte(`{"format":"`+format+`","cluster":"`+a.cluster+`"}`), 0o600))
			}
			state, err := stateAt(t, dir, atIndex(own.Index))
			if must(t, err); state.Index() != own.Index {
				t.Errorf("a restore passed %v and gave index %d, want %d", state.Passed, state.Index(), own.Index)
			}
		})
	}
}

// Release 1.1.0 saved its first copy ahead of the log. A later archiver has marked the log's end, and has not reached that copy yet.
func TestAnEarlyCopyIsUsedWhileTheLogCatchesUp(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	log, a := l.logged(t, 2), open(t, l.dir)
	k := l.keeperAt(t, a, log[1])
	must(t, os.RemoveAll(filepath.Join(l.dir, snapshotFolder)))
	k.copied = true
	must(t, k.save(ctx, a, log[0].Number))
	e, err := a.extent(ctx)
	must(t, err)
	for ; e.last > log[0].Number; e.last-- {
		must(t, a.store.Remove(ctx, segmentName(e.last)))
	}
	must(t, os.RemoveAll(filepath.Join(l.dir, endFolder)))
	must(t, a.store.Create(ctx, endName(log[0].Index), nil))
	must(t, os.WriteFile(filepath.Join(l.dir, manifestName), []byte(`{"format":"`+format+`","cluster":"`+a.cluster+`"}`), 0o600))

	state, err := stateAt(t, l.dir, node.End)
	if must(t, err); state.Index() != log[1].Index {
		t.Errorf("a restore gave index %d, want %d", state.Index(), log[1].Index)
	}
}

// Such a snapshot may be all that is left. One that names no archive is used with a warning, since nothing shows that it is not another's.
func TestASnapshotThatTheLogCannotPlaceIsJudgedByItsHeader(t *testing.T) {
	t.Parallel()
	l, ctx := newLedger(t, "a"), t.Context()
	log, a := l.logged(t, 2), open(t, l.dir)
	k := l.keeperAt(t, a, log[1])
	must(t, k.save(ctx, a, log[1].Number))
	snapshots, _, err := a.snapshots(ctx)
	must(t, err)
	want := func(what string, used, unplaced bool) {
		state, err := a.Load(ctx, node.End)
		must(t, err)
		defer state.Close()
		if (state.Index() == log[1].Index) != used || state.Unplaced != unplaced {
			t.Errorf("%s: it loaded index %d, and Unplaced is %v", what, state.Index(), state.Unplaced)
		}
	}
	saveFor := func(archive string) {
		var file bytes.Buffer
		must(t, k.state.WriteBackupFor(&file, archive))
		must(t, os.WriteFile(filepath.Join(l.dir, snapshots[len(snapshots)-1].Name()), file.Bytes(), 0o600))
	}
	want("its own, with its log", true, false)
	must(t, a.store.Remove(ctx, log[1].name()))
	want("its own", true, false)
	saveFor(a.cluster + "/another")
	want("another's", false, false)
	saveFor("")
	want("an earlier release's", true, true)
	if len(verify(t, l.dir).Flaws) == 0 {
		t.Error("verify found no flaw")
	}
}
