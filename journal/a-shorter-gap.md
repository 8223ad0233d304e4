# A shorter gap

**The problem.** With the leader's site silently cut off at 120,000 commands a second, the longest waits were 704 and 1,152 ms. We require under a second, and aim for 300 ms.
With one host short of cores, two new leaders in a row stepped down, and the gap was 2.5 s. Stopping a leader on purpose cost 124 to 133 ms, against a limit of 100.

We laid the replicas' logs beside the clients' waits, in slices of 100 ms for each site and replica. Unless it says otherwise, a figure here is from one run of seven real processes
with the sites' delays, at 10,000 to 20,000 commands a second on six cores of a busy machine.

## Where the time went

Site A is cut off at 0 ms. Sites B and C are 30 ms apart, there and back, and the cluster needs all four of their voters.

| Step ends at, in ms | Before | Now | What changed |
|---|--:|--:|---|
| The leader is given up | 200, plus slack | 100 | A whole site's silence counts sooner |
| The first voter campaigns | 230 | 100 | Early requests for votes are kept, so no margin is needed |
| It has the pre-votes and the votes | 292 | 162 | |
| B's clients are answered | 380 | 195 | The new leader does not probe |
| C's clients are answered | 370 | 210 | |
| A's clients are answered | 435 to 500 | 200 | They move during the election |
| **The longest wait, measured** | **512** | **242** | |

The steps are worked out from the timers and distances, and agree with the logs to a tick or two.

## The election

**Slack held up votes.** A replica that has just been held up waits longer for others, by up to a second, since they may have shared its fate. It also refused to vote for that long.
With four voters left, the election therefore waited for whichever had stalled worst in the last ten seconds. In one run two voters had stalled 2.5 s before the cut, and the gap was 769 ms.
We take this for the cause of the 1,152 ms. Slack now delays only a voter's own campaign. If the stall really was shared, every voter has slack, and nobody campaigns.

**Early requests were lost.** The library ignores a request for a vote while it believes in a leader, and the candidate asked again only 200 to 400 ms later.
A voter now keeps the request, and answers it when its lease ends, or drops it when it hears the leader. It keeps only the best one, since answering several at once would split the vote.
For the same reason, a voter that grants a pre-vote puts off its own campaign for 80 ms.

**A shorter lease** was the obvious cure. But hosts do stall for 100 ms and go on, and each such stall would then cost an election. Two or three machines do not stall together, so only the silence of a whole site counts after 100 ms.
That is also the case that needs the time: a successor at the same site is elected in 22 ms, and one at B in 62.

**The new leader probed.** The library sends each follower one append, and waits for its answer before it streams. If the follower's log is shorter, that takes two round trips.
A vote now says where its log ends. We first turned that into an early rejection, which saved one round trip. But then C answered before B, and all of A's clients moved to the further site.
A vote now stands for an acknowledgement. That is safe because it leaves only after all earlier writes are synced, and because it covers only entries of earlier terms, which commit nothing by being counted.

**The oldest commands went last.** A parcel that was sent to the old leader may be sent again only once the new term's first batch has been executed. Newer parcels overtook it, and now wait with it.

We considered letting a voter with a longer log jump the queue of candidates. It would save 40 ms for each better placed voter with a shorter log, but needs a rule for ties, so we left it.

## Leaders that stepped down

The library's leader steps down unless a majority answers it within each 200 ms. That frees the others from a leader that can send but not hear. With a bare majority it frees nobody, since the next leader needs the same four voters.
The first cure, bacb2d1, slowed the library's clock and with it the heartbeats, and [hid two planted bugs](changed-tests.md).

We switched that check off and wrote our own, in `consensus/lease.go`. A leader steps down after 300 ms if the voters that have stopped answering it could elect another, and otherwise after 800 ms.
Heartbeats keep their pace. `new-leader-bears-a-stall.txt` is back as it was first written, and failed before this change. No older story changed, and every planted bug is still caught.

One older story, `slow-leader.txt`, failed under the new timing. It makes 20 payments and then expects a leader with slow syncs to have handed over. That took three syncs of 100 ms, and the payments took 278 ms.
We changed the system: a disk is now slow once several slow syncs in a row have taken 200 ms. That made an old race easier to see, in which a disk that all voters shared turned slow and the leader noticed first. It now looks at the others' sync times too.

## The lost site's clients

A client moved only when another replica had ordered its ping. That ping waited for the election, and then behind the others' backlog. The client gave its own replica a quarter as long again, and only then sent its commands.
At 120,000 a second on one machine, with the election already mended, B's and C's clients waited under 300 ms and A's 592.

| Option | Why not |
|---|---|
| A replica that is cut off refuses after 100 ms, and not 300 | A hiccup in the network would then refuse commands. And the ping still waits |
| A client moves on a refusal, without proof | When no site has a majority, every client would move for nothing |
| **Pulses say which side of a cut their replica is on** | Chosen |

