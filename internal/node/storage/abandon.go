package storage

import (
	"errors"
	"os"
)

// abandoningName is a file that names the folder of an Abandon, while that is under way.
const abandoningName = "abandoning"

// Abandon closes the disk, and moves its log and its snapshot into a new folder, which is then a
// disk in its own right. What is left is blank. After a crash, the next Open finishes the move.
func (d *Disk) Abandon(name string) error {
	if err := d.Close(); err != nil {
		return err
	}
	lock, err := d.root.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := d.root.writeSealed(abandoningName, name); err != nil {
		return err
	}
	return finishAbandoning(d.root)
}

func finishAbandoning(root folder) error {
	name := "abandoned" // if the file is damaged
	if err := root.readSealed(abandoningName, &name); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil && !errors.Is(err, ErrDamaged) {
		return err
	}
	found, err := readLabel(root)
	if err != nil {
		return err
	}
	kept := root.sub(name)
	for _, part := range []string{chosenName, logName, snapshotsName} {
		left, err := root.has(part)
		if left {
			err = root.moveTo(part, kept, part)
		}
		if err != nil {
			return err
		}
	}
	if err := errors.Join(writeLabel(kept, found), settleDoubt(root)); err != nil {
		return err
	}
	return root.disk().Remove(root.file(abandoningName))
}
