# Overload that ends

[The governor](governor.md) has since replaced the admission by throughput and most of the client's window.

**The problem.** In two drills, a cluster that fell behind for a moment never recovered, although the load was within its capacity.
One refused 4 million commands and had 4 elections with no fault. Reading the code gave four causes, which feed each other:

- Each refused call retried on a timer of its own, so the more calls waited, the more were sent.
- A third refusal, or a slow answer, set off a search: TLS handshakes with six more replicas, and perhaps a move that sent everything again.
- A replica refused only once its oldest command was 800 ms old. At three times its capacity, it had by then taken 2.4 s of work.
- The client walked all its waiting calls, under its lock, five times a second and after every search.

## What we do

- **A window in the client.** It is wide open until something is refused as `overloaded`. Then it halves, once a round trip, and the client pauses
  for 40 to 320 ms. Each answer widens it by a quarter of a call. The other calls wait in line, oldest first, and cost the cluster nothing.
- **Patience.** After a refusal or an answer slower than 200 ms, the client waits up to 3 s longer before it suspects its replica.
  Overload starts a search only after 2 s of nothing but refusals. The price: a replica that dies silently just then is left that much later.
- **Admission by throughput.** While execution lags the log, a replica holds no more than it lately answered in 400 ms, or 2,000.
  An election is no such lag, so commands are still held through one. All these refusals share one value.
- **Giving up in time.** A line that is a minute long would send only commands that are about to expire. So a held call fails as `overloaded` at nine tenths of its time.

We did not try longer back-offs, which keep one timer for each call and lose the order, nor to stop reading the streams, which a client cannot tell from a dead replica.
We made the changes together, so we do not know the share of each.

## Figures

`workloads/overload.json`, as commit 292aa1b had eased it (it has since been restored): 1,000 clients send 5,000 commands a second, then 60,000 for 8 s, then 5,000 again. We pinned the seven replicas to two cores,
where they answer about 22,000 a second, and the drill to four others. Other work shared the machine. No run had a violation.

| | Before | After | After, again |
|---|--:|--:|--:|
| Answers a second, from 10 s to 32 s | under 8,500 | 19,000 to 25,000 | 16,000 to 25,000 |
| Waits are back to normal | never | at 36 s | at 34 s |
| Unanswered, of 690,000 | 28,563 | 0 | 0 |
| Commands that met a refusal | 375,112 | 51,790 | 39,288 |
| Longest time with no answer | 6.2 s | 0.12 s | 0.11 s |
| Elections | 11 | 1 | 1 |
| A replica's peak memory | 1.36 GB | 0.69 GB | 0.70 GB |
| The generator's lag, p99 | 60 s | 0.9 s | 0.02 s |

The burst leaves 300,000 commands over, so no client that keeps them could recover before about 32 s. Before, the clients choked themselves too: see the lag.

In the last run, the election was an orderly hand-over, after a sync had taken 314 ms. We did not keep the logs of the run before it.

With 10,000 and 100,000 a second, the backlog outlasts the clients' minute. Unanswered commands fell from 325,102 to 5,563, and elections from 12 to none.
That pair is less fair: the cores were busier in the first run, which was behind before the burst.

**A wrong guess.** We first ran replicas and drill on the same six cores, and saw no collapse. The generator starved first, and so throttled the load.
