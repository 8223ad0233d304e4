# Review of the engine's detours and the guard on memory

An independent review of [the detours](../engine-detours.md) and [the guard](../bugs/quotas-above-the-memory.md).

## Found and fixed

| Fault | Test, which failed before the fix |
|---|---|
| A stored module that starts only when it is miscompiled did not load, so its data did not open | `TestRulesThatStartOnlyWhenMiscompiledStillOpen` |
| One voter with less memory than the state, as after a slip in its `MemoryMax`, stopped all writes | `TestAVoterThatCannotHoldTheStateStopsNoOther` |
| While memory was short, a Go client's reads waited up to its whole timeout behind its refused writes | `TestAWriteThatWaitsForMemoryHoldsUpNoOtherCall` |

Also, at level 3 a voter refused a function full of detours, which release 1.2.0 accepts. The existing test asserted that refusal, and now asserts the opposite.

## The guard under load

Three real voters, one of which was built to report 2,000 MiB. One Go client carried 390 writers on uneven keys, 10 that filled the receipts, and a reader. In 110 s two voters were killed in turn, one was paused, and the state filled twice.

| While writes were refused | As `overloaded` | As `memory_full` |
|---|--:|--:|
| Slowest read | 9,995 ms, which failed | 188 ms |
| Refusals a second, at most | 38,000 | 590 |

In both runs every balance lay between the confirmed writes and those plus the unknown ones. No reply came twice, no read was stale, and writes returned as receipts expired.
The small voter peaked at 1,876 MiB. One that reported 400 MiB peaked at 634, so the guard does not protect so small a machine. No real limit was set.

A file of 600,000 calls stopped at 372,422 records, went on once the small voter was killed, and ran each call once.

## Attacked, with nothing found

- Each detour, by reading: NaN bits, traps, the signed remainder of the least integer by -1, rounding, and clashes of scratch locals. Fuel and frames come from the plain code.
- `mayBeOrdered`, by reading: an `and` is left alone only if the next instruction is arithmetic that takes it and is no comparison of order. So it cannot reach a later one.
- 5,600 more generated modules on amd64.
- The twin, by reading: a close during its compilation frees it afterwards, and a compilation is abandoned only when the replica stops. Neither has a test.
- A refused resend says only that *this request* changed nothing, as the API promises. The Go client keeps `Unknown` from an earlier attempt.
- Learners and observers are not counted.

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `TestTheStateNeverOutgrowsItsMachines` | Fixed, and moved | Stricter: the same bound, on every replica. It now expects `memory_full` |
| `TestASequencesAnswerOutlastsASnapshot` | A limit | Its successor shows that the copy is refused, and the call ran once |
| `TestOneBatchHoldsLittleOfALargeState` | A limit | Its successor bounds the copy by the state, though each record is replaced twice, and checks the rewind |
| `TestOneCallConvertsNoMoreThanASweepStep` | A limit | Its successor bounds the conversions, and gets the same reply as after the sweep |
| `TestOneCallerCannotFailAProbationAlone` | A limit | Its successor shows that the record is kept, and that revoking ends it |
| `TestAScheduleWaitsForNoDeadVoter` | A limit | Its successor shows the refusal, then the old version by name, then the new |
| `TestEverySaveSyncsTheLogOnce` | A limit | Its successor still demands one sync of every save that begins no file |
| `TestAFunctionFullOfDetoursIsScreenedOut` | Level 3 must vote as release 1.2.0 does | The same refusal, at level 4 only. Changed by this review |
| The set-up in `lanterna_test.go` and `observer_snapshot_test.go` | Shared | No change of meaning |
