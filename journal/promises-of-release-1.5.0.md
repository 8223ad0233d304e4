# An independent check of release 1.5.0

A model that wrote none of the release listed its promises, extended [the audit](../internal/proof/audit/README.md) to what is new, and checked fresh records of clients against them.

**No record showed a lost, repeated or wrong answer, or a fork.** Three statements of the manual lacked a condition, and [now have it](#the-manual).
All runs shared ten cores of a busy machine, so they show nothing about speed.

## Method

Each run has seven voters at three sites and five observers, as real processes. Clients call them by HTTP/1.1, HTTP/2, gRPC, the Go client and the command line, and record every attempt.
Each reply holds a hash of every earlier write to its account. The checker replays the record in a model that shares no code with the product, and compares every answer, status, line of the feed and export.
We read that checker first, and found no check that was empty. But the audit reached nothing that this release adds, so it gained these:

| New | What it does |
|---|---|
| True power cuts | Each voter has an ext4 volume, which a kill shuts down with no flush. In half of the cuts, a random half of the dirty pages is written first. An unsynced test file shows that each cut did drop data |
| The released build | Earlier runs all had the fault build, which keeps unsynced writes from the file system |
| `noise`, `starve` | The drill's spells of stalls, with the sites 10 to 30 ms apart, through upgrades and rewrites |
| `flurry`, `havoc` | Pauses and cuts of 8 to 240 ms at the leader, just as a client's replica stalls. Some last until the leader's batches are undone. `havoc` adds kills, power cuts, and old and empty disks |
| `latecomers` | Copies that state their first sending come for three minutes, long after their receipts are gone. Their senders' clocks are up to 70 s slow or 90 s fast |
| `distrust` | A second caller's failures, while it is untrusted and then trusted, across power cuts |
| `mirror` | A mirror in PostgreSQL, while it, its database and the archivers are killed |
| The way back | The roll goes from 1.4.0 to this release, back, and forward again, with stalls while the releases are mixed. Then the level is raised under a fault |
| Rare snapshots | The replicas write one every 60 or 100 s, as with a state of about 500 MB, so that restarts replay long logs. The states themselves were small |

## The promises

They come from the brief and [the guarantees](../docs/guarantees.md), whose numbers these are. Every promise that was checked held.

| Promise | How it was checked |
|---|---|
| **The brief** | |
| An answered command survives any crash of a minority (1) | The replay, and a final read of every record, after kills and power cuts of up to all seven |
| Reads and writes are linearizable (2, 3) | The order of the indexes against real time, and the replay |
| A minority refuses both (4) | No request that began and ended in a cut was answered there |
| A command runs under the version of its index, and says which (5, 6, 7, 19) | Each version has a fee of its own, which every reply shows |
| No two replicas show different states or digests, and they compare every 10,000 commands (8, 15) | Every status, ten times a second, on one to four threads and in both releases |
| A write is delayed or refused as retryable, and never half-applied (9, 10) | Transfers in rewrites, stuck records, and failures after a write |
| A migration goes in bounded steps, converts each record once, and ends (11, 12, 26) | The statuses' counts, and a layout that is chained into each record |
| A replica that is behind replays under each index's version, and a snapshot holds its versions (13, 14) | Old and empty disks, and a restore. They were at most some hundreds of thousands of commands behind, and not two million |
| The rules are deterministic and sandboxed (17, 18) | Calls that loop, exhaust memory, and look for clocks and randomness. One kind of processor only |
| A host that cannot run a version halts (16) | `oldhost`. And in `diverge`, replicas that miscomputed raised their alarms |
| 60,000 commands a second on 30 million accounts, and 1,000 machines (20) | **Not checked.** The runs had up to 1,600 a second, on under 40,000 accounts |
| It is written in Go (21) | `go build` makes it |
| **Resends** | |
| A copy gets the first answer, and does not run (22, 37) | Copies by other protocols and replicas, at once and at the end of the run |
| A copy that states its first sending never runs twice (37) | `latecomers` |
| A client that leaves a stalled replica gets the one true answer | `noise`, `starve`, `flurry` and `havoc`. The Go client chooses half of the ids itself |
| A file of calls runs once and in order (38) | `batch`, while its loaders and the replicas were killed |
| **Upgrades** | |
| A faulty version is rolled back at the right call (27) | `probation`, `jump` and `phantom` |
| A scheduled version rules exactly the commands from its time on (7) | `schedule` |
| No untrusted caller does that alone, and the list outlasts a power cut (27) | `distrust`, with one untrusted caller |
| Timers and jobs run once, at their own time (12) | `midnight`, against a model of its own |
| **Disks and availability** | |
| Three old, empty or damaged disks lose nothing (28) | `amnesia`, `ghosts`, `damage`, `havoc` and the roll |
| A connected majority serves, and all return by themselves after a power cut (25) | After every fault, within 45 and 90 s |
| Losing the leader costs under a second (25) | **Not checked,** since the cores were shared |
| A replica starts on a full disk, and returns by itself (44) | The fault build's full disks, in the roll and in `ordeal` |
| No history begins without an override (30) | Every answer names its history |
| **Releases** | |
| Two releases run together, you can go back, and the raise loses nothing (41, 43) | The roll. Disks of level 5 return after the raise, and one archive spans it all |
| Level 6's snapshots load as they were written | Restarts, and copies to empty disks. Every run but the rolls is at level 6 throughout |
| **Getting data out** | |
| The feed has each write once, in order and as it was answered (35) | All of it through the Go client, and samples from every replica |
| An export or a restore is the state at one index (36) | Against the model, from the cluster and from archives |
| The mirror has each command once, and ends equal to an export (36) | Its history against the answers, and its entries and total against the model |

**Not checked at all:** overrides and changes of voters (30, 40), nine voters, wrong clocks, overload (31), rehearsals' verdicts (42), kept rows, permissions (33), years of upgrades (29), levels below 5, a binary that lacks the level (39),
Kafka, S3, forged archives, imports, refunds, the generated clients, and Lanterna with its gateways (23, 24, 34). The audit has episodes for most of these, and our cores had no time for them.

## The runs

These ran while the last fixes were still being made. All but the first two had true power cuts.

| Commit | Seed | What | Commands | Versions | Lines of feeds | Verdict |
|---|--:|---|--:|--:|--:|---|
| 1944ce245 | 9001 | The roll forward, the raise and `ordeal`, with 22 exports | 599,935 | 18 | 1,472,643 | Passed |
| 1944ce245 | 9002 | 15 episodes of disks, clients and probation | 749,439 | 25 | 1,147,203 | Passed |
| 1944ce245 | 9003 | The first stalls, `distrust` and `mirror` | 455,393 | 20 | 801,463 | Passed |
| a4c1f3ad8 | 9934660 | `noise`, `starve`, `flurry` and `havoc`, on the released build | 227,867 | 16 | 422,323 | Passed |
| a4c1f3ad8 | 9934663 | `latecomers`, `mirror`, `distrust`, and seven episodes of disks, cuts and upgrades | 138,294 | 28 | 348,469 | Passed |
| a4c1f3ad8 | 9006 | Rare snapshots under kills and old, empty and damaged disks, on the released build | 105,720 | 3 | 234,212 | Passed |
| 8c7a25855 | 9007 | `batch`, `oldhost`, `diverge`, `schedule`, and `midnight` with 34,124 commands more | 162,120 | 4 | 161,039 | Passed |
| 9f1bb7bbc, but for a change to the drill | 9934662 | The roll, its way back and the raise, with 7 exports | 106,263 | 11 | 298,857 | Passed |

That is 2,545,031 commands. The table counts each fault once for each replica that it hit.

| Fault | Times |
|---|--:|
| Kills, and true power cuts among them | 650; 419 |
| Old, empty and damaged disks | 120; 69; 12 |
| Isolations, and pauses of seconds | 81; 63 |
| Binaries replaced | 48 |

The mended stalls and the last roll had 1,512 brief stops of a voter, 86 takeovers, 44 cuts of the leader's site that lasted long enough for an election, and 14,516 second copies from Go clients. In `latecomers`, 213 top-ups had a copy refused after their receipts were gone.

These runs did not pass, or were not judged. None showed a fault in the product.

- **The first try of seed 9934662 could not go on.** The audit held a file open on a volume whose power it cut. We mended that, and ran the same seed.
- **Twice, `noise` failed its own check that the leader must change,** for the reasons below. One of those runs had lines added to the product, to learn why, and its record was sound.
- **Three runs side by side were stopped unjudged,** since they could not end in time. The other of those failures was among them, and they had shown no other violation.
- One more short run of the first stalls passed, and is not counted.

## Planted violations

**In the records.** Each record that passes is forged in 13 ways, and the checker caught every one. They are a lost write, one applied twice, a record converted twice, a refused write that ran, a stale read, a copy that ran again,
an answer from an undone first copy, a wrong version, a key that was not kept, an answer from a minority, a new history with no override, a fork, and a hole in the feed.

**In the product.**

| Planted bug | Result |
|---|---|
| A replica answers from a first copy before a majority has it | **Missed at first,** in 122,698 commands. After the two changes below it was caught in both runs, by `once`, `order`, `replay` and `feed` |
| The log is never synced | After a true power cut the cluster did not serve again, which failed `recovery`. So this shows that the cuts bite, and nothing about lost answers |

The miss showed that our first stalls tested little, though they had passed. The audit starts a quarter of its voters on one thread, and such a voter takes over from nobody. And no cut lasted until another site had elected a leader, so no first copy was ever undone.
With both mended, a minute of `flurry` has 35 to 50 takeovers, where it had 3 to 5. Takeovers also need spare cores, so the stalls now run with nothing beside them.

## The manual

We compared the guarantees and limits with those of release 1.4.0, row by row. No promise was dropped, and every test that they name exists. These were mended:

- Promise 37 said that a copy is safe "if it has a deadline". Only a deadline within a minute of its sending protects it.
- Promise 38 did not say that a file of calls belongs to one name.
- The manual did not say that a replica of 1.4.0 ignores the time of first sending. So during the roll, a late copy over HTTP or plain gRPC can still run twice.

Two things are weaker than in 1.4.0, and the changelog says so. Probation no longer rolls back on an untrusted caller's failures alone, and Lanterna cannot be rolled back to an earlier release's rules.

Four open bugs of 1.4.0 left the list of known issues without a full cure, and are now stated as limits. [The retired tests](retired-tests.md) give an argument for each that no program can cure it, which we did not check.
They are a file of calls from below level 5 in another spelling, a Diameter request beyond what an account remembers, a Kafka exporter of 1.3.0, and a probation's failures on corrupted rows.
The first three of those arguments have each had a check of their own: [the file](bugs/batch-from-before-the-raise-runs-again.md), [Diameter](what-no-account-can-know.md) and [the exporter](an-old-exporter-leaves-no-trace.md). What remains of the fourth is in the README's list.

## After the last change

The same check ran once more on commit 53c7a7c0, with fresh seeds, and found no broken promise. Only documents and one test's script have changed since.

| Run | Seed | Minutes | Commands | Versions | Lines of feeds | Exports | Forgeries caught | Verdict |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| stalls | 532220 | 4.4 | 211,673 | 16 | 392,525 | 0 | 13 of 13 | Passed |
| planted-early-answer | 532221 | 1.4 | 75,331 | 4 | 145,666 | 0 |  | Caught, by once, order, replay, reason, feed |
| roll | 532222 | 7.9 | 129,537 | 11 | 369,288 | 7 | 13 of 13 | Passed |
| disks | 532223 | 7.7 | 130,672 | 30 | 327,553 | 1 | 13 of 13 | Passed |

Faults: brief cut 15, brief deafness 17, brief muteness 22, brief pause 48, broken connections 13, copy that outlived its receipt 227, crash PostgreSQL 2, damage 3, desertion 45, full_disk 9, guest's copy amid noise 14,754, hush 102, install first 12, install rulebook 24, isolate both 30, isolate deaf 2, isolate mute 2, kill 227, kill archive 4, kill mirror 2, new leader amid noise 147, noise 49, old disk 33, pause 24, power cut 197, raise the level 1, resume 24, slay 17, slow_disk 1, snapshot 63, stall 1,329, starve 4, stop 21, takeover amid noise 101, upgrade 52, wipe 20.
