# One governor

**The problem.** With a site cut off in mid-rewrite at 120,000 commands a second, some callers waited 26 s. In plain overload, a window with a p50 of 236 ms had a p99 of 30 s.
One follower that stopped for 30 ms in every 200 doubled the p99. The controls had grown one patch at a time, and each looked only at its own replica.

| Question | Before | Now |
|---|---|---|
| Who sets the pace? | The fourth fastest voter. Slower ones dropped out | The fifth fastest, through a window of 100 ms of its work |
| Where does an overload wait? | In each replica's own backlog, so the slowest replica's clients starved | In the leader's queue, and in the clients |
| What is admitted? | Three tests at each replica, one by what it had lately answered | A limit on each client's unanswered commands. Two of the tests stay, as bounds on memory |
| How does a voter that is behind gain? | The other four rested for a third of their time, reviewed every 3 s | The leader orders at two thirds of that voter's speed |
| How fast is the sweep? | By the busiest voter's share of time and backlog, with other targets below 125,000 records a second | By how long batches wait at any voter, with one target |
| Who leads? | Whoever was best placed among those that the leader heard | Whoever reaches most voters, then the best placed. One that stalls or will halt hands over |
| Where do clients go? | Each found out by itself | A replica that stalls or will stop also tells them |

## The limit on each client

The prototype steered the limit by feedback from the length of the leader's queue, with a separate state for "no limit" and a slowly fading memory of the largest client.
We use Little's law instead. The reports give the commands that wait in all, and the most that any one client has. The limit is that largest number, times the total that is wanted, over the total that there is.
It needs no memory, and every voter works it out for itself. It is always in force, so a lull cannot let every client send its whole backlog. With time to spare it is tens of times what any client uses.

A stream is simply read no further at its limit, and the Go client holds its calls back before that. A single call cannot be held back, so it is refused.
For those, one credential on one host is one client, or a caller could open more connections to get a larger share.

## What went wrong on the way

- **A least window of 3,000 commands** was meant to let a burst into an idle cluster. For rules that take 25 ms a command it was over a minute of work, and the story `full-without-a-spare` failed.
  The allowance now shrinks as the voters get busy.
- **That oscillated.** Holding back made the voters idle, which opened the allowance, which emptied the queue into the log. It is now withheld for a second after a queue last stood.
- **Slowing down for a voter that was not saturated** spiralled to a stop. That voter went only as fast as the leader ordered, and the leader aimed at two thirds of that.
- **Counting in bytes,** as the prototype does, was rejected on paper. A module that is being staged weighs as much as 25,000 calls, and would have got HTTP callers refused with no overload.
- **A voter that cannot run a staged module handed the lead to a neighbour that could not either,** because it acted on its own vote before their reports came. It now reports at once, and acts two reports later.

## Slow disks

With a site down and one disk that took 1.2 s to sync, nothing was answered, since a leader was deposed after a fixed second without a commit. A longer constant would only have moved the cliff.
Each voter now reports how long its sync has taken. Elections, commits and waiting commands get three times that of the slowest disk that a quorum cannot do without.
A sync that is still running counts, so the patience grows before the first slow one ends. The stories `slow-majority` and `slow-election` go up to 5 s.

## A cut link

With only the link between sites A and B cut, B could not hear the leader. We could have relayed Raft's messages through C, which needs routing and a second path to test.
Instead each voter reports how many others it reaches, and the lead moves to one that reaches more. B and C are four voters, so B still finds a majority of attestations.
With sites of other sizes it may not, and then it refuses its clients, who move. Both sides raise an alarm.