A late client asks its replica for a pulse every 30 ms. If one says that the replica is cut off, or none comes for 100 ms, the client asks its standbys. It moves to the first that is with a majority, which is also the nearest.
A replica that is merely slow sends pulses and hears a majority, so an overload still moves nobody. A client whose replica breaks the connection or refuses asks its standbys at once.

**A wrong turn.** Before that, we capped the current replica's grace at one usual wait, which took a frozen leader's gap from 337 to 290 ms. With a disk that takes 5 s, clients then moved over a difference of 20 ms,
sent their commands again, and waited for two more syncs. 24 commands of `slow-majority.json` ran out of time, and we took the cap back.

## Stopping a leader

We guessed that the hand-over was slow. It took 13 ms. The time went in the client: a replica that stops refuses new commands while it still answers earlier ones, and such an answer ended the client's search.
The commands went back, were refused again, and backed off for 40 to 120 ms. After such a refusal, only a ping now ends the search. The drill has a fault for this, `stop`.
The gap fell from 126 and 129 ms to between 53 and 95, in six stops. Two others met a stall of the whole machine or its disk, and took 291 and 1,230 ms.
At 120,000 a second on one saturated machine, where the usual p99 was about 70 ms, it was 105.

## A site's return

On one machine, the mending of a cut of 30 s stopped all answers for 300 ms, before any voter of A had connected. The drill's links delivered every abandoned attempt to connect, as any proxy might. [The voters now bear that](bugs/abandoned-handshakes-stall-a-return.md).

We had guessed that the leader suffers from reading old log for three voters, and meant to pace that. The log reads at 1.2 GB/s, and after 15 s away at 120,000 a second it was over within a second, so we did not.
After 50 s away on separate machines, the leader's loop was held up twice, for 42 and 59 ms. Those reads may be the cause, and taking them off the loop is the next thing to try.
We also wrote a rule against handing the lead back to a voter that still lags. Its test passed without it, because the choice of a successor already weighs that.

## While a site is away

Every answer then waits for the slowest of four, and A's clients pay 44 ms for distance alone. On separate machines at 120,000 a second, windows were 60 to 64 ms without background work,
and 65 to 89 ms with the sweep at its floor and one or two snapshots under way. So while no voter can be spared, the sweep keeps to its strictest target and may take twelve minutes, and each voter lets every other snapshot pass.
We rejected stopping either, since an outage can last for days.

## Slow disks

`slow-majority.json` has a needed disk that takes 5 s to sync, and gave waits of 35 to 40 s. In two runs the longest is now 20.5 and 34 s, depending on whether the log begins a file just then. That is only half mended. There were four causes.

- **A save that begins a new file took four syncs.** Pebble syncs the old file's end, the new file's name and the data, and we synced [the floor](log-store.md). Ours now runs beside the next save.
  For that one save only the mark guards the file, as it already must for [the last writes before a power cut](log-tail.md). Pebble's three remain, and its first files are small, so a new cluster begins five in its first 8 MB.
  A fresh cluster that meets such a disk and an election together still has waits of 38 s.
- **Replicas thought that they were behind.** A slow sync releases a thousand batches at once, and a voter that heard of that 15 ms after another stopped serving. The allowance now grows with the disk's time.
- **Commands were refused as overloaded, or held back.** The limit on each client took the wait for a queue. And a replica's patience fell as soon as a short sync followed a long one, while commands from the long one still waited.
  We first remembered the long sync everywhere, which would have stalled an election after one hiccup (`slow-syncs-are-forgotten.txt`). Now only commands get that patience.
- **The lost site's clients waited twice:** for a ping through the election, and then for their commands. They now move first.

## A stalling voter, with a control

`stutter-5m.json` on one machine of 32 cores, once each and in this order, at 36414f6. The controls keep the upgrade. Figures are the write p99 of windows from 20 s on, in ms.

| | The window in which the upgrade is compiled | The worst other | The median |
|---|--:|--:|--:|
| Control, on a host that took half a core | 114 | 240 | 51 |
| A follower stutters | 60 | 37 | 34 |
| The leader stutters, and hands over once | 60 | 50 | 36 |
| Control | 84 | 40 | 33 |

Both are within 1.25 times the worst window of the quieter control. Without the compiling window, the leader's run is just at that limit.

## At full size

Seven machines at 120,000 commands a second in mid-rewrite, one run each. These have the changes to elections, and not yet those to background work.

| | Gap | Before |
|---|--:|--:|
| Site A is cut off | 740 and 785 ms | 704 and 1,152 ms |
| The leader is frozen | 702 ms | |
| The leader is killed | 499 ms | 310 ms |

**The aim of 300 ms is missed there,** although the elections took 22 ms within a site and 70 between sites. What remains is the backlog.

- The cut itself took up to 200 ms to reach every machine.
- Site C heard of the new leader 100 ms after it had won, where the distance is 15. The link from B had carried only attestations, and the first append was 256 KB. That fits TCP's slow start, which we have not proved.
- When the leader alone was lost, one of its neighbours had a slow host, and took over a second to work off the backlog and the extra clients.
