# Healing after a lost site

**The problem.** An outside check of release 1.2.0 lost no write, but met two ordinary days that stopped the service until a person acted. With site A gone, one reboot stopped seven voters.
And after one machine had died in silence, three reboots left six voters up, of which none answered. Our audit had missed the second, since its power cuts closed connections, which let the others excuse the voter.

**The decision.** Offer nine voters, excuse any voter after five minutes of silence, and leave removals to people, three for each rotation of the credentials.

## What lost: replacing voters

Commit 8df13830 has these trials. They are mostly single runs of real processes on one busy machine, at 100 writes a second, and stories in the simulator.

| Design | Spare without A | Result |
|---|--:|---|
| Move A's voters to standbys at B and C | 2 | Each move took 3.4 to 6.4 s, with a worst wait of 67 ms, and all 6,994 writes ran once. But the third needs `--force`, A cannot return by itself, and a round trip uses six of a cluster's 63 names |
| The same, repeated | 2 | **Unsafe.** Six removed voters and one old disk answered beside the cluster, under one history, with balances of 1 and 101 |
| Shrink to six | 0 | Safe, and gains nothing |
| Shrink to five or four | 1 | **Unsafe.** Three old disks lose an answer |

The second row can be reached by hand too. So a fourth removal is refused while the first three voters' keys are good. The count needs no new record: each removal's order bears a certificate, and counts while its authority is trusted.
We found that `rotate` gave a removed voter's folder a new key, if that was still in the operator's folder. It no longer does.

## Nine voters

In mid-rewrite at 60,000 commands a second, the leader's site is frozen for the rest of the load, and then the new leader is. All nine share one idle machine of 32 cores with the load, and every answer is checked.

    go run ./cmd/drill workloads/nine-voters.json --voters 9 --accounts 4000000

| Longest wait in each of three runs, ms | The site is lost | The next leader freezes |
|---|--:|--:|
| Before this work (59e87485) | 490, 395, 353 | 548, 467, 389 |
| After (801f58a4) | 403, 344, 383 | 400, 465, 466 |
| The simulator's median | 251 | 351 |

So nine already met the second, and nothing here shortened these gaps. The floor of the second is about 330 ms: a lease and its margin of 210, two round trips between B and C for the votes, and about two more to reach the new leader and be attested.
Only a shorter lease would lower that, and it would depose leaders that merely stall.

With no fault, nine cost this against seven. Each is three runs of `rewrite-5m.json`, cut to 25 s and 3 million accounts with only the upgrade to v3, at 3 s, in turn on that machine.

| | Seven | Nine |
|---|--:|--:|
| p50, ms | 18.9, 17.1, 17.1 | 21.1, 21.1, 22.6 |
| The worst window's p99, ms | 49.4, 34.0, 33.9 | 46.0, 43.8, 57.7 |
| The rewrite, s | 12.7, 11.2, 11.3 | 12.9, 12.9, 13.1 |
| The busiest replica's cores | 2.57, 2.41, 2.40 | 2.27, 2.30, 2.28 |
| The whole run's processor time, s | 1,352, 1,012, 1,029 | 1,232, 1,206, 1,175 |

By the medians that is 4 ms more at p50, and 12 in the worst window. Nine share the same 32 cores, and we did not separate that from their larger quorum.

**A paused heir.** An heir at another site is told early to campaign. If it stood still, it obeyed on waking, and deposed a leader that had gone on. Ignoring any order that it read just after a stall of 200 ms was wrong: if the leader had stalled too, the hand-over came a second later, or never. It now holds such an order for 50 ms, and obeys unless its log has changed.
In `paused-heir-at-another-site`, a call waited over 300 ms without that. A stall of the link, and not of the process, still costs the election.

## Excusal after silence

Rules 12 and 13 always allowed any minority to be excused, so only the leader's policy changed. Three things were less plain than we expected:

- **A new leader knows less.** After a power cut it has counted no silence, and does not know the patience until its state serves. Under the old policy it would readmit an excused site after five seconds.
  At first it kept excused any voter that it had never heard, or not for half the patience. That also held a voter whose process had ended seconds before, and so stopped four that release 1.2.0 lets serve.
  Now the roll marks the voters whose time ran out, and the next leader need not guess.
