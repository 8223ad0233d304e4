# Review: descriptions across a change of history

An independent review of commits 0e939173 and 97a3c56f, which mend [two races](../bugs/a-new-history-hid-a-method.md) in the Go client. Both fixes are right.

## Found and fixed

| Fault | Test |
|---|---|
| `start` encodes without the lock, and then compares pointers to see whether the descriptions have changed. A late message from a lost history, followed by one from the new, brought the same pointer back. A call could then leave in the lost encoding, under the new history's name. This is older than both commits. Each change now makes a new pointer | `TestAChangeOfHistoryThereAndBackIsNoticed` |
| A description was kept if it had been asked for before any history was known, whatever happened meanwhile. We found no way there, since a pong names a history before any request. The exception is gone | The third case of `TestAHistoryOvertakesADescription` |
| No test forced the race of 0e939173 | `TestAHistoryOvertakesAnEncoding`, which fails without that fix |

The first window is a few instructions wide. A stress test that alternated the histories passed 60 runs of 20,000 calls without the fix. It saw wrong encodings leave only with a microsecond's spin put between the two loads.
Under the race detector it found nothing, at 16 s a run, so the test that we kept checks the pointer.

## Found to hold

- We suspected that asking the same replica again would bring the lost description again. It does not, since `Describe` first orders a ping.
- A description from a history that the client has yet to hear of is kept under the old name. Replicas refuse calls that carry that name, and the change then discards it.
- Both loops repeat only after a change of history, and end with the request's timeout.
- A change after the last encoding leaves the call marked, and `prepare` encodes it again.
