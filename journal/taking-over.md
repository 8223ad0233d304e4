# Taking over from a silent leader

## The problem

A leader that froze cost its callers 324 to 588 ms, and the loss of its site 426 to 622. Most of that was a lease of 200 ms, a pre-vote, and then the Go client's own timers.
Worse, real machines seldom fail cleanly. With every voter stopped for 3% of the time, in spells of 10 to 80 ms, the worst window had a p99 of 78 to 96 ms, and no lease ever ran out.

Two stalls reach a caller: the leader's, and that of its own replica. A prototype showed that hiding either gains almost nothing:

| Seven voters, 10,000 commands a second, three runs | Worst window, ms |
|---|---|
| Unchanged | 86, 97, 86 |
| A neighbour warns the stalled replica's clients | 74, 93, 81 |
| A neighbour takes over after 8 ms | 79, 79, 66 |
| Both | 50, 62, 43 |
| A takeover, and each call is sent to two replicas | 41, 63, 37, with a fifth more processor time |

But one neighbour decided alone, after a fixed time. An overload became a storm of 700 to 1,250 elections, and an heir with a short log deposed a leader that it could not replace.

## The design

**Noticing** ([watch.go](../internal/replica/members/watch.go)). While the log is busy, a voter promises in its reports to send something every 10 ms to its neighbours, and to everyone if it leads.
Batches and attestations nearly always keep that promise, so beacons are rare. It counts as silent after 25 ms. A voter of release 1.4.0 promises nothing, and is judged by its reports, after 75 ms.

- Once two voters have been seen to stall for 25 ms and go on, within ten seconds, the cluster is *wary*: 3 ms between packets, and silent after 9. A short silence then most likely begins a long one. On quiet hosts it most likely does not, so they never pay for it with an election.
- Silence counts only while the watcher itself runs. So a pause of the whole host blames nobody.
- Each voter measures how late its ticks are, leaving out the three worst of a hundred. Full cores make many ticks late, and a host's rare stalls do not. Four times that lateness is added to every limit, and so is the usual wait for execution in an overload.

**Choosing** ([takeover.go](../internal/replica/takeover.go)). A voter that finds the leader silent tells all the others, with the end of its log and its rank. That is a pre-vote which nobody asked for.
A neighbour of the leader campaigns on a second neighbour's word, or on any voter's if no other neighbour runs. Otherwise it takes a quorum's, so sites of two, clusters of three and a lost site need no code of their own.
All hear the same words, so all choose the same heir: the longest log, and then the best rank. A voter that refuses the heir consents to another at once, so the same rule soon chooses again. Beyond a burst of six, terms may come twice a second.

**Parcels with votes** ([offer.go](../internal/replica/order/offer.go)). A voter offers its unlogged parcels to the candidate at once, with the position up to which it has executed. The candidate takes them only if its log ends there.
A vote that arrives after the election counts as an acknowledgement, so a distant voter gets the second batch without waiting for a round trip.

**Warning** ([warning.go](../internal/replica/warning.go)). A voter tells the Go clients of a silent neighbour, on their standby connections, and they move. It does the same for a neighbour that sends packets but has attested nothing for 25 ms.
A voter at another site warns only on a majority's word, since a cut link would look the same to it. An HTTP caller has no second connection, so it gains from the takeover alone.

Safety rests on none of the timers. [The models](../internal/proof/spec/README.md#taking-over) already let any voter campaign at any moment. The offer has a model of its own.

## What each part gains

These are of the first version that was whole, in the simulator's time, with a command every 2 ms at each voter. A gap is the longest wait of any command, as the median and the worst of nine runs, in ms.
The simulated callers have no timers, so without warnings they wait for as long as their replica does. Noise is the p99 of four runs of 5 s.

| Without | Leader killed | Frozen | Its site lost | Frozen, with one neighbour | Frozen, of three voters | Noise |
|---|---|---|---|---|---|---|
| Nothing | 43, 62 | 68, 69 | 148, 149 | 86, 87 | 130, 159 | 38, 44, 49, 34 |
| The takeover | 56, 129 | 258, 265 | 240, 246 | 274, 281 | 342, 349 | 46, 49, 77, 42 |
| Warnings | 43, 62 | | | | | 57, 65, 69, 57 |
| Offers | 54, 55 | 79, 87 | 148, 149 | 98, 99 | 151, 160 | 40, 49, 53, 39 |
| Late votes that acknowledge | 52, 54 | 77, 83 | 148, 149 | 87, 88 | 130, 159 | 43, 49, 53, 38 |
| Wariness | 43, 62 | 68, 69 | 148, 149 | 86, 87 | 130, 159 | 49, 55, 59, 44 |
| All of them | 68, 129 | | | | | 64, 64, 79, 71 |

Three voters gain least, since the two that remain are 30 ms apart. `TestTakeoversInStorms` counts about two takeovers for each seed, and 800 seeds broke no promise.

## On real processes

Seven voters took 60,000 commands a second on five million accounts, on a separate quiet machine of 32 cores, at c35e70d21 and some unrelated later ones.
Every answer was right. The earlier figures are of release 1.4.0, and were not measured again beside these.

| In mid-rewrite, ms | Three runs | Before | Target |
|---|---|---|---|
| Gap when the leader is frozen | 85, 79, 94 | 324 to 588 | 100 |
| When it is killed | 88, 78, 90 | 324 to 588 | 100 |
| When its site is lost | 235, 193, 208 | 426 to 622 | 300 |
| Worst window of `noisy-5m.json`, cut to 35 s | **234, 124, 64** | 78 to 96, at a sixth of the rate | 50 |

**The target for noise is missed.** The windows before any upgrade had 49 to 53 ms, and the ordinary ones after that 58 to 82. The runs that had 234 and 124 each had an heir that could not win.
In the first of them, two sites then campaigned at once, twice. Commit d40b29b58 answers that: in the simulator such an heir costs 62 ms, and no longer 108. It was not measured on real processes.

The runs with faults had no takeover but those three, although opening and reading back the accounts made ticks late by up to 14 ms.

## Wrong guesses

- **The prototype's offer was unsafe.** It took the parcels for sent in the new term, and took that back if another candidate won. But the same voter may win that term in another boot, with another log. The model fails that way as `NO_OFFER_REVIEW`. So the candidate makes the check.
- **A rank that was worked out afresh for each repeat split the vote.** With the leader and one neighbour stalled, two voters each chose by another word, and commands waited for 135 ms. A voter now keeps its first.
- **A second opinion from afar may be stale.** On a narrow link each follower was silent for 29 ms, but in turn. The leader was deposed before it could raise its alarm. Such an opinion now counts only if no other neighbour runs, and once the heir's own has lasted for as long as it took to arrive.
- **Jitter takes time to show.** When cores fill at once, 11 of 120 simulated runs had a takeover in the first 210 ms, and none later. Counting the second worst of the last 20 ticks left 2, but raised the p99 under noise from 42 ms to 53. The third worst leaves 6, and costs nothing.
- **Making a candidate a follower by a later term** skipped a term. It now withdraws, as if all had refused it.

The changed order of packets also showed two older races, in which calls waited for a compiler: a rollback through a voter that had just restarted, and an observer that changed its parent in mid-compilation.
Both are mended. About one run in a hundred of `TestNoReplicaThatServesWaitsForTheCompiler` still finds an observer that is behind its voters at a rollback, as before.

A third was in overrides: voters kept an unfinished era from one that was being removed, and also gave way to its campaigns, for ever. That is mended too.

## What is left

A command that is in flight when its replica stalls makes its whole trip twice, which at site C is 60 ms. The neighbour could answer it from the first copy's receipt.
