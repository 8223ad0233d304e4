# Recalling long lists

**The problem.** Calls on one account run one after another, so their cost sets that account's rate. A pooled account has up to 64 sessions, and a call on it took 6.2 to 7.5 µs in the sandbox, where an ordinary one took 2.3.
A profile put about 70% of that in unpacking and packing, though a call changes one or two elements.

**Tighter loops did not help.** With the codec's loops in registers, the call took 6.3 µs against 6.4. Go spends about 25 instructions on each number, and there are hundreds.

**So the codec [remembers](../internal/schema/recall.go)** its last eight lists of six elements or more, in both forms. Packing compares the guest's elements with those that were unpacked, and copies the bytes of each run that is the same.
Unpacking copies a whole list if its bytes are those that were last packed. Everything is compared before it is used, so a memo belongs to no key, and needs no invalidation. It works at every format level.

| `BenchmarkLongList`, 64 elements, two runs | Without, ns | With |
|---|--:|--:|
| One record, changed again and again | 2,731, 2,962 | 694, 688 |
| A hundred records in turn, each changed | 3,465, 3,861 | 2,655, 2,164 |
| A hundred records, only read | 1,623, 1,929 | 1,920, 2,213 |

The last row is the cost. Lists whose elements hold strings or lists gain nothing, since their memory depends on their address.

Comparing element by element took the pooled call from 6.3 µs to 4.4. Comparing 16 and then 4 at a time, and together with [the lean form](lean-modules.md), it takes 3.1 to 3.3.

The whole state machine on three workers, at level 4, with 300,000 accounts and 30% of calls on one, two runs each. Only the sandbox and the codec differed, and chains and digests were equal:

| Thousands of calls a second | Before | After |
|---|--:|--:|
| Steady | 283, 315 | 431, 508 |
| In a rewrite | 256, 262 | 373, 401 |

**Two traps.** A guest may have written to the arena before a `Get`, and would see that again in the padding, which a copy would overwrite. So a list is recalled only into zeros.
And the guest's own padding and the high bits of its bools must not reach a memo. `TestRecallingListsChangesNothing` fails without either precaution, and `TestTheCodecIsThatOfRelease120` holds the bytes, fuel and errors of the rest.
