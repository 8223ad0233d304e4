# The archiver said "ready" for an index that could not be restored

**How it showed.** `gap.txtar` failed once on a busy machine. The archiver had said that it held index 7, and was stopped before it had copied the snapshot that follows the gap.

**Who found it.** An independent review of release 1.1.0.

**Cause.** One flag said that a snapshot led to the log's end, and it stayed set when the log then grew past a gap.

**Fix.** The keeper says which segment it has reached, and the shipper which it must reach: the one with which it caught up, or a later one after a gap. `ready`, and a clean stop, wait for that. The index that it prints is the keeper's.

**Test.** `TestReadyMeansThatItsIndexCanBeRestored` spoils the first new segment, and failed without the fix. `gap.txtar` is unchanged.

**Cost.** `ready` comes later by the replay of one segment.

**Attack.** An independent reviewer read the fix, and reran its test on busy cores and under the race detector. Nothing was found.
