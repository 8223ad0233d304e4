# No result leaves a replica until a majority has attested it

## The problem

Our customer asks that digests be compared every 10,000 commands. At 60,000 commands a second that finds a fork after 167 ms of wrong answers.
And with every client talking to the leader, the spike on separate machines (spikes/log at 7852344) used the whole budget before any rules ran:

| Commands/s, all at the leader | p99 from A / B / C, ms |
|---|---|
| 60,000 | 19-23 / 32-33 / 38-42 |
| 120,000 | 295-332 / 307-348 / 315-365 |

The leader's process was mostly idle then. Its link moved 220,000 packets a second.

## Options

| Design | Wait from A / B / C, on paper | A diverged replica |
|---|---|---|
| Clients talk to the leader, which answers alone | 10 / 20 / 30 ms | Answers wrongly until the next digest |
| Any replica answers once a majority attests; execute after commit | 20 / 20 / 30 ms | Is never seen |
| The same, executing on append | 10 / 10 / 20 ms | Is never seen |

We built the second as the baseline. It also spreads the clients over seven links.

## What we added to the spike's rules

**Seals.** Attestations speak only of the head of the log. A replica two million commands behind would replay for seconds with nothing to
check itself against, could write no snapshot, and could free no undo log. So each batch carries the last hash that its leader had released:
about 20 bytes a millisecond. A replay now stops within a few batches of where it went wrong, and what was answered is on record after a total restart.

**Parcels reach the log at most once.** We first let a replica resend its commands to the leader freely, and left duplicates to their ids.
That was wrong. A refusal keeps no receipt, so the first copy could be refused, the client told "did not happen", and the second copy run.
We saw it while reading an unrelated simulator failure. Now a parcel is addressed to one term, whose leader takes it once, and goes to a later
term only when that term's start shows that it was lost.

**A fork is repaired from the replica's own snapshot first.** The design had it fetch a peer's. But its own was attested too, is checked
against its digest as it loads, and needs no 10 GB transfer. Only if the replay goes wrong again at the same place does it wait for a peer's
snapshot from beyond that place.
