# Loading a file exactly once

**The problem.** An operator loads millions of calls from a file. The command may be killed at any moment, and be run again a day later,
perhaps on another machine. No call may run twice, and the load must not fill the quota of receipts, which would stop everyone's writes.

We weighed these on paper, and built the last.

| Option | Why not |
|---|---|
| A key for each line, kept for a day | A receipt takes about 60 bytes, so nine million lines fill the quota of long receipts, and hold it for a day |
| Short keys, and a progress file beside the input | The file cannot say whether the calls that were under way at the kill ran. A day later their receipts are gone |
| Long keys, dropped once the progress file has them | A late copy of a call whose key was dropped runs again |
| 4,096 lanes, each with a sequence number and its latest receipt | Safe and bounded, and our first plan. But lanes overtake each other, so a top-up could run before the line that opens its account |
| **One sequence for the file: a call runs only if it is the next** | |

The whole state of a batch is then three counters and a date. The command saves nothing, and one recovery covers a broken connection,
an overload and a restart next week: ask for the position, and go on from there. It is what Kafka's idempotent producer does.

**What it costs.** A call that goes astray has all those behind it refused, so the window starts again at 16 after each setback.
And with no receipts, the answers that were on their way during a setback are lost, although the counts stay exact. We accepted that:
keeping the answers of declined calls would let a file of declines fill the quota. [Replicas now remember the latest answers](bugs/batch-loses-answers-at-a-failure.md), outside the state.

**The file's identity** is a hash of its lines, which needs no flag and cannot be forgotten. Its danger is that a corrected file is a new batch.
So every line is checked before the first is sent, and an interrupted run says how many calls to take out before any change.

**Measured** on three replicas on one busy machine, with 3,000,000 lines of `open` and `topup`: checking took 9 s, and the calls then ran at 130,000 to 168,000 a second.
Killed after 859,122 calls and run again, it left an account that a million lines top up by 1 with just that million. The batch held 4 KiB of quota throughout.
