# Review: events, steps and tables, seen from outside

An independent review of [the design](../steps-from-outside.md). It found no lost or repeated event.

## Found, and fixed

| Fault | Fix | Test |
|---|---|---|
| A `feed.Write` made by hand without a method lost most of its line, and nobody gained | Only one with steps is written short | The two tests below, restored |
| `upgrade --yes --dry-run` passed a rewrite that `--yes` then stopped | It stops too | `untried.txtar` |
| Nothing in CI compared rehearsals with release 1.2.0's | A story with five rehearsals in a mixed cluster. It also compares feeds and exports byte for byte, and catches a fuel that is off by one | `rehearsal-beside-1.2.0.txtar` |
| The console's look-up left out a call's events | It shows them | None |

## Speed

These are for 400,000 of Lanterna's accounts at level 3, on three cores of a busy machine.

| | Release 1.2.0 | Before | After |
|---|--:|--:|--:|
| `export --from BACKUP` | 1.2 to 1.4 s | 1.8 to 2.0 s | 1.3 to 1.6 s |
| `upgrade v3.wasm --dry-run` | 9.2 to 9.5 s | 9.5 to 9.7 s | 4.8 to 5.2 s |

The export compiled the rules for level 4, and then again for level 3. It now says which level it needs.

The rehearsal asked for rests of a fifth of a millisecond, and got over one. It now makes up for that, and so gets the quarter of the cores that the manual gives it.
On one core it went from 19 to 15 s, with a p99 of 10 ms for light calls in both. On two it went from 10.6 to 7.9 s, and the p99 from 4.3 to 5.9 ms. Those are single runs.
From four cores on it never rests, so it gains nothing there, and the settler's small cost remains.

## Attacked, and held

- **The break in `--yes`.** After a restart and after a restore, it goes ahead with Lanterna and with the project of `rulebook new`, since both declare a total. So it stops only rules without totals.
  A total says nothing of the other fields, or of the next rules' methods. But to stop whenever no call was replayed would break every script that upgrades twice in a row.
- **Each event once.** Three real replicas renewed 400,000 accounts at one instant, and then ran a conversion that emits an event for each. The leader was killed, and the broker lost all that it had taken.
  A second run had a window of 1 MiB, so that the exporter filled in from the archive four times. In both, the feed and the topic had all 800,000 once, and the topic had each key's in order.
  The exporter kept up with 45,000 a second, and caught up at 74,000. The broker was franz-go's for tests, and no calls ran meanwhile.
- **The largest logs.** With 64 events, 65,000 control characters, or 30,000 empty structs to a step, gRPC and the archive gave the same bytes, and Kafka had all 3,881 events.
  The longest line was 18 MB, which the manual now allows for.
- **New tests that passed at once:** `TestAStuckEntryIsExportedWholeAndApart`, `TestThePlanBlocksARewriteThatAVotersMemoryCannotHold` and `TestARehearsalLooksPastAScheduleThatAwaitsVotes`.

## Changed tests

| Test | Why | Verdict |
|---|---|---|
| `TestAWriteWithMalformedArgumentsHasALine`, `TestKeysThatAreNotUTF8AlsoLeaveInBase64` | Their writes had gained a method | Restored |
| `TestEveryKeyCanBeReadBackExactly` | Moved with its function | As strict |
| Those of `recent` | One more argument | As strict |
| `TestThePlanShowsWhatCallsWrite` | Expects the new fields too | Stricter |
| The stories' verb `delivered` | A line of steps has its first step's key | The same for other lines |
