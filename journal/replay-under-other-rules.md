# Replay under other rules

## The problem

In a trial as a carrier, refunding ten minutes of a wrong price meant writing the tariff again in Python. That worked only because the tariff was linear. The same file of refunds, sent under another caller's name, paid twice.
A forecast on a restored copy ran at the present time, and was wrong even with unchanged prices.

## What a refund means

A prototype made voice ten times too dear for 700,000 calls, and tried four meanings:

| Meaning | Net refund | Keys that differ from the first row |
|---|--:|--:|
| Run the `ok` calls, each on the results of the last, up to the present | 5,619,500,853 | |
| Also run the declined calls | 5,569,149,024 | 155 |
| Rate each call alone, on the real state | 5,627,079,316 | 181 |
| Stop at the rollback | 5,620,436,585 | 13 |

We chose the first. The second charges for service that nobody got, so it is kept only as `--as-sent`, for forecasts. The others miss what follows from a charge.

## Paying once

The rules remember the incident, since only they see every caller, and survive a restore with the balances.

- **The name is derived, and not chosen.** If operators chose it, two of them would choose two. There is [one for each version](bugs/overlapping-replays-refund-twice.md), with the count of the key's earlier refunds for it. So it works as a compare-and-set, and a remainder can still be paid. It ends in the ledger's name, [because of imports](bugs/a-refund-is-never-paid-after-an-import.md).
- **A replay leaves those refunds out by default.** With a flag for that, forgetting it would show all the money as owed again.
- **Lanterna remembers each payment in a record of its own.** A list in the account needs a new layout in each of three lineages, and makes every account larger. A second table would take v1 to v4 off the sweep's shortcut for plain records, and need format level 4. The cost is a record for each refund, which jobs and reports must pass over. The first key that we chose had only 32 bytes for the shortest names, so the job `goodwill` credited it. The comparison with the model found that.

## What a second ledger found

The test runs a second machine that really has the other rules, through a schedule, jobs, a rollback, a conversion, repairs and a drop, and compares every byte.
It showed that a wrong timer may be due, and not yet have run. At first we settled it for the comparison. But a repair can still change that timer, and the refund would then pay back a charge that never came. Such a key is now in doubt.

## How far doubt spreads

The prototype put every key in doubt that shared a call with one that was. On 8 million commands with busy keys and 1% of transfers, 147 calls that would have been declined then put 22,920 keys in doubt, with 95% of the money owed.
A transfer that moves the same amount in both courses has no bearing on what its receiver is owed. So doubt now spreads only to a key that the call would have changed otherwise.

## Using all cores

The prototype ran everything in `Emit`, on one goroutine: 122,000 calls a second on three cores. The target is 500,000 on 16.

We did not run a second machine. It would double the memory, and the two would have to agree on where each sweep has got to.
Instead the real course is copied out in chunks of 32,768 commands, and the other course runs a chunk on all cores, by shards of keys.

- **Dividing a chunk into groups that share no key** was rejected on paper. With busy keys, a few transfers join most of a chunk into one group. So a call with several keys only makes their shards meet.
- **Keys that only the other rules use** cannot be foreseen. The chunk is then run again with those keys known, and after three tries on one core. That costs nothing for a change of price, and is exact for any rules.

These are whole runs of the command, on 16 shared cores of a machine that was busy with other work. The archive had a million accounts and 8.0 million commands of the drill's mix, of which 7.4 million calls ran again.
Each run includes loading, compiling, and comparing and writing 940,000 keys. The last two designs wrote the same file.

| Design | Commit | Seconds | Processor seconds |
|---|---|--:|--:|
| Copy each command in `Emit`, and then run the chunk | 744d92f2c | 33.2 | 212 |
| Copy each block on the machine's workers, before its commit | c37ca1430 | 24.3, 23.5 | 207, 210 |
| And run a chunk while the real course goes on | 98f6e8e74 | 21.5, 22.6 | 213, 202 |

Earlier runs, while other programs had equal shares of the same cores, took 50 to 72 s, and could not tell the designs apart.

The same traffic on 16 cores of a separate quiet machine of 32, taken in turn:

| Design | Seconds | Calls a second, in the slowest run |
|---|--:|--:|
| Without running ahead | 14.7, 14.2, 14.7 | 504,000 |
| **With it** | 13.6, 12.9, 12.8 | 547,000 |
| With it, and 8 workers for the real course | 14.3, 14.3, 13.9 | 517,000 |

The first design was not run there, and nor was a forecast, which also counts the totals around every call.

We had guessed that the other course would be the cost. In a profile of the first design it took 31% of the processor time, and the real machine's workers spent 22% waiting for its one accepting goroutine, two fifths of whose time was our copying.
Running ahead gains less than we hoped, about a tenth. We blamed those workers, which spin while they wait, and halved them by changing one constant. That saved a tenth of the processor time, but was slower. What is left is mostly the real course, and a few seconds to load, compile and write.

Just before release 1.5.0, `BenchmarkReplay` ran on 16 pinned cores of a busy machine. It leaves out reading the archive and writing the files.
A refund ran 280,000, 738,000 and 642,000 calls a second, and a forecast by service 557,000, 526,000 and 395,000. We did not find out whether other programs caused the two slow runs.
