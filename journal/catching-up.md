# Catching up

**The problem.** On [one machine](one-machine.md#catching-up), a replica that was 2 million commands and two upgrades behind took 36 s to catch up, and an empty one 41 s. The target is 30 s.

All figures are from virtual machines of 32 cores, with `catch-up.json` cut to 125 s: the wipe comes at 88 s, and nothing kills all seven. Both sides logged their progress every two seconds. No run had a violation.

## Where the seconds went

| Step | Took |
|---|---|
| Copying a snapshot of 1.3 GB | 5 s; 8 to 10 s at worst |
| Loading it, with its compile | 3 to 4 s; 7 s at worst |
| Fetching the log | Nothing: the replay never waited for it |
| Replaying, while 60,000 commands a second arrive | About 215,000 a second, and 125,000 through a sweep |

We had meant to fetch the log and compile during the copy, and **there was little in that.** The time went on replaying what need not have been replayed:

- **An empty replica copied from the first voter that it heard,** which is its neighbour. In one run that snapshot was 5 million commands old.
- **A replica wrote snapshots while it was behind.** Each took 7 to 11 s, kept it from copying a better one meanwhile, and was old from the start. Its neighbour then copied that.
- **The shortcut was too timid.** It reckoned on a slow network, at 80 MiB of state a second, so it seldom copied. When it did, it took the nearest snapshot that would just do, and the replay overtook that.

## What we chose

1. **The newest snapshot.** Voters write in turn, so one is always recent, at no extra cost. A voter 10 ms further away must have one that is 2 s newer, and the leader is still spared. That weight is a guess.
2. **Hear everybody first,** for up to half a second. With the first change alone, one run took 11 s for the killed replica but 27 s for the empty one, which still chose its neighbour.
3. **No snapshot while behind,** unless the log passes 1 GiB.
4. **Race the copy against the replay.** The replica assumes a fast network, and gives the copy as long as the replay would need to get there. A copy that falls a tenth behind that is given up.
   So no figure for the network is built in, and on a slow one a useless copy ends early.

Old and new ran alternately. A killed replica's time counts from regaining its old index, and in brackets from its restart.

| | Before (04199e4) | After |
|---|---|---|
| Killed at 5 s, with a snapshot of a small state, s | 39 (54), 31 (42), 31 (43) | 19 (28), 18 (30), 17 (29) |
| Worst window meanwhile, ms | 421, 44, 39 | 39, 39, 38 |
| Wiped, s | 40, 17, 16 | 17, 15, 17 |
| Worst window meanwhile, ms | 106, 34, 32 | 32, 31, 33 |
| Cores taken by the host | 1.5, 0.2, 0.1 | 0, 0, 0 |
| Killed at 40 s, with a snapshot of the whole state, s | 35 (49), 32 (45), 30 (45) | 12 (27), 22 (39), 26 (31) |
| Worst window meanwhile, ms | 247, 60, 45 | 63, 110, 35 |
| Cores taken by the host | 0.7, 0, 0.1 | 0, 1.0, 0 |

The wiped replica gains only in its worst case: twice its neighbour happened to have just written. The old code's first run, before these, took 39 s for it on a quiet host.
**We have not shown that the waits are better.** The bad windows came with a busy host, on both sides.

## Shortcuts that never ended

In an audit on a starved host, a returning voter skipped ahead five times in 32 s. The last four times it had executed nothing since its load.
Its first turn outlasted the half second after which it judges its pace, so the replay looked hopeless, and by then a voter had written a newer snapshot.
It did catch up, but nothing in the design said that it would. The leader slows down only for a voter that is replaying, so that was little help.
In the story `shortcuts-end`, where a turn takes 3 s, the old code loaded a snapshot every 9 s until the story ended, and executed nothing.

| Option | In that story |
|---|---|
| Judge the pace only once a turn has ended | It still skipped every 12 s. A shortcut took 9 s, and it reckoned on 0.2 s |
| Also double the reckoned cost at each shortcut | That must end, but it had skipped seven times after 80 s |
| **Add the time that earlier shortcuts really took to the cost of the next** | It skips three times, and from then on replays |

A replica waits a quarter of the cost before it judges its pace, so the same sum also lets a slow turn end. It starts again from zero once the replica has caught up.
The first shortcut is weighed as before. We have not measured a second one at full size.

The audit also found the opposite fault. A replica tried only one copy in each replay, since a network that was too slow once would be so again. But it took a copy that broke off for one that was too slow,
and replayed for 55 s beside six fresh snapshots. Now only a copy that loses the race ends the attempts. After any other failure it resumes once, and then asks the next voter.

## What is left

In the run of 26 s, the replica's own snapshot was recent, and it replayed the whole sweep, rightly or not: its pace so far says nothing of a sweep ahead.
In the run of 22 s it made a second copy, which came in time to finish but too late to be worth loading.
Only a test has given a copy up. We have measured none of this on separate machines, where a copy between sites shares its link with commands.

We did not build two things. **Asking for a fresh snapshot** means waiting 7 s for it, to get one that is at most 6 s newer than the newest.
**Loading while copying** would save the 3 or 4 s of a load, but only for an empty replica, which has time to spare. One that replays meanwhile has no memory for two states.
