# The Kafka exporter exited if its archive's folder was away

**Found by** a model's review of the exporter.

**How it showed.** It needed the archive while that was not mounted, and ended with `holds no archive`.

**Cause.** Only a bucket's absence counted as passing.

**Fix.** After any failure to read a folder, it looks whether the archive is there at all. If not, it waits, and logs why.

**Test.** `kafka-waits-for-its-store.txtar`.

**Cost.** A mistyped `--archive` gives a repeated warning, and no exit.
