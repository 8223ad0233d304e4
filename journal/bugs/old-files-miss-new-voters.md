# A change of voters does not reach a caller's folder, nor the wait of release 1.0.0

**How it showed.** With the caller's folder, `status --wait` of 1.0.0 succeeded while a voter that had been added was down. After the only founder was moved, that folder reached no replica.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Release 1.0.0 waits only for the voters in its file, and cannot read a file that lists changes. So `rulebook voters` leaves the callers' files alone.

**Fix.** Programs of release 1.0.0 are no longer supported, and only they stood in the way. So `--dir` now also rewrites the file in each caller's and operator's folder there. Replicas' folders are left alone, since a replica keeps its own list.

**Test.** `callers-file.txtar` fails without the fix. The test of release 1.0.0's wait is deleted.

**Cost.** A copy that was handed out must still be handed out again.
