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
