# Hiding stalls

## The problem

With every voter stopped for 3% of the time, [takeovers and warnings](taking-over.md) left the worst window at 78 ms, where we wanted 50.
On seven virtual machines they did harm too. Two takeovers in three failed, since the heir's log was shorter than the others', and each failure cost 30 to 300 ms.
And opening 30 million accounts, which fills every core, caused 19 takeovers in 17 s.

**The limit.** Imagine a design with no leader, whose clients ask every voter. Site C has five voters within its shortest trip, and needs four. Two of five are stopped 0.85% of the time, and that delays a third of the calls.
So its p99 would be the calm one: 24 ms in the simulator, and about 28 on real processes. With one leader, 3% of the calls meet the leader's stall, and 3% their own replica's.

## How we measured

Our own machine was nearly always too disturbed to judge anything. So these figures are in the simulator's time, from `BenchmarkNoise`, which also says what each slow call had met.
It has seven voters, the noise of `noisy-5m.json`, and 24 windows of 5 s. Beside that noise, its hosts have trouble of their own:

| Hosts | Trouble |
|---|---|
| Quiet | None |
| Busy | Stopped for a fifth of the time, typically for 1.5 ms, and seldom for over 7 |
| Crowded | The same, with a longer tail: one stop in 40 lasts over 13 ms |
| Throttled | Stopped for 5 to 15 ms in every 100, as by a quota, and every wake of a core takes about 0.3 ms, or 6 ms once in a hundred |

These are the write p99 of the median window and of the worst, in ms. The worst of 24 moves by 5 ms or more with any change at all.

| | Quiet | Busy | Crowded | Throttled |
|---|---|---|---|---|
| Before | 41, 83 | 52, 113 | 80, 118 | 86, 106 |
| **Now** | **33, 40** | **41, 55** | **58, 82** | **65, 78** |
| Without staying at the site, and returning to it | 35, 84 | | 58, 82 | |
| Without answers from a first copy | 37, 47 | | 65, 83 | |
| Without the learnt limit | 33, 45 | | 74, 92 | |
| Without early offers, and the search of the log | 34, 40 | | 58, 82 | |
| Without the two cures for an heir that cannot win | 33, 40 | | 57, 120 | |

And this is the share of calls that took over 50 ms on quiet hosts, by the stalls that they met. The target allows 1% in any window.

| | None, or only another voter's | The leader's | Their own replica's | Several at once |
|---|--:|--:|--:|--:|
| Before | 4.09% | 0.18% | 0.21% | 0.37% |
| Now | 0 | 0.04% | 0.01% | 0.11% |

The simulated callers of the first row never return to their site, which is a little worse than the Go client was.

Early offers at first gained nothing, and real processes showed why: site C's calls still took 53 ms. A new leader sends one empty batch to a voter whose vote is on its way, and then waits. It now sends its first commands too.
That came after the tables above. It took quiet hosts to 33 and 38 ms, and halved the slow calls that meet the leader's stall. Crowded hosts then had 55 and 83.

**On real processes** we have one usable run, without that last change: 4,000 commands a second for 35 s, on ten cores, with no upgrade. Its floor was 23 to 25 ms, and every answer was right.
The first window, in which the voters were not yet wary, had 54 ms, and the other six had 36 to 41. There were 30 takeovers, and none failed. Our other runs had floors of 35 to 140 ms. At that rate their worst windows were 274 and 254 ms, against 324, 292, 273 and 286 before.
At 12,000 a second with both upgrades, the new code had 821 ms, and the old 167 and 343. In that run the ticks were about 25 ms late, and no voter was ever wary.

`noisy-5m.json`, cut to 2 million accounts and 30 s, then ran in turns on a separate machine of 32 cores. Its host starved it too, so **the target of 50 ms is not shown.** Every answer was right. The new build also had some unrelated changes.

| | Cores' wait for the host, s | Worst window, ms | p50 | Elections |
|---|--:|--:|--:|--:|
| Before, e35acbbe5 | 271, 397, 321 | 343, 226, 272 | 29, 49, 32 | 23, 15, 21 |
| After, a39e914df | 354, 383, 341 | 164, 152, 150 | 41, 43, 38 | 13, 2, 10 |