- **`status` promised too early** that a power cut would be survived, as soon as one voter knew of the commit. Each voter now reports what its disk does without.
- **One roll may excuse several.** The prototype changed one voter in each, since the model did. But release 1.2.0 readmits all at once, so the model needed that anyway, and the policy is shorter for it.

Spin did not get through five voters in the minute that we gave it. With two of them acting as one, it takes seconds, and [several excusals hold](../internal/proof/spec/README.md#what-was-searched) together with `vouch`, its pardon, snapshots and changes of voters.
Fourteen ways of breaking rules 12, 13, 15 and 17 and the pardon each fail there. Breaking rule 14 does not: with two of five excused, the only change allowed removes one of those two.
The prototype's 300 seeds had missed a bug that counts excused voters' acknowledgements. `excused-site-returns-to-three` catches it, planted so that it shows only when several are excused.

## Which patience

The simulator's real replicas ran through 3,000 years of outages, the same for each setting. The rates are our assumptions, not measurements. Lengths are log-normal, with a sigma of 1.2.

| Outage | A year, in the usual climate | With bad links | Median |
|---|--:|--:|--:|
| A process ends; a machine reboots in silence | 2 and 2, each machine | the same | 10 s; 5 min |
| A machine dies in silence, and an empty one replaces it | 0.1, each | the same | 1 day |
| A site does | 0.01, each | the same | 7 days |
| A site is cut off | 2, each | 12 | 20 min |
| A site loses power | 0.3, each | 0.05 | 1 h |
| About two thirds of the machines reboot together | 0.1 | 0 | 5 min |

    go test -tags long ./internal/proof/sim -run YearsOfOutages -v -timeout 1h -years 3000 -patiences 1m,5m,30m,forever

These are the minutes a year for which a majority was up and connected, and did not answer. In brackets are the spells of trouble that had such a stop.

| If nobody acts | 1 min | **5 min** | 30 min | Forever | Without a majority, under any |
|---|--:|--:|--:|--:|--:|
| Seven, usual | 0.06 (6) | **0.06 (6)** | 0.08 (7) | 199 (16) | 1.5 |
| Nine, usual | 0.07 (2) | **0.07 (2)** | 0.07 (2) | 14.5 (4) | 1.2 |
| Seven, bad links | 1.91 (110) | **1.74 (99)** | 0.89 (68) | 137 (43) | 4.4 |
| Nine, bad links | 1.36 (86) | **1.12 (76)** | 0.59 (34) | 0 (0) | 2.5 |

| If an operator overrides after 30 minutes | 1 min | **5 min** | 30 min | Forever |
|---|--:|--:|--:|--:|
| Seven, usual | 0.03 | **0.03** | 0.04 | 0.14 |
| Nine, usual | 0.02 | **0.02** | 0.02 | 0.04 |
| Seven, bad links | 0.71 | **0.64** | 0.39 | 0.29 |
| Nine, bad links | 0.53 | **0.47** | 0.21 | 0 |

The second table only caps each spell's stops at 30 minutes: no override was run.

**Excusal is the default, because its stops are short.** They end when a link returns, and those that it prevents last until a dead machine or site is replaced. It does not always win: with bad links it stops more often, and nine voters are then better off without it.
The large figures rest on a few long stops, so they are good only to an order of magnitude. Thirty minutes is better with bad links, and about the same otherwise.
We chose five, since these outages are independent, and we expect real ones to cluster in the minutes after a failure. The runs do not show that.

## Silent deaths in the audit

Half of the audit's power cuts now hold every close and refusal. Their first run with nine voters failed `margin`: 0.4 s after one machine had died, a voter still said that another could be spared, and the cluster stopped, with nothing lost.
One voter cannot know better until its timeout. `status --may-restart` asks them all, and now refuses if its answer rests on one that did not reply. The episode `spare` checks that, and `margin` reboots with closed connections, as it did before.

**Not tried:** a return from hours behind at full size. A voter is readmitted when it is heard, and counts only once it has caught up, as after any restart.
