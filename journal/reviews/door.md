# An independent review of the front door

It covers [one way in](../one-way-in.md) and [the cost of a message](../the-cost-of-a-message.md).

## Found and fixed

| Fault | Test |
|---|---|
| A stopping replica closed a busy HTTP/1.1 connection without `Connection: close`, so its caller's next call had an unknown outcome | `TestAStoppingReplicaSaysThatItClosesAnHTTP1Connection` |
| A request could trickle in for 153 s, against the documented 10 | `TestAnHTTP1RequestThatTricklesInIsCutOff` |
| A line end after a body got a 400, where net/http skips it | `TestARequestIsAnsweredAsNetHTTPWouldAnswerIt`, which compares 23 requests, with and without TLS |
| The least gap came into force by the count of messages alone, however idle the replica. Now it must also use three quarters of its cores. That figure is reasoned, and the change was not measured under load | `TestAReplicaWithCoresToSpareNeedsNoGap` |
| An HTTP/2 call that was refused for want of bytes, and not of places, did not rest its connection for 100 ms | `TestAnHTTP2ConnectionRestsAfterARefusal` |

Reading found no way for a pooled ticket to answer the wrong call, for a refused call to run, or for an urgent parcel to be logged twice. Twelve seconds each of `FuzzParse` and `FuzzEncode` found nothing.

A second reading, of the first four fixes, left two small points, neither of them tested. A connection that sends a line end after a body goes to net/http, which may then close it after 10 idle seconds and not two minutes.
And replicas that share their cores never use three quarters of them, so they set no least gap.

## HTTP callers who never slow down

Release 1.2.0 refused calls once 2,000 commands waited and the oldest was 0.8 s old. That rule is gone, so we looked for callers who now wait far longer, or are left in doubt.
Each row is one run of `drill run --via http --lean --no-retry --shared-cores 1` with 200 clients, and one with `--source` at 27c786c7, on a busy machine. Slow rules are Lanterna's with 25,000 divisions added to `usage`.
Each cell gives 1.2.0 first.

| Load | Voters | Median wait, s | Longest, s | Calls answered | Least served |
|---|--:|--:|--:|--:|--:|
| 60,000/s for 8 s | 3 | 0.43, 0.41 | 1.8, 1.6 | 117,000, 133,000 | 0.78, 0.81 |
| 40,000/s for 9 s, mostly while every sync takes 1.5 s | 3 | 6.8, 6.6 | 8.7, 9.5 | 218,000, 208,000 | 0, 0 |
| 40,000/s for 12 s, slow rules | 3 | 1.9, 0.49 | 3.7, 1.8 | 32,000, 24,000 | 0.73, 0.62 |
| The same again | 3 | 2.1, 0.62 | 3.5, 5.5 | 30,000, 22,000 | 0.79, 0.43 |
| 40,000/s for 8 s, slow rules | 1 | 0.77, 0.31 | 1.0, 0.48 | 49,000, 61,000 | 0.80, 0.86 |

No run had a violation or an unknown outcome: every other call was refused as `overloaded`. So the rule stays out.
The calls that waited 5.5 s were due in the first half second of the surge, before it would have acted.

**One case is worse.** Three voters with slow rules on one core, offered 14 times their capacity, answer a quarter fewer calls than before, and less evenly. We did not find out why.
The rules are no slower: both releases answer Go clients at 2,700 to 2,900 a second there.

## Clients and replicas of different releases

The drill offered 10,000 commands a second from 200 Go clients, and 90,000 for five seconds. It upgraded the rules, and killed the leader twice, once in the surge.

| Client | Replicas | Result |
|---|---|---|
| 1.2.0, in its own drill, changed to build this server | Seven of this release | All 640,000 commands answered and checked, with no violation |
| This release | Three of 1.2.0 | The same |

## Changed tests

| Test | Reason | Verdict |
|---|---|---|
| `overload.txt` | The bound moved to the server, which the simulator lacks | Sound: `TestEveryConnectionIsServedByAReplicaThatOthersKeepFull` checks the refusal and the bound. The refusal once 2,000 commands have waited 0.8 s has no successor: see the measurements above |
| `TestAFullReplicaTakesOnlyFirstCommands` | Deleted with `SubmitFirst` | Sound: it tied a fake to the real replica, and the server's test now fills the real queue |
| `TestAFullReplicaAnswersAFirstCommand` | Deleted with it | Weaker, since nothing else timed a small command behind a full replica. It is back, with the new bound of 32 MiB |
| The two tests of `line` | Moved to package `fair` | A second connection gets its equal part, by design |
| `TestMessagesArriveWholeAndLeaveLittleBehind` | A connection has no buffers of its own | Sound |
| `TestASocketIsReadOnceInEachGapUnlessItIsFull` | Holds the gap still | Sound: it asserts the same |
| `2-limits.txt`, `TestPatienceFollowsTheCluster` | More cases | Stricter |
