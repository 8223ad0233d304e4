# Commands beside silent replicas

## The problem

`vouch` took 18 s beside a silent machine: it polled six times, and each poll waited 3 s. And with a site down and learners listed, 4 of 80 commands hung until their timeout.
We saw that in 1 of 24. By the code, a learner answers a ping and refuses an operator's command, so the search that the refusal began could end at a learner, again and again.

## What was built

All polls of one command share a *roll call*. A replica gets the full 3 s only once, and only if the command may need it: another replica hears it, no majority has answered, or it may hold what no voter does.
Any other gets 400 ms, and three times as long as the slowest answer took. A shorter timeout for all would have been simpler, but a salvage would then miss a distant survivor.

A client with no site of its own begins with the replica that first gave its status. Once a learner has refused a request, it tries the voters first.
We did not leave learners out of the configuration, since an old file's learners may be the only voters left.

## Figures

Seven voters and five learners, with three voters and one learner frozen. One run each, in seconds.

| Command | Release 1.2.0 | Now |
|---|--:|--:|
| `status` | 6.1 | 1.0 |
| `level`, `voters list`, and the refusals of `lost`, `resolve` and `rejoin` | 3.1 | 0.5 to 0.6 |
| The refusal of `salvage`, which waits for the learner | 6.1 | 3.5 |
| `relays`, 24 times | 0.1 to 1.8, and one timeout | 0.2 to 0.4 |
| `backup`, `export`, `quotas --receipts`, `upgrade`, `voters remove` | | 0.6 to 1.3 |
| `call`, `describe`, `versions`, `migration`, `download`, `feed` | | under 0.2 |
| `vouch`, with one voter frozen and three rebooted | | 1.6 |

`revoke` still takes 14 s there. It waits for the silent replicas' lease on the records to end, which is its promise.
