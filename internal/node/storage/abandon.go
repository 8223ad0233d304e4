package storage

import "errors"

// Abandon closes the disk, and moves its log and its snapshot into a new folder, which is then a
// disk in its own right. What is left is blank. A crash may leave the move half done, but loses nothing.
func (d *Disk) Abandon(name string) error {
	if err := d.Close(); err != nil {
		return err
	}
	lock, err := d.root.lock()
	if err != nil {
		return err
	}
	defer lock.Close()
	found, err := readLabel(d.root)
	if err != nil {
		return err
	}
	kept := d.root.sub(name)
	for _, part := range []string{chosenName, logName, snapshotsName} {
		if err := d.root.moveTo(part, kept, part); err != nil {
			return err
		}
	}
	return errors.Join(writeLabel(kept, found), settleDoubt(d.root))
}