The p50 rises with the host's wait through all six runs. The few elections suggest that the voters mostly counted as overloaded there, and hid little.

## What the slow calls waited for, and what we did

**A client that had gone to another site.** When both voters of a site stalled at once, distant voters warned their clients away. Every call from site C then took 45 to 60 ms.
The Go client put off going home for about 5 s after each move within a site, even within the foreign one. Under noise it moves more often than that, so it hardly ever returned.
Now it first tries after 100 ms. And while stalls are common, distant voters warn only after 150 ms of silence.

**The second trip.** A call that was under way when its replica stalled went to the leader twice. The replica that gets the second copy now looks for the first one's receipt after each turn,
and answers with it once a majority has attested that far ([copies.go](../internal/replica/apply/copies.go)). It does so only for calls that come within 25 ms of a warning, so a calm cluster pays nothing.
We first planned to keep the neighbours' receipts all the time. The state has them already.

**A limit that was four times the jitter.** On crowded hosts that came to 30 to 60 ms, so most stalls ran their course. A fixed short limit would depose a throttled leader ten times a second.
A wary voter now notes how long the others' silences lasted, and takes the limit that would have saved most ([silences.go](../internal/replica/members/silences.go)).
That is 9 ms on quiet hosts, and 18 on throttled ones. Its own stalls no longer restart the count of another's silence. They are only left out.

**Site C's lost parcels.** They reached the heir 10 ms after it had won, along with site C's votes. While wary, such distant voters now offer their parcels to the leader's neighbours beforehand, every 5 ms.
A candidate searches the end of its log for them, and no longer needs that to end just where the sender's does. [The model](../internal/proof/spec/README.md#taking-over) has the new rule.

**An heir that cannot win.** A leader that woke just as its heir began ordered one more batch, which overtook the request for votes. It now first asks its neighbours, which takes a local round trip ([waking.go](../internal/replica/waking.go)).
With stalls of about the limit's length, 15 of 62 takeovers failed without that, and none with it. A leader that never stood still, and must refuse its heir, now campaigns at once. That took the gap from 62 ms to 47.
At first it did so whenever its own log was the longer. On real machines with full cores, its last batches were often as late as the packets that its neighbours had missed, so the heir won, and it then deposed that heir.
Now it campaigns at once only if the heir lacks a committed batch. The gap is still 47 ms, and a leader whose packets wait for 50 ms causes one takeover, where it caused three.

**Full cores.** While accounts were opened, batches waited for 40 to 180 ms now and then, and the leader's packets with them. The mean wait hardly showed that, and the share of busy time was no higher than in a rewrite.
So each voter now reports whether a batch has lately waited 40 ms while its loop ran. While nearly half say so, the leader gets 100 ms more. A starved voter's stalls no longer help to make the others wary.

## Wrong guesses

- **The simulator's own network made the worst windows.** It lets packets overtake each other, which no TCP connection does, and each time the leader probed that follower for two round trips. That was why two tests held only for their seeds. Tests under load now keep each link in order. The storms do not.
- **Learning the limit from nothing was too slow.** A first version acted only once past silences had shown a gain, and dropped those in which the watcher had stalled too. Busy hosts then had 48 ms in the median window, against 42.
  A second kept the old limit until another was plainly better, and had 61 ms on crowded hosts. Assuming three long stalls from the start gave 54.
- **Letting a voter count as stalled sooner,** so that the others grow wary, changed nothing.

## What the tests of two seeds hide

Told 40 times, `TestNoTakeoverIsNeedless` had one to three takeovers in 14 tellings of "cores are full", where it had one in a single telling before these changes. It had some in 5 tellings of "hosts are throttled".
That has since been [traced and mended](full-cores.md) for full cores. With full cores, those tellings had a mean p99 of 67 ms, against 61 in the others, and no longer a longest wait. On throttled hosts the two were alike.

## What stands in the way

A call from site C that meets the leader's stall takes 10 ms to get there, the limit, 10 for the election and 10 back. While one voter of site A is stalled, the others have no spare, so each brief stop of any of them adds to that.
Going below it needs a second leader, or an heir whose first batch travels with its request for votes. The Raft library allows neither.

Reads keep no receipt, so they still make both trips. HTTP callers get no warnings.
