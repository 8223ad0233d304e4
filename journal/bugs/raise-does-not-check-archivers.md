# `level --raise` did not check archivers

**How it showed.** It was admitted in the documents. After the raise an older archiver made no more snapshots.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Its reports did not say which levels it supports.

**Fix.** They carry its highest, the status shows the lowest among an archive's archivers, and the raise is refused below that. One that does not say is taken for level 2, so an archiver of release 1.0.0 is still not caught at the raise to 2.

**Test.** `TestALevelIsNotRaisedAboveAnArchivers` fails without the check. `remembered.txtar` raises the level beside a present archiver.

**Cost.** An old archive that was never retired blocks the raise until it is.

**Attack.** An independent reviewer ran a real 1.1.0 archiver against a cluster at level 2, and the raise was refused. The new field in the status had broken two patterns in `s3.txtar`, which now expect it.
