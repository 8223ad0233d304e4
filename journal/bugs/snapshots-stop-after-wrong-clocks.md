# Once four clocks had been ahead, no replica wrote a snapshot or trimmed its log

**How it showed.** Four clocks were a year ahead for two seconds. Afterwards every log grew without bound, and nothing said so.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The schedule of snapshots waited for a turn after the latest time that it had ever seen. If a command was logged meanwhile, the cluster's time stood still there too.

**Fix.** It forgets a time that is more than a period ahead. A turn also comes after two to three periods of the replica's own elapsed time.

**Test.** `snapshots-after-wrong-clocks.txt` and `snapshots-while-time-stands-still.txt`. Both fail without the fix.

**Cost.** None.

**Attack.** An independent reviewer found that the archiver had the same fault: its snapshots went by logged time alone. It now also counts its own clock, if the state has moved on. `TestSnapshotsGoOnWhileLoggedTimeStandsStill` fails without that.
`--keep` had [the same fault](keep-follows-wrong-clocks.md). The replicas' fix was read, and its stories run.
