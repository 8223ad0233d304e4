# A leader on a narrow link

## The problem

An independent check gave a leader 10 Mbit/s where it needed 17. It took 4, 9 and 22 s to hand over. Round trips are the shortest of two seconds, on purpose, so the governor saw the queue only when it was seconds long.
A hand-over waits behind that queue. The Raft library gives it up after a lease, and the leader then filled the link again.

## What was built

Each report echoes the last one that its sender had. So a voter knows how much longer than usual its packets take to reach a majority. A leader blames its link once that has exceeded 80 ms for 200 ms, and four times another voter's.
It raises an alarm, hands over, and orders nothing for up to a second meanwhile. A follower's link shows nothing, so the verdict lasts a minute, and doubles when it recurs.
Once most voters have that verdict, the load is to blame, and the lead stops moving for it.

We did not use the sockets' own queues. Those differ between systems, and the simulator could not test them.

## Figures

Seven voters ran in network namespaces, at 3,000 calls a second, with `tc qdisc add dev e0 root tbf rate 10mbit burst 16k latency QUEUE` at the leader. Each cell is one run: the time until a new leader, and the longest call. Calls gave up at 3 s.

| QUEUE | Release 1.2.0 | Detection alone | And holding the hand-over |
|---|---|---|---|
| 50 ms | over 6 s, 3 s | 0.64 s, 150 ms | 0.60 s, 291 ms |
| 400 ms | over 3.6 s, 2.8 s | over 4 s, 1.7 s | 0.77 s, 446 ms; 0.87 s, 389 ms |
| 3 s | 6.0 s, 3 s | 0.74 s, 237 ms | 0.87 s, 354 ms |

We had guessed that early detection would do. It does only while the queue is still shorter than a lease.

## A false alarm

On seven separate machines, a leader raised the alarm 0.8 s after it had won, and failed a drill. It had sent 1.3 MB in that second, and leaders there sent 15 without trouble.
The logs show that the network had stalled: three voters lost the leader's whole site for a moment. The rule had two faults, and `TestALinkIsNotBlamedForOtherTroubles` now has a case that failed for each.

- **One prompt voter was witness enough** that the others' packets did not queue. Now most of the voters that run steadily must say so.
- **A break looked like a queue,** both while nothing arrived and while the link made up for it. On a narrow link packets do arrive, and each is later than the last. So the late ones must now grow later by 20 ms, or stay late for a second.

The logs cannot say which of the two it was. The simulator's narrow links are found as before, and we did not repeat the runs with `tc`.
With a fifth of the width that it needs or less, a leader counts as silent first. It is then replaced with no alarm, as it was before this change.
