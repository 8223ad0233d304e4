# Waits and unsteady tests that nobody had explained

Each was tried again for release 1.4.0, on three cores of a shared machine. Separate machines were not available.

## A replica that starts answers nothing for 45 s

One cause was found and fixed: [it compiled at a low priority](bugs/start-compiles-at-a-low-priority.md). That applies only to a replica with one core.
The audit's `snatch`, which had failed with seed 14006, then ran to its end with that seed and twelve replicas on the three cores, and printed no failure. Our time limit ended that run in `canopy`, before its history was checked.
The learner whose fetches were reset, and the observer that took 82 s, were not run again.

## Clients that waited 20 and 57 s

These were [two runs](three-questions-for-many-machines.md#the-national-rate), and only in the first did the replicas keep up. In the second they answered 221,000 to 428,000 a second, against 300,000 offered and a surge to 600,000. So that backlog could hardly shrink.

We gave three voters, which can answer about 52,000 a second, a surge of five seconds from 300 Go clients.

| Code | Offered a second, and in the surge | Longest wait | Longest wait 22 s after the surge | Least served client, of the mean |
|---|---|--:|--:|--:|
| Now | 48,000 and 96,000 | 5.3 s | 5.1 s | 0.89 |
| Now | 20,000 and 80,000 | 3.4 s | 0.3 s | 0.85 |
| 1.3.0 | 20,000 and 80,000 | 3.1 s | 0.4 s | 0.82 |

The first row has the ratios of the 57 s: the backlog stays, and all clients share it. That is a want of capacity.
The few clients that waited 20 s did not come back in either release. Reading the client's line, window, search and watch found no wait without an end. The first guess, the network of one machine of the load, is still only a guess.

## Nobody answered for 9 s after two newcomers served

In that run of `bare` the log never stopped. It ran 300 commands a second with 3,000 outstanding, which is a queue of ten seconds.
By reading, few were refused because admission takes 4,000 commands on trust whenever no queue stands at the leader. [That trust was a choice](surges-and-shares.md#slow-rules-over-http), and it is unchanged.
One more run, with twelve replicas on the three cores, passed. It refused 10,417 attempts as `overloaded`, and answered within 0.2, 1.7 and 0.3 s of each veteran's death.

## Gaps of 1 to 2.1 s

Those were seen on separate machines, when a site or a leader was lost or returned. Two causes were mended before release 1.3.0: [too much in flight to returning voters](separate-machines.md#a-sites-return-cost-more-than-its-loss), and [a slow election](a-shorter-gap.md). One cut of a second was never explained.

We ran the whole of `failover.json` on one machine with 32 cores, three times each for release 1.3.0 and for 4e40f639. It offers 120,000 commands a second, and loses the leader or its site three times, twice in a rewrite.
In those 18 losses and 18 returns no command waited longer than 664 ms. [The figures](the-cost-of-level-5.md#gaps) are with the costs. Five shorter runs on nine cores, at 20,000 a second, had none over 609 ms.
So we have no case left to make a test of. That does not show that separate machines, whose hosts take cores away, always keep the promise.

## Unsteady tests

| Test | Finding |
|---|---|
| `full-disk.txtar`: a port that stayed bound | Two goroutines close the clients' listener. In Go the second `Close` returns at once, while the first still waits for `Accept` to wake. A small program then found the port bound in 54 tries of 3,000, and in none with one `Close`. The replica already waits for its port |
| `chosen-replays-wrongly.txt`: seed 28 | Seeds 0 to 59 pass now. Which change cured it was not traced |
| The drills, and the tests of the feed beside calls | They allow no refusal in real time, so a host that stalls for long enough fails them. They were left as strict |
