# Arguments full of zeros held up the log

**How it showed.** An independent tester found that [the canonical fingerprint](protobuf-zero-makes-a-resend-id-reused.md) of a long list takes milliseconds, which no fuel bounds. It runs in the call's turn, even for a resend that is refused.

**Cause.** It first gathered every item of a list, at 32 bytes each.

**Fix.** It cuts the items one by one, and allocates nothing. The form is the same: 570,000 fuzzed inputs gave the same bytes as before, or failed alike.
These are milliseconds for a call of 60 KB to a method that does nothing, each the mean of 200 on a busy machine. A call without an id is only decoded.

| Arguments | Without an id | With one, before | After | Refused as `id_reused`, before | After |
|---|---|---|---|---|---|
| 60,000 zeros | 0.5 to 0.7 | 8.0 | 2.4 | 8.1 | 1.8 |
| 30,000 empty structs | 0.9 to 1.1 | 5.3 | 2.1 | 4.2 | 1.1 |
| 15,000 structs with a zero written out | 0.5 to 0.6 | 3.9 | 2.2 | 3.6 | 1.6 |

**What is left.** It still takes up to about three times as long as decoding, and on one core. The limit on arguments bounds that. A flood was then tried on three real replicas, which shared four cores with the clients: 64 calls of 60 KB at a time, for six seconds, beside one honest caller.

| The flood | Calls a second | The honest caller's median | Its errors |
|---|---|---|---|
| None | | 2 ms | 0 |
| Resends with 30,000 empty structs, twice | 596 and 496 | 81 and 90 ms | 0 |
| New calls with those | 333 | 176 ms | 0 |
| New calls with no zeros | 822 | 30 ms | 0 |

So a resend costs less than a call that its sender may make anyway. The work cannot be skipped, since a receipt holds only the fingerprint.

**Test.** `TestTheCanonicalFormOfALongListTakesNoMemory`, which fails without the fix.

**Cost.** None.

**Attack.** An independent tester compared the old code with the new on 366,000 more fuzzed inputs, for two types with nested lists and arrays. Bytes and errors were the same, and nothing panicked. It was not tried on real processes.
