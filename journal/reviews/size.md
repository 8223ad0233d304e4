# Review of snapshots on many cores, and of what is derived

An independent review read [this change](../large-snapshots.md), and attacked it.

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `TestPacerKeepsItsRateAndSavesUpLittle` | The pacer now uses a library's bucket | As strict: the same rate and credit |
| `TestAPatientWriterWaitsButNotForEver` | Snapshots no longer pass through a writer | The same wait, and one more case |
| The helpers `encoded` and `View.Write` | They follow the new functions | No assertion changed |

## Found and fixed

**After a burst, up to six of seven voters wrote a snapshot at once.** Each shortens its period by its own backlog, which moved its turn onto another's, and made it overdue by its own clock.
The turns of a longer period are now among those of a shorter one, and that clock goes by the longest period. `TestTurnsStayApartWhileVotersDisagreeOnThePeriod` failed in 41 of its 48 cases before.
Turns that are evenly spread can nest only among an odd number, so an even number keeps the old turns.

**The kept log took no account of the disk.** For an archiver that was down it could grow to the state's size, and leave no room for the next snapshot.
It now passes 4 GiB only as far as the room that is measured at each snapshot. `TestTheLogGrowsForALaggardOnlyWhereTheDiskHasRoom` failed before. It also caught a first fix that never let the room be negative, so that the limit crept up.

**[A sound log could pass for damaged](../bugs/half-visible-save.md).** That is older than this change.

## Attacked, and sound

- Real processes of this release and of 1.2.0 each archived and backed up the other's cluster, with 9,600 and 19,200 accounts and their keys. Both verified both archives, and exported the same records. This release served from the archive of the old cluster, and 1.2.0 restored this release's backup.
- Sixty backups with a flipped bit or a cut end were all refused, with no hang or panic.
- The tests of storage and of the kept receipts showed no data race.
- Errors, cancellation and a full disk in the writer were only read, beside the existing tests. Every way out waits for the pieces that are being filled.

## Limits

- The log beyond 4 GiB goes when traffic falls or a replica restarts. docs/sizing.md now says so.
- By calculation, one of seven voters begins a snapshot every 6 s in `rewrite-5m.json`, and every 23 s in `rewrite-30m.json`. So one falls in each measured window.
  The one voter of `national.json` has a period of 80 to 640 s, by how busy it is, so a run must show its snapshot.
