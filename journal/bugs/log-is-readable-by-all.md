# In an existing data folder, every user of the machine could read the log

**How it showed.** After `serve --data` in a folder of mode 0755, `log/` had that mode too, and its files 0644. So had the file of `call --batch --answers`.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Only folders that Rulebook made were private. Pebble makes the log's.

**Fix.** Every start gives `log/` and `snapshots/` the mode 0700, which also mends older disks. The data folder itself is left alone, since it may be the root of a volume that the replica does not own. A new file of answers gets 0600.

**Test.** `private-files.txtar`, which failed without the fix.

**Cost.** A tool that copies a disk must run as the replica's user.

**Attack.** An independent reviewer read the change, and found nothing.
