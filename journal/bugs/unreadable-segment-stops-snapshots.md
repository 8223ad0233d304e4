# A segment that gave an I/O error stopped all later snapshots

**How it showed.** The archiver tried for ever to read a segment or a snapshot on a bad block. It raised an alarm and went on saving the log, but nothing beyond that block could be restored.

**Who found it.** An independent tester suspected it, and the test confirmed it.

**Cause.** Any failure to read counted as an outage of the store, which passes.

**Fix.** If one object gives an I/O error three times in a row, while `archive.json` can be read, the archiver takes it for damaged, and copies a snapshot from the cluster.

**Test.** `TestAnArchiverGetsPastWhatItsDiskCannotRead` fails without the fix. It was not run on real processes.

**Cost.** A network disk that fails in that way for a second costs the cluster one snapshot, and leaves an alarm until the archiver restarts.

**Limits.** Other errors, such as a refused permission, are still tried for ever, with an alarm. `verify` and a restore stop at an I/O error, and report it.

**Attack.** A second tester made a real archiver's segment give I/O errors. Within a second it called that damaged and copied a snapshot. It became ready, stopped at once, and an export reached the last answer. `verify` stopped at the error, as the limits say.
