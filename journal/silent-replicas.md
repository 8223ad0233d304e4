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

## A second pass

We timed the commands again, with seven voters and two observers on two cores, and one site frozen: three voters and an observer. Most ran once a few seconds after the freeze, and once in the same instant. Two waited without need.

**A new archive** awaited every replica's first answer, since any might remember an archive in that place. After the request's 10 s it began all the same.
It now begins once most voters serve, and the rest have had the roll call's grace. Archivers report to every voter, and voters tell each other, so such a majority knows of any archive that has run for a moment.
An archive that only silent observers remember is missed, as it was before.

**A rehearsal** that began in the 0.3 s before the others notice a silence asked the frozen replicas, and waited 15 s in each round. The client now asks twice a second whether one that has not joined still serves.
A shorter timeout would also have dropped replicas that are merely busy.

| Seconds | Before | Now |
|---|--:|--:|
| A new `archive`, until it is ready | 11.9 | 1.5 to 2.2 |
| `job --dry-run`, begun at the freeze. Before, it named a job that the rules lacked | 30.4 | 0.9 |
| `upgrade`, with and without `--dry-run`, begun at the freeze | | 1.2 to 1.3 |

| Unchanged | Later | At the freeze |
|---|--:|--:|
| `describe`, `versions`, `migration`, `tables`, `timers`, `sheets`, `job`, `relays`, `rollback`, `feed`, setting the `patience` | under 0.2 | under 0.2 |
| `call`, `cancel`, `download`, `credentials`, `rotate trust` and `switch` | under 0.3 | |
| `status`, `level`, `voters`, `voters remove`, `patience`, `backup`, the refusals of `salvage` and `vouch` | 0.5 to 1.0 | 3.1 to 3.3 |
| `console`, the refusals of `lost`, `rejoin`, `resolve` and `archive --retire` | 0.5 to 0.9 | |
| Changing `quotas`; `export`, which compiles the rules | 1.1 to 2.0 | 3.7 to 3.9 |
| `voters move` and `add`, with the newcomer's start | 2.7 and 4.4 | |
| `feed --site`, naming the frozen site | 3.5 to 3.6 | |
| `revoke` | 13.8 | |

With no majority left, `status`, `voters`, `level`, `salvage` and the refusals of `backup` and `vouch` took 3.1 to 4.1 s.

We left three waits. A poll that begins at the freeze is told that the others still hear the site, and so gives it the whole 3 s. `feed --site` tries each replica of the site that it was told to prefer.
And by the code, a replica that freezes after it has joined a rehearsal costs that 15 s, and 2 s more for posting the plan.
