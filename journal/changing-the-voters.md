# Changing the voters

[A majority that serves](a-majority-that-serves.md) says how the quorum rule was chosen: from a change's append until its commit is known, both memberships count.
This entry is about building it. [docs/voters.md](../docs/voters.md) says how it behaves.

## Three places know the voters

| Place | Holds | Why it cannot be another |
|-|-|-|
| The state | The list that an operator wants, with names, sites and addresses | It must be in backups, and the state machine counts votes on modules |
| The rolls in the log | The numbers of those whose word counts | A voter must vote while its state is loading, or has halted |
| Each replica's *book* | The latest list that it has heard of, from the log or from a handshake | A replica must find its peers before it has a log |

etcd's two copies of its membership drifted apart, so here each follows from the one before, and only the rolls are ever counted.
The leader compares the list with the rolls at every tick, and keeps no memory. So a leader that dies in the middle of a change leaves nothing to hand over.

## Options

| Question | Rejected | Chosen |
|-|-|-|
| How does the Raft library learn of a change? | Its own entries, which act once applied, and lose writes with old disks. Capping acknowledgements to correct that, which would also have needed votes that the library does not ask for | We tell it a joint configuration at the append, and end that at the commit. It never sees an entry of its own kind |
| What is a move? | The same voter at a new address. Nothing can make sure that the old process has stopped, and two live copies of one voter can vote twice. It would also count as an empty disk until it had caught up | A new voter, and the removal of the old. Addresses then never change, so a local file can still put a proxy in front of one |
| What is a newcomer before it votes? | An observer, which would have to change its role and its log while running | A learner with a seat in the roll. It is proven before it counts, which a cluster of one needs in order to grow at all |
| What does the state machine check? | The rules of a change, which would then be frozen into the format level | Only that each list follows the last. The rules are a pure function, which the command line also uses for its plan |
| How does a voter that was away find the new ones? | Gossip in the voters' reports, which needs a connection first | Both ends of a handshake tell their list, and a voter knocks at any peer that should have dialled it |

## What the checks found

The simulator has an operator who adds and removes voters all through a storm, with disks going old as far as the rule allows.
The first 200 seeds passed. The next few thousand found no lost answer, and three ways to stop for good:

- **A voter was told to stop too soon.** The command that ends a removal went through the usual intake, so a later leader could order it without knowing that the removal was committed.
  The rest then still needed the voter that had gone. We had seen that window on paper, and judged it too narrow to matter. Now only the leader that knows of the commit orders it (`removed-too-soon.txt`).
- **The last attestation of a removed voter was lost.** The change was committed, and yet the leader could release nothing, since it waited for a majority of the former voters. It now takes the log's word for that (`removal-is-never-attested.txt`).
- **A learner led, and only it had a snapshot that its log followed on from.** Voters copied snapshots only from voters. They now copy from learners too, and a learner campaigns last.

A review with the model found a fourth: a late attestation could lower the term by which a state was known to be final. That is `TestNothingIsDecidedBeforeWhatItFollows`.
A story about a mistaken `vouch` found a fifth. A survivor brought news of a removal that the new history had lost, and a voter of that history stopped.
A list is now ordered by its history first, from the moment that history begins (`mistaken-vouch-loses-a-voter.txt`).
Real processes found that the command line could not plan a change while the leader ran the older binary, and said that no such voter existed.

Three seeds ended with a removed voter on an old disk, still running, because every voter that it knew of had been removed too. Nothing can reach it, and it can do no harm.
The simulated operator now stops such a one, and the limit is documented.

After the first four fixes, 6,000 seeds passed, with 13,462 promotions, 16,451 removals, and 12,007 old, empty or damaged disks.
Those storms leave out wrong clocks, wrong results, old hosts and observers, whose budgets assume one membership.
The library's rule and the rule of Raft's thesis are both planted as bugs, and each loses to a story with three old disks of six.

## On real processes

All of this ran on one machine, with no delay between the sites, and on 20 cores that other work kept at a load of 100 or more. So the waits are upper bounds, and no measure of the system.

The scripts in `cmd/rulebook/testdata/scripts/moving`, and `roll.txtar`, send 500 to 600 top-ups a second and check every answer. Over three runs, the longest wait was 175 ms from three voters to seven and back,
185 ms for the client of a site that moved, 230 ms with two leaders killed in mid-change, and 133 ms in the roll between releases. Their rewrites are of 5,000 accounts, and soon over.

So we also ran the drill's checker against such a cluster, with 500,000 accounts and 5,000 commands a second. We paused and resumed one rewrite so that it lasted through ten changes:
three voters to seven, both voters of a site moved, and back to three.

| Run | Host's load | Wrong or missing answers, of 450,000 | Longest gap | Slowest command | |
|--:|--:|--:|--:|--:|-|
| 1 | 110 to 120 | 0 | 186 ms | 434 ms | The kill of the leader missed its moment |
| 2 | Up to 700 | 0 | 590 ms | 1,174 ms | The leader was killed as it appended a removal. The slowest command came after the last change. The drill also reported the alarms of slow disks as violations |
| 3 | 240 to 310 | Void | | | Our script started a newcomer before its folder existed. The run did show a false alarm from a voter on its way out, which is mended (`no-alarm-on-the-way-out.txt`) |
| 4 | 400 | Void | | | The load ended before the changes did, so the checker waited for a voter that was removed after that |

Runs 1 and 2 had 75 and 32 refusals, all of which were retried and answered. A leaving voter refuses new commands at once, as one that gets SIGTERM does.
Changes of voters have not been run at full size or on separate machines.

## A wrong guess

We expected a learner never to need to campaign. But the voters may need a leaving voter's vote for a change that they do not know to be committed, and it refuses if its log is longer.
So it may campaign, under the voters' quorum, and hands over as soon as it has won.
