package storage

import (
	"errors"
	"fmt"
	"os"

	"example.com/rulebook/internal/replica/consensus"
)

// Opening a log destroys the signs that it lost its end. So a doubt is written
// to a file of its own first, where it stays until the replica has caught up.
const doubtName = "doubt"

// tailName is the copy of a damaged write-ahead file, among what is set aside.
const tailName = "tail" + walSuffix

// Doubt returns what the disk was known or suspected to have lost when it was
// opened, in this start or an earlier one. A save that is Proven ends it for later starts.
func (d *Disk) Doubt() *consensus.Doubt { return d.doubt }

func readDoubt(root folder) (*consensus.Doubt, error) {
	doubt := new(consensus.Doubt)
	switch err := root.readSealed(doubtName, doubt); {
	case errors.Is(err, os.ErrNotExist):
		return nil, nil
	case errors.Is(err, ErrDamaged):
		return &consensus.Doubt{Damaged: true, Cause: "its record of an earlier loss fails its checksum"}, nil
	default:
		return doubt, err
	}
}

// writeDoubt records a new doubt together with an earlier one, which may be nil.
func writeDoubt(root folder, earlier *consensus.Doubt, doubt consensus.Doubt) error {
	if earlier != nil {
		doubt.After = min(doubt.After, earlier.After)
		if earlier.Damaged {
			doubt.Damaged, doubt.Cause = true, earlier.Cause
		}
	}
	return root.writeSealed(doubtName, doubt)
}

// writeLogLost records that the whole log is about to be set aside.
func writeLogLost(root folder, why string) error {
	return writeDoubt(root, nil, consensus.Doubt{Damaged: true, Cause: "its whole log was set aside, because " + why})
}

// settleDoubt ends the doubt, if there is one.
func settleDoubt(root folder) error {
	if found, err := root.has(doubtName); !found {
		return err
	}
	if err := root.fs.Remove(root.file(doubtName)); err != nil {
		return err
	}
	return root.sync()
}

// inspection is what a log's files say about its end, before Pebble replays them.
type inspection struct {
	root    folder
	earlier *consensus.Doubt
	mark    mark
	wal     walFile
	doubt   *consensus.Doubt // nil if the end looks sound
}

// inspect looks at the end of the log in root, and records any doubt at once.
func inspect(root folder) (in inspection, err error) {
	in.root = root
	if in.earlier, err = readDoubt(root); err != nil {
		return in, err
	}
	data, err := root.sub(logName).read(markName)
	if err != nil {
		return in, err
	}
	if in.wal, err = newestWAL(root.sub(logName)); err != nil {
		return in, err
	}
	var marked bool
	in.mark, marked = parseMark(data)
	ending := in.wal.ending()
	switch {
	case ending == endsDamaged:
		in.doubt = &consensus.Doubt{Damaged: true, Cause: "a write near the end of its log was synced, and now fails its checksum"}
	case !marked:
		in.doubt = &consensus.Doubt{Cause: "its count of synced writes fails its checksum"}
	case ending == endsTorn && !in.mark.exact(root.fs):
		in.doubt = &consensus.Doubt{Cause: "the last write to its log is unreadable, and may have been torn by a power cut or damaged after it was synced"}
	}
	if err := in.record(); err != nil || ending == endsCleanly {
		return in, err
	}
	// Pebble may refuse the whole log for what follows, so it is given only the sound part.
	return in, root.sub(logName).write(in.wal.name, in.wal.data[:in.wal.replayable()])
}

// conclude compares the mark and the floor with what Pebble replayed, and records where the doubt begins.
func (in inspection) conclude(h head, floor uint64) error {
	if synced := max(in.mark.saves, floor); h.saves < synced {
		in.doubt = &consensus.Doubt{Damaged: true, Cause: fmt.Sprintf("its log has lost the last %d or more of the writes that were synced", synced-h.saves)}
	}
	if in.doubt != nil {
		// A lost write may have replaced any batch that was not yet committed.
		in.doubt.After = h.Commit
	}
	return in.record()
}

// record writes the doubt, if there is one, and keeps a copy of a file that is damaged.
func (in inspection) record() error {
	if in.doubt == nil {
		return nil
	}
	if err := writeDoubt(in.root, in.earlier, *in.doubt); err != nil || !in.doubt.Damaged {
		return err
	}
	aside := in.root.sub(asideName)
	if err := aside.make(); err != nil {
		return err
	}
	return aside.write(tailName, in.wal.data)
}
