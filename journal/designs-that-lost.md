# Ten times the size: the designs that lost

At 27c786c7 the state machine did about 410,000 calls a second in a rewrite, on 8 workers or on 16, because one goroutine gave every call a turn.
The state ended at 75 million accounts. A national carrier needs 100 million, at 300,000 to 600,000 commands a second.

Five prototypes were built on that commit and not adopted. Each is in the history, and the commit after it removes it. They are rough, and most fail the lint.
Their figures come from eight cores of a busy virtual machine unless stated, with the builds taking turns. Repeats differed by up to a third.
In the runs that compared them, receipts, chains and digests equalled the unchanged code's.

## Splitting each replica over machines (6c9e5aa5)

A *head* orders and routes, and *executors* own the records. The head guesses each call's keys from its arguments. Owners exchange records and each runs the call,
as in Calvin. A key that was not guessed rewinds the batches in flight. The parts ran as one-core processes over loopback, with 0.2 ms added each way.

| Thousands of calls a second, 3 million accounts, medians of three | 1 executor | 2 | 4 | 7 | Unchanged, 8 cores | A thinner turn, 8 cores |
|---|--:|--:|--:|--:|--:|--:|
| 3% of calls on two accounts | 202 | 346 | 605 | 836 | 484 | 745 |
| 50% on two accounts | 175 | 214 | 378 | 532 | 345 | 639 |
| 30% on one account | 146 | 188 | 239 | 265 | 147 | 180 |
| 0.1% with keys that were not guessed | 92 | 158 | 277 | 386 | | |

It works, and wins two rows. We still keep one log and whole replicas:

- The head has the same turn, of 1.15 to 1.6 µs, so it is full at seven one-core executors. We had expected the split to remove that limit, and it only moved it.
- A replica of eight machines is down eight times as often. If each is down 0.1% of the time, the loss of site A has a 3.2% chance of an outage, against 0.4%.
- A lost executor cannot replay alone, since it needs its peers' past records. So one machine's loss restarts its whole replica.
- What it buys is memory, which a larger machine buys more simply. It is worth another look above about 500 million accounts.

One log is enough: seven voters on those eight cores ordered a million padded pings a second, at a p99 of 48 to 64 ms.
Two other designs were rejected without code. Several logs need another wide-area round for a call across them, and a barrier for an upgrade at one index.
Cold records on disk gain nothing when four calls in five go to a uniformly chosen account.

## A compiler of our own (087c6734), and a codec in machine code (51491cbe)

The compiler makes one pass from the meter's instructions to amd64, with the fuel in a register. It halves the guest's time, and loads a module in 100-150 ms against 730-860.
It agreed with the interpreter on 5,000 generated modules. The codec generates machine code for each record type, and takes unpacking and packing from 0.79 µs to 0.11.

| Each by itself, three rounds | Cold, thousands a second | Processor µs a call | In a rewrite | µs a swept record |
|---|--:|--:|--:|--:|
| Unchanged | 571, 609, 678 | 7.6, 7.4, 6.9 | 411, 473, 445 | 2.5 |
| The compiler | 601, 614, 684 | 6.5, 6.5, 5.9 | 428, 487, 469 | 2.2 |
| The codec | 584, 621, 680 | 6.9, 6.8, 6.3 | 414, 490, 455 | 2.1 |

They take 14% and 8% off a command, and hardly raise the rate while the turn is the limit.
Both would be the boundary between hostile rules and the replica's memory, and both run on one kind of processor. That is too much to pay.

## A wider scan of the reset's marks (4e375bb0)

Assembly that looks for dirty chunks in wider steps gained 0 to 4% of a command.

## Blocks without a turn, beside the old path (be3f6465)

Its idea was adopted, and its form was not. On 16 workers of a 32-core machine it did 1,151,000 calls a second in a rewrite, against 465,000, in samples of about a second.
But it sent a whole block to the old path for a new key, a ping, a refusal, a key's lifetime or a probation, which real traffic has all the time.
So every decision was written twice, and the fast one would seldom have run. Its workers also spun between phases, on cores that a replica must share.
