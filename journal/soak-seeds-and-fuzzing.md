# An hour's soak, new seeds and fuzzing

Short tests miss slow leaks, rare orders of faults and odd input. So before release 1.3.0 we ran three long searches. None found a lost write or a wrong answer within the promises.

## An hour at 60,000 commands a second

    taskset -c 0-9 go run ./cmd/drill workloads/soak.json --json

Seven voters of commit 97a3c56f and the drill shared ten cores and one disk of a busy machine, with a million accounts. It ran once.
For this run the drill was changed to give each replica `--pprof`, and to keep its own record in memory. Its processes took another 22 GB.

All 216,000,000 commands were answered. Every answer and final account equalled the model's, and 22,174 digests agreed.
The rewrites to v3, at minute 15, and to v5, at minute 35, took 13 and 16 s. We sampled each replica every 10 s. Each cell has the median and the highest sample:

| Minutes | Memory, MiB | Disk, MiB | Open files | Goroutines |
|---|--:|--:|--:|--:|
| 0 to 5 | 1,552 / 1,865 | 703 / 1,071 | 681 / 729 | 1,878 / 1,990 |
| 5 to 10 | 1,722 / 1,819 | 745 / 1,039 | 680 / 725 | 1,880 / 1,991 |
| 10 to 15 | 1,725 / 1,837 | 747 / 1,050 | 680 / 726 | 1,880 / 1,993 |
| 15 to 20 | 1,832 / 2,104 | 762 / 1,104 | 681 / 729 | 1,880 / 2,073 |
| 20 to 25 | 1,883 / 2,089 | 763 / 1,084 | 681 / 816 | 1,881 / 2,585 |
| 25 to 30 | 1,856 / 1,998 | 764 / 1,061 | 681 / 727 | 1,884 / 2,104 |
| 30 to 35 | 1,886 / 2,090 | 765 / 1,120 | 681 / 729 | 1,883 / 2,033 |
| 35 to 40 | 1,974 / 2,285 | 765 / 1,095 | 681 / 727 | 1,880 / 1,986 |
| 40 to 45 | 1,922 / 2,084 | 764 / 1,099 | 681 / 727 | 1,880 / 1,992 |
| 45 to 50 | 1,916 / 2,097 | 765 / 1,053 | 681 / 725 | 1,880 / 1,995 |
| 50 to 55 | 1,918 / 2,093 | 765 / 1,090 | 681 / 726 | 1,881 / 2,651 |
| 55 to 60 | 1,930 / 2,115 | 765 / 1,099 | 681 / 728 | 1,880 / 2,006 |

Memory rose by 12% in two steps, around the rewrites. From minutes 40-45 to 55-60, each replica's mean moved by between -3 and 18 MiB. An hour cannot rule out a leak that slow.

**The drill did not pass: it reported 28 violations, all of the kind `alarm`.** Another program ran the machine out of memory twice, between 1,038 and 1,198 s, and every replica rightly said so.
The five violations that the drill prints are of that. It does not print the other 23, so we only infer that they are too. The second shortage brought all four elections, and the longest wait, of 20.6 s.
There were also 61 alarms of a slow disk, which the drill put down to the machine.

## The same hour, for release 1.4.0

Commit a3ce132b ran the same workload once, on nine cores of a busy machine. **It passed, with no violation.** All 216,000,000 commands were answered rightly, and 22,256 digests agreed. A replica's peak memory was 2,177 MiB.
The cores were too few for the rate: the median wait was 684 ms, and the longest 14.9 s. The longest gap in the answers was 259 ms.

It had two changes of leader, and their logs explain both. The shared disk stalled for five seconds, which the drill's own probe also met. All seven voters raised that alarm, and the leader handed over. Four minutes later the lead returned to its best site.
So an hour on crowded cores brought no election or alarm without a cause. The earlier sightings cannot be traced any more, but two causes of their kind have been fixed: [a pause that was blamed on the disk](bugs/pause-is-blamed-on-the-disk.md), and [a late heir](bugs/heir-behind-a-stalled-link-deposes-the-leader.md).

The audit passed too: `-roll -only ordeal -seed 31` with 1,076,855 commands at 5bb1554b, and `-changes 3 -seed 32`, which also rolls back to 1.3.0, with 630,993 at bf8c1523.

## 146,484 new seeds

They ran in blocks that begin at each multiple of 1,000 from 13,000,000 to 15,319,000: 32,533 at 97a3c56f, 34,380 at 4b8fe841 and 79,571 at d8c6472b. They had 21 million answers and 1.8 million crashes.
All are at level 4, but for those across a raise, each of which runs six searches. `TestStormsOnNineVoters` is new, and runs steps in a fifth of its seeds.

| Test | Seeds | Test | Seeds |
|---|--:|---|--:|
| Seeds | 25,800 | StormsWithSlowDisksAndCutLinks | 5,120 |
| Outages | 25,800 | StormsOnNineVoters | 3,870 |
| AnyMajorityServes | 19,350 | Steps | 3,225 |
| ChangesOfVoters | 15,480 | StormsAcrossARaise | 2,580 |
| StormsOnShortDisks | 12,900 | StormsWithAnExcusedSite | 2,580 |
| Wide | 7,740 | AnswersComeDespiteSlowDisksAndCutLinks | 2,560 |
| WideVouch | 6,450 | TwinHistoriesNeverShareAName | 645 |
| WideReckless | 6,450 | Fleet | 516 |
| Resolves | 5,160 | RecklessVouchesNeverReuseAName | 258 |

`TestWideReckless` excused seven losses by its existing rule, since a majority of old disks had elected a leader without being vouched for.

**One seed failed, and the check was wrong.** In seed 13818019 of that test, a voter joined a third history, and wrote a snapshot 12 ms later, before its log had saved the change.
The check judged the snapshot by the second history, which lacks its batch, and demanded that the voter part. But the third keeps the batch.
Now the disk must come to hold exactly the history that the snapshot names, and the batch must be kept and final in it. Otherwise the voter must part, as before.
With parting removed from the product, the old and the new check fail the same 31 of 150 seeds with the same messages, 18 of them by this rule.
By our reading, a crash within those milliseconds would make the voter part needlessly. We did not test that.

## Fuzzing

36 targets ran for one to two minutes each, on part of one core, for 9 million inputs. Twelve are new. Those with a whole machine or server are slow:
`FuzzCommandsOnEntries` tried 5,310 inputs, and `FuzzFeedFilter` 1,354. Ten also bound the heap that an input may take. CI runs only their seeds.

    go test ./internal/machine/entry -run '^$' -fuzz '^FuzzEntry$' -fuzztime 1m

| Target | Found | Fix |
|---|---|---|
| `FuzzEntry` | A spoilt timer that waits for version 0 was read as a plain one | It is damage |
| `FuzzLog` | A step's kind was written as a byte, and read as a varint. They agree for every real kind | Both are varints |
| `FuzzPlan` | A replica that gave no digest was said to agree in a rehearsal. Every release gives one | It blocks, as in 1.2.0 |

Each input is kept as a seed. `FuzzHTTP` failed once on the alarm of that same shortage of memory, and then ran for 90 s.
We did not fuzz PEM files, Kafka's cursor or the gateway's flags, which are thin wrappers of Go's own parsers.
