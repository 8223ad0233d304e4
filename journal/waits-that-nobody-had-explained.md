# Waits and unsteady tests that nobody had explained

Each was tried again for release 1.4.0, on three cores of a shared machine. Separate machines were not available.

## A replica that starts answers nothing for 45 s

One cause was found and fixed: [it compiled at a low priority](bugs/start-compiles-at-a-low-priority.md). That applies only to a replica with one core.
The audit's `snatch`, which had failed with seed 14006, then ran to its end with that seed and twelve replicas on the three cores, and printed no failure. Our time limit ended that run in `canopy`, before its history was checked.

### The fetches that were reset: the audit's gate

Seed 4101 failed again, beside a second audit on the three cores. A restarted voter's fetches and links were reset for 45 s, a second or two after each attempt began.
The audit's gate reads `/proc/net/tcp` for each connection, under one lock, and closes any that has waited a second. One reading took 0.1 s of a processor, and 0.67 s in all. The voter redialled six peers several times a second.

| With equally starved cores | Result |
|---|---|
| The gate as it is | 88 connections were logged as reset |
| One reading for all who wait, and no limit | 2 were. But handshakes timed out instead, and two voters were still late. We guess that the gate's search of each process's files was then the queue, and did not keep that change |
| No gate: seven real voters beside 22 busy loops, with few calls | Two restarts, an empty disk and two learners served in 14 to 21 s, mostly spent on loading. No fetch failed, and no attempt to connect |

So the resets are the gate's, and not a replica's.

### The observer that took 82 s: not traced, since its logs are gone

We ran the audit's `batch` and `kafka` again, with each replica getting about a seventh of a core. After one power cut, the observers served in 44 to 66 s:

- Loading took 12 to 18 s.
- They then had no parent until the voters served, at 44 s. Each found one within two seconds of that.
- Those that were behind in a rewrite by the audit's slow rules copied a snapshot or two, in up to 22 s.

None stood idle while it had a parent or a state to load. So want of processor time can explain 82 s, but we cannot show that it did.
That run missed three of the audit's limits. A voter and two observers were still replaying that rewrite after 90 s, an upgrade timed out, and the exporter was still replaying the archive when Kafka was read. No answer was wrong, among 423,657 commands.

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

The only waits of 20 s in the client are those for a handshake, its own and gRPC's. To see whether a call can sit one out, we harmed the packets of 30 Go clients out of 60, each with 20 calls a second to three real voters. No call failed.

| Their network | Their longest wait | The others' | Their last wait of over 2 s ended, after the fault |
|---|--:|--:|--:|
| Loses 10% for 20 s | 0.4 s | 0.1 s | None |
| Loses 30% for 20 s | 2.2 s | 0.1 s | Before its end |
| Loses 60% for 20 s | 20.3 s | 0.1 s | 0.9 s |
| Is cut for 3, 8 or 16 s | 3.8, 9.0 and 16.8 s | 0.1 s | 1.0 s at most |
| Passes only the packets that open connections, for 3 or 8 s | 3.2 and 8.7 s | 0.1 s | 0.7 s at most |

So the client added at most a second to any fault, and no timeout or backoff showed. Heavy loss at one machine does give the picture that was seen, but nothing shows that it was the cause. That rate, on separate machines, was not tried.

## Nobody answered for 9 s after two newcomers served

In that run of `bare` the log never stopped. It ran 300 commands a second with 3,000 outstanding, which is a queue of ten seconds.
By reading, few were refused because admission takes 4,000 commands on trust whenever no queue stands at the leader. [That trust was a choice](surges-and-shares.md#slow-rules-over-http), and it is unchanged.
One more run, with twelve replicas on the three cores, passed. It refused 10,417 attempts as `overloaded`, and answered within 0.2, 1.7 and 0.3 s of each veteran's death.

## Gaps of 1 to 2.1 s

Those were seen on separate machines, when a site or a leader was lost or returned. Two causes were mended before release 1.3.0: [too much in flight to returning voters](separate-machines.md#a-sites-return-cost-more-than-its-loss), and [a slow election](a-shorter-gap.md). One cut of a second was never explained.

We ran the whole of `failover.json` on one machine with 32 cores, three times each for release 1.3.0 and for 4e40f639. It offers 120,000 commands a second, and loses the leader or its site three times, twice in a rewrite.
In those 18 losses and 18 returns no command waited longer than 664 ms. [The figures](the-cost-of-level-5.md#gaps) are with the costs. Five shorter runs on nine cores, at 20,000 a second, had none over 609 ms.
That does not show that separate machines, whose hosts take cores away, always keep the promise.

**The simulator now repeats it for starved machines.** These are the median and the worst gap in ms, of 8 or 12 tellings, for the callers outside the leader's site. The loss lasts 1.5 s.

| Every voter stands still | The leader freezes | Its site is lost | That site returns |
|---|---|---|---|
| Never | 67, 68 | 113, 115 | 52, 53 |
| For half of the time, typically for 6 ms | 207, 251 | 237, 293 | 82, 124 |
| For half of the time, for 10 to 80 ms | 762, 849 | **1,105, 2,512** | 210, **1,000** |

In the worst telling all four voters missed the site within 0.3 s, and none campaigned. A voter whose ticks come over 40 ms apart waits up to 100 ticks longer, so that a starved cluster holds no needless elections. Missed ticks are not made up, so that comes to about 2 s.
The site returned first, but its leader had just stepped down, and the wait began again. No takeover came, we think because it needs all four to consent at once.

Bounding that wait by elapsed time should shorten the gap, at the risk of elections whenever all machines starve together. We have not measured that. `TestStarvedVotersReplaceALostSitesLeaderInUnderASecond` is expected to fail meanwhile.

## Unsteady tests

| Test | Finding |
|---|---|
| `full-disk.txtar`: a port that stayed bound | Two goroutines close the clients' listener. In Go the second `Close` returns at once, while the first still waits for `Accept` to wake. A small program then found the port bound in 54 tries of 3,000, and in none with one `Close`. The replica already waits for its port |
| `chosen-replays-wrongly.txt`: seed 28 | Seeds 0 to 59 pass now. Which change cured it was not traced |
| The drills, and the tests of the feed beside calls | They allow no refusal in real time, so a host that stalls for long enough fails them. They were left as strict |
