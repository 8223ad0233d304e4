# Checking the promises from outside

[The list](../internal/proof/audit/promises.md) has 89 promises. This page has the runs of [the audit](../internal/proof/audit/README.md) against it while the bugs of 1ae3293 were being fixed, by someone who wrote none of the system and none of the fixes.
**80 promises held in these records, 2 are broken, and 7 were not checked.** One of the 80, promise 4, was [broken in a late run](#the-repeat-after-the-last-fixes), and mended. *Held* means only that the named runs showed no violation.
A test that is expected to fail overrules it: those show open bugs that need faults which the audit does not deal, and the README's known issues list them.

Every run had seven voters and up to five observers as processes with TLS. Two to four runs shared five cores, so most had less than the usual 1,500 commands a second and 20,000 accounts.
A kill stands for a power cut: it destroys the witness, but drops no unsynced write. No run was repeated in order to make it pass.

## The new episodes can fail

The audit had shown two of the 88 bugs, since its callers were polite and its operators careful. It gained 19 episodes, and a roll from 1.1.0. Each episode failed on the old code, though heartbeat has been rewritten since: see the last runs.
These runs had `-commit 1ae3293 -rate 500 -accounts 4000`, but for the first, which had the usual load.

| Seed | `-only` | Commands | Result |
|--:|---|--:|---|
| 300 | leap, crash | 197,640 | `majority` in leap, as before |
| 301 | heartbeat | 60,192 | `reuse` and `crash`, at the key's 401st use |
| 302 | ambiguity, bloat, interleave, laggard, outcast, echo, haste, linchpin | 177,129 | In that order `arguments`, `limits` (8,549 MiB), `feed`, `minority`, `revoke`, `rollback`, `vouch` and `margin` |
| 303 | overdue, vanish, figurehead, reboot, relapse | 212,117 | `majority` in vanish, reboot and relapse. **overdue and figurehead missed their bugs,** and were sharpened: one now stops the load before it freezes a replica, and the other lets the cut be noticed |
| 304 | garble | | `arguments`: a caller undid the upgrade. The feed could then not be read, which ended the run |
| 305 | premature, folders | 65,420 | `door`, and `slip` for each of the three folders |
| 306 | plant | | `planted` at three voters, and `recovery`. The cluster never served again, so we stopped the run |
| 307 | collide | 10,169 | **Passed.** Against 20 random seeds of the hash, its guesses fit five |
| 308 | overdue, figurehead | 61,213 | `overdue`, by all four ways in, and `majority` |
| 309 | collide, again and again | | `keys` and `crash` in the second cluster. We stopped it in the third |

So one pass of collide is weak evidence. Nothing was planted for the roll from 1.1.0, which uses the checks that `-changes` had.

## Runs on the mended code

| | Commit | Flags | Commands | Result |
|---|---|---|--:|---|
| A | fb8477f | `-seed 310 -rate 700 -changes 1 -from 2` | 449,287 | Passed |
| B | 74c9608 | `-seed 311 -rate 700 -part 1/8` | 950,463 | **Failed** `revoke` in outcast, and `feed` and `retryable` in interleave: their fixes came later, in 7bbe40d and 522a99e. **Failed** `exit` in restarts: finding 4 |
| C | 74c9608 | `-seed 311 -rate 700 -part 2/8` | 1,070,406 | Passed |
| | 9502ee9 | `-seed 311 -rate 700 -part 3/8` | | Stopped before its first episode, to make room for those that the fixes touch |
| D | 75cf727 | `-seed 312 -rate 700`, the new episodes but heartbeat, collide, reboot and relapse | 459,899 | Passed |
| E | 3739bc2 | `-seed 321 -rate 500 -accounts 8000 -only vouch,bitflip,perjury,encore,salvage,survivors,excusal,launder,amnesia,mixup,void` | 348,721 | Passed |
| F | 5fd59d7 | `-seed 322 -rate 500 -accounts 8000 -only lifetime,quotas,batch,kafka,backup,bootstrap,spy,grants,eavesdrop,hostile,stuck,probation,twins,multiplex,probes` | 636,213 | Passed, and so did its restored cluster |
| G | 5fd59d7 | `-seed 323 -rate 500 -accounts 8000 -only wreck,sickdisk,cramped,parents,oldobserver,orphans,hoard,rotate,schedule,cancel,retire,abandon,strangers,noreturn,stepback` | 471,592 | Passed |
| | a4ca86a | `-seed 325 -rate 500 -accounts 4000 -level 2 -only plant,ambiguity,garble,overdue,echo,outcast` | 152,518 | **Failed** `feed`: finding 3 |
| H | 4ca67ff | `-seed 331 -rate 700 -changes 1 -from 2` | 555,654 | Passed: all members from 1.1.0 to 1.2.0, back and forward, each time in a rewrite, then level 3 and ten changes of voters |
| I | baf6c75 | `-seed 300 -only leap,crash,partition,pause,thirds,laggard` | 400,333 | Passed, with leap unchanged |
| J | baf6c75 | `-seed 334 -rate 300 -accounts 4000 -only heartbeat,reboot,relapse` | | **Failed** `majority` in reboot and relapse: finding 1. We stopped it in heartbeat, so its history was not checked. A fix now keeps the Go client's keys a minute longer, so that episode would have taken hours. It now uses the framed protocol |
| K | 1d874eb | `-seed 333 -rate 500 -accounts 4000`, the episodes of D but laggard | 277,754 | Passed |
| L | 790ccdf | `-seed 336 -rate 500 -accounts 6000 -changes 3` | 367,310 | Passed: from 1.0.0 to level 2, and twelve changes of voters at that level |
| M | bb8f98e | `-seed 335 -rate 500 -accounts 4000 -only blackout,ghosts,diverge,migration,race,behind,shed,excusal,vouch,resolve,handover` | 382,713 | Passed |
| | bb8f98e | `-seed 338 -rate 300 -accounts 1000 -only heartbeat`, by the framed protocol | 3,586 | Passed, **but so did the same at 1ae3293** (seed 339, 3,475 commands), so it proves nothing. Its burst was probably cleared too soon, and now expires all at once. That form has not been run. The evidence for a reused key is run B, with the form that failed at 1ae3293 |
| N | 548f3f7 | `-seed 337 -rate 300 -accounts 1000 -only collide` | 2,990 | Passed, with 1.2 million calls to its own cluster |

The runs had 98 of the 130 episodes. These were left to the repeat, below: bare, bystanders, crowd, crush, deluded, downgrade, feeder, flap, idle, late, mend, namesake, neighbours, oldhost, oldmajority, overload, phantom, queue, quorum, relay, retreat, rewind, rolling, snapshot, stammer, stranded, sweep, tangle, tumult, unsweep, unwind, upgrade. Nor were `-upgrades` and `-cluster`.

## The repeat after the last fixes

These ran side by side on a busy machine, most at 500 or 700 commands a second. With them, every episode has run on mended code, though not all on one commit.

| Commit | Seed | Episodes | Commands | Result |
|---|--:|---|--:|---|
| 9e4c96c | 341 | The roll from 1.1.0, level 3, and changes of voters | 245,065 | Passed |
| 9e4c96c | 300 | leap, crash, partition, pause, thirds, laggard, vanish, figurehead, linchpin, premature, excusal, margin | 628,577 | Passed |
| 9e4c96c | 343 | plant, ambiguity, garble, bloat, interleave, overdue, outcast, echo, folders, collide | 196,770 | Passed |
| 9e4c96c | 344 | haste, vouch, bitflip, perjury, encore, salvage, survivors, resolve, amnesia, launder, wreck | 198,775 | Passed |
| 9e4c96c | 345 | lifetime, diameter, batch, quotas, kafka, archive | 320,183 | Passed |
| 9e4c96c | 351 | bare, bystanders, deluded, downgrade, feeder, flap, idle, late | 227,553 | Passed |
| 9e4c96c | 352 | crowd, mend, namesake, neighbours, oldhost, oldmajority, phantom, queue | 120,385 | Passed |
| 9e4c96c | 353 | crush, quorum, relay, retreat, rewind, rolling, snapshot, stammer | 229,687 | Passed |
| 9e4c96c | 354 | overload, stranded, sweep, tangle, tumult, unsweep, unwind, upgrade | 164,220 | **Failed** `minority` in unsweep, for four calls: [a voter that nobody heard](bug-cut-off-voter-answers.md) handed back its neighbour's answers |
| c4c1423 | 354 | The same, after the fix | | Passed |
| 9e4c96c | 1 | heartbeat | | Stopped: a later fix had given its keys the minute of grace, so it would have taken hours. It now asks for none |
| f8aa3dd | 1 | heartbeat | | Passed. In both forms it crashes the replicas of 1ae3293 |

## Findings

1. **Four connected voters do not always serve** (promise 25). With three voters lost, they gave no answer in 45 s after a fourth had rebooted, or had returned from being stopped for 10 s.
   Both are open: see [one reboot](bug-one-reboot-stops-a-majority.md) and [the price of an excusal](bug-price-of-an-excusal.md).
2. **An observer that is cut off shows its status to a revoked name** (promise 33), 15 s after the revocation. It gave no feed, record, log or snapshot. A halted voter refused the status too, and so did one that was cut off only from its peer ports.
   The episode outcast logs this, and does not fail on it.
3. **At level 2, a bulky call can still count against a probation.** One of 602 ran and failed, 152 commands after the activation, although it was sent after the upgrade had been answered.
   We take it that its replica had not yet released the activation, but the record does not name the replica. If so, the window that [the fix](bug-caller-undoes-an-upgrade.md) admits lasts for as long as any replica lags.
   The audit saw it only as a stray line in the feed, so garble now requires every such call to be refused. It did not happen at level 3.
4. **SIGTERM ends a replica at once if it comes before the handler is installed.** Two voters got it 144 ms after their start, on saturated cores, and had logged nothing yet. They had taken no call, so no promise of the list is broken. The check is unchanged.

## Verdicts

Each row names its episodes, and the latest run above that had them. *Every run* means a check of the whole history, which needs no episode of its own, and held in all but the failures above.

| | Verdict | Limits of the check |
|--:|---|---|
| 1 | Held: blackout (M); plant (K); crash (I); sickdisk (G); amnesia, launder (E) | A kill does not drop unsynced writes here |
| 2 | Held: every run |  |
| 3 | Held: every run; probes (F) | `record` and `Position` were not judged |
| 4 | Held: laggard, partition, pause, thirds (I); orphans (G). Broken in unsweep at 9e4c96c, and held there once mended | Not with a one-way cut during a roll from 1.1.0 |
| 5 | Held: every run |  |
| 6 | Held: every run |  |
| 7 | Held: every run; race (M) |  |
| 8 | Held: every run; diverge (M); rot (C) |  |
| 9 | Held: every run; migration (M); levels (L) |  |
| 10 | Held: stuck (F) |  |
| 11 | Held: every run | By the statuses' counts of each step, and not by timing |
| 12 | Held: migration (M); levels (L); leap (I); stuck (F) |  |
| 13 | Held: behind (M); leap (I); snatch (C) | Thousands of commands behind, and not 2 million |
| 14 | Held: backup (F) |  |
| 15 | Held: diverge (M); figurehead (K); rot (C) |  |
| 16 | Held: outcast (K); oldobserver (G) |  |
| 17 | Held: every run | One processor, on 1 to 4 threads. No module with wide calls |
| 18 | Held: hostile (F) | And the load. No module with wide calls |
| 19 | Held: behind (M); levels (L); snatch (C) |  |
| 20 | Not checked: it needs many machines |  |
| 21 | Held: the audit builds it with `go build` |  |
| 22 | Held: every run; overdue (K); lifetime (F) |  |
| 23 | Held: every run; diameter (C) | In the audit's rules, and for Lanterna's events |
| 24 | Held: every run | For the audit's reservations. Lanterna's sessions and bundles were not checked |
| 25 | **Broken**: reboot, relapse (J). Both are known issues. The rest held: excusal (M); vanish, figurehead (K); leap (I); restarts (B) |  |
| 26 | Held: race (M); levels (L); abandon (G); stuck (F) |  |
| 27 | Held: premature (K); hostile, stuck (F); staging (C) |  |
| 28 | Held: ghosts (M); wreck (G); amnesia, launder, void (E); damage (B) |  |
| 29 | Not checked: `-upgrades` was not run |  |
| 30 | Held: haste (K); wreck (G); bitflip, perjury, encore (E) |  |
| 31 | Not checked: crush, overload and bare passed in the repeat, but on shared cores and at half the usual load |  |
| 32 | Held: levels, haunt, reshape, apprentice, decay, interregnum (L) | Run L was at level 2 |
| 33 | **Broken**: in outcast (K), observers that are cut off show a revoked name their status. That is a known issue. The rest held: outcast, garble (K); grants, eavesdrop (F); revoke (C); usurp (B) |  |
| 34 | Held: diameter (C) | Events only. Sessions and late copies were not checked |
| 35 | Held: every run; interleave, garble (K) |  |
| 36 | Held: levels (L); archive (C) |  |
| 37 | Held: overdue (K); lifetime, quotas (F) |  |
| 38 | Held: batch (F) |  |
| 39 | Held: levels (L) | And in H |
| 40 | Held: reshape, haunt, apprentice, decay, interregnum (L) | Run L was at level 2. H had all but haunt at level 3 |
| 41 | Held: levels (L) | From 1.0.0 in L, and from 1.1.0 in H |
| 42 | Held: every run |  |
| 43 | Held: every run; detour (L) |  |
| 44 | Held: detour (L); laggard (I) | For the name and the key |
| 45 | Held: misuse (C) |  |
| 46 | Held: grants (F) |  |
| 47 | Held: misuse (C) |  |
| 48 | Held: lifetime (F) |  |
| 49 | Held: every run; misuse (C) |  |
| 50 | Held: interleave, ambiguity (K); multiplex (F) |  |
| 51 | Held: shed (M); leap (I); standby (C) |  |
| 52 | Held: every run | No clock was wrong |
| 53 | Held: collide (N); bloat, plant (K); hoard (G); heartbeat, siege (B) | Chosen keys are barely checked |
| 54 | Held: quotas (F) |  |
| 55 | Held: race (M); stepback (G); twins (F) |  |
| 56 | Held: abandon (G) |  |
| 57 | Held: echo, garble (K); noreturn (G); probation (F) | At level 3. See run 325 for level 2 |
| 58 | Held: echo (K); stepback (G) |  |
| 59 | Held: schedule, cancel (G); lapse (B) | Not across a restore |
| 60 | Held: stuck (F) |  |
| 61 | Held: rehearse (B) |  |
| 62 | Held: every run |  |
| 63 | Held: retire (G); hostile (F) |  |
| 64 | Held: blackout (M); levels (L); plant, haste (K); restarts (B) | No override was cut short |
| 65 | Not checked: the audit judges no time under 45 s. The service did resume: premature, vanish (K); triangle (C) |  |
| 66 | Held: handover (M) |  |
| 67 | Held: levels (L); parents, oldobserver, cramped (G); snatch, dawdle (C); damage (B) |  |
| 68 | Held: diverge (M); figurehead (K); rot (C) |  |
| 69 | Held: every run; perjury, encore (E) |  |
| 70 | Held: bitflip, perjury, encore (E) |  |
| 71 | Held: resolve (M) | No replica restarted just before it |
| 72 | Held: every run; linchpin (K); probes (F); margin (C) |  |
| 73 | Held: bootstrap (F) |  |
| 74 | Held: rotate (G) |  |
| 75 | Held: every run; orphans (G) | No observer was hostile |
| 76 | Held: spy (F); relays (C) |  |
| 77 | Held: detour (L) | No observer was hostile |
| 78 | Held: every run; interleave (K) |  |
| 79 | Held: kafka (F) | The broker is a stand-in |
| 80 | Held: backup (F); salvage (E) |  |
| 81 | Not checked: no archive was spoilt. Sound ones passed `verify`, and restored exactly: levels (L); archive (C) |  |
| 82 | Held: backup (F) | For receipts and old replicas. Revocations were not checked |
| 83 | Not checked: the audit has rules of its own |  |
| 84 | Held: diameter (C) | Events only |
| 85 | Held: vouch (M) | With three voters. An empty fourth disk was not tried |
| 86 | Not checked: no backup was taken from a replica with spoilt memory |  |
| 87 | Held: noreturn (G) | Through crashes. Not across a restore |
| 88 | Held: duel (C) |  |
| 89 | Held: outcast (K); probes (F) | For `/livez`. No clock was wrong |
