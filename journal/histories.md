# Histories

## The problem

An independent check flipped one bit in a voter's log, started it with three that had fallen behind, and ran `vouch`. Then 277 indexes were answered twice
with different commands, and nothing in the answers showed it. When the three with the true log returned, the lead changed every 4 s.
In a second run they stopped all seven, with no alarm: each replica believed their reports of progress, and tried to catch up with them.

An operator's word can always be wrong, so the loss cannot be prevented. But it can be named, the evidence can be kept, and the rest can go on serving.

## The design

An election that rests on an operator's word jumps to a term whose high bits, its *era*, are new: a count of overrides, and 21 random bits.
A history's name is a hash of the cluster's id and the era. The rules head [history.go](../internal/replica/consensus/history.go).

| Option | Verdict |
|---|---|
| A command in the log that begins a history | Rejected on paper. Snapshots would carry it for free, but both histories would reuse the same terms, and Raft takes equal terms and indexes for equal logs. |
| A name in each packet, and a new Raft node for each history | Rejected on paper. Changing history would mean cutting the log and lowering the term by hand, outside the library. |
| The operator's command picks the era | Rejected on paper. It is the simplest, but every voter must be given the same one, and it lets a shorter log win while a longer one is within reach. |
| The clock picks the era, so that later is higher | Rejected on paper. A wrong clock would still need rule 4, and 64 bits leave little room for a time. |
| The candidate picks the era | Chosen. A term and an index again name one batch, so the library, the attestations and the snapshots needed no change. |

Each leader says how much of the earlier histories it has kept: the last final batch of each, and the end of each later term in its log.
That is a few dozen bytes for an override, and one number cannot replace it, since a vouched log may end in batches that its own history had already replaced.
Before any override it adds three bytes to a packet.

An answer is named by the term in which it was *released*, and not by that of its batch. A batch that the new history inherits may be one that the old had replaced.

`resolve` begins a history too. It leaves the log alone, but may contradict a result that every replica which released it has forgotten.

## The end of the log

An answer leaves before any disk records that its batch is final. So a returning voter cannot tell whether the last 20 ms or so of its log were answered.
Halting for those would halt most voters that return after a *true* vouch under load, and dropping them in silence would hide a loss. So:

- If a disk in doubt was vouched for, the end of the log is just what it is likely to have lost. The era has a bit for that, and the voter halts.
- Otherwise the voter catches up, but lists those commands in a file and raises an alarm. A crash between adopting the history and loading its state loses that list.

## What went wrong on the way

- **Ignoring the reports of another history was not enough.** A voter that changes its history still holds the last reports from its old one, and waited
  to catch up with those. The story `laggard-returns-with-the-lost` fails without the mend.
- **The first random test wiped a majority.** It vouched for disks of rival histories, so the founder's own voters halted, and it then rejoined them all.
  In 4 seeds of 32 nothing was left to elect. `rejoin` now refuses unless a majority holds one history, and the test follows that rule.
- **`rejoin` lost its own reply,** once, under load, because the replica restarted first. It now restarts when the caller has ended the stream.
- **On disks that take 1.2 s to sync, a vouch never ended.** Timeouts stretch for the disks that a quorum needs, and a vouched majority was not counted as one.
  Each founder was deposed after a second, and the next drew another era. The story `vouch-on-slow-disks` holds the mend.
- **A name was used twice,** in seed 172 of 300. Every disk that held a history had been rolled back, but its term had spread, and all seven voters
  then elected a leader in that era with another log. That takes four old disks, yet the name should hold even so.
  Now only the candidate that drew an era may lead in it without a batch of it in its log. Seeds 0 to 799 then passed.

## Salvage

`salvage` and `lost` share one mechanism: the command copies a replica's snapshot and log, and replays them itself, checking each seal.
The alternative was for the replica to write out the state that it has executed ahead. That is quicker, but a halted replica has no state,
and it would put an unattested snapshot on a disk, which every other rule forbids.

## Figures

With seven processes on one shared machine, 20,000 top-ups a second, and one run: 300,030 answered commands were lost to an old disk, and `lost` listed
exactly 300,030 in under 3 s. `vouch` took 0.6 s. The three holders halted within 0.4 s of starting, and the term did not change.

## What is left

- If a founding candidate is cut off in the instant after it raises its term, it brings that era with it when it returns. The name then changes late, or it halts until it is rejoined, or after a restart of all the cluster waits for another `vouch`. Nothing is lost.
  Most of that has been mended since: see [the late change](bugs/vain-override-changes-the-name.md), [the halt](bugs/founder-returns-late.md) and [the wait](bugs/override-cut-short.md).
- Two rival overrides [draw the same era](bugs/rival-overrides-share-an-era.md) with a chance of one in two million. From format level 3, a mark tells them apart.
- [Spin](../internal/proof/spec/README.md#vouching) covers one override, but neither rival ones nor the rules by which a replica refuses a history.

## A vouch that began no history

The story `damaged-logs` hung in a few runs on a busy machine. Two of its three logs are lost whole, and the operator vouches for the sound disk and for one damaged one.
The stuck replicas' disks showed two bugs, both of which need every voter to be present.

- **No history began, in any run.** The vouch raised the damaged disk from blank to doubted, and the rule for a true quorum counted it as not blank. So an ordinary election followed,
  and the cluster kept its name although answers could have been lost. A doubted disk now counts only towards a vouched quorum, whose election begins a history.
- **The vouch chose the shorter of two snapshots.** Both held the same commands, but one also held a later batch with none. The leader ordered another batch in its place, the third voter
  could never acknowledge it, and elections repeated every second. A doubt now names its snapshot's last batch, and `vouch` breaks ties by that.

Afterwards 20 runs of 20 passed on a busy machine, and some of them chose the second disk. The simulator had no story of a damaged disk that is vouched for, which is why it saw neither.

Review then found a dead end in that mend. If the sound disk's replica restarted before the election, `vouch` counted the doubted disk as sound, and refused to run again.
A doubt now says whether its loss was accepted, and `vouch` counts as the replicas do.

## A founder that had forgotten earlier histories

In the audit's `relay`, two voters came back on copies from before three overrides. They held nothing that was lost, yet they halted.
The last founder's whole log had been set aside, and the list of what earlier histories kept is stored with the log. So its own history began with its snapshot's era, and disowned all before.
At first we had a founder in that state take the list from any voter of its snapshot's era. That was sound because only the candidate that drew an era may lead in it without a batch of it, so all the era's leaders share the founder's log.

That cure left a gap: if no voter within reach still had the list, such copies halted as before. `snapshots-remember-histories.txt` shows it with four lost logs.
Every snapshot's header now carries the list, and a voter that restarts its log from a snapshot takes the list with it. Asking the other voters became needless, and is gone.

## A history that began with no operator

In the ninth audit all seven disks ended up old or empty, and after a restart the voters began a new history by themselves.

The cause was the rule that keeps a name from being used twice. A disk can learn an override's term, from a vote request for instance, without getting any of its batches.
That term then spreads to every voter. A candidate with no batch of the era may not lead in it, so it drew a new era, and it did so on *any* quorum, including all seven voters freshly restarted.
The rule was meant to finish an override whose founder had crashed. But restarted voters cannot tell that from the loss of every disk that held the history.
`old-disks-begin-no-history.txt` reproduces it: five answered payments vanished with no operator's word. `missed-override.txtar` plays it on real processes.

| Option | Verdict |
|---|---|
| Lead in the same era | Rejected. It reuses the name, which is the bug that the rule had cured |
| Go on unless some disk shows that the era had a leader | Rejected. A disk can hold the term alone, so the loss would still be silent at times |
| Wait for an operator, unless a proven majority votes | Chosen. A proven majority has forgotten nothing, so it still finishes an override that was cut short, with nothing lost. `resolve` needs that |

The cost is that a `vouch` which is cut short by another restart, between raising the term and saving the first batch, must be run again even if all seven return.
The first draft of `override-cut-short.txt` hit that window by accident, and expected the cluster to go on. The story now plays both sides of it.
The status says why the cluster waits, and `vouch` no longer refuses on the ground that no voter is missing.

Afterwards the author of the mend ran `go run ./internal/proof/audit -seed 5501 -only vouch,rewind,relay,bitflip,survivors,quotas,batch,spy -rate 500 -accounts 5000` once, at 7f50330. Its 182,512 commands passed.

## Review of the vouch that can be run again

Someone who had not written commit 4dd01d1 read it for ways to lose an answer or to strand a cluster.

| Question | Finding |
|---|---|
| Does `vouch` now count as the replicas do? | Yes. `Accepted` is true exactly when the standing is `Doubted`, which a true quorum counts as blank. A restart clears both |
| Can a second run do without `--accept-loss`? | No. An accepted doubt is still a doubt |
| Can a second run choose another damaged disk than the first did? | Yes, and both then count. That is safe: the candidates leave the founding to the longest log within reach |
| Was it tested? | Only the command line's half, with a status written by hand. `vouch-for-a-damaged-disk.txt` now cuts a vouch short on the real replica, and checks the flag |
| Is every chosen disk able to vote? | **No,** and this is older than the commit. A doubted disk that had halted with a contradicting history could be chosen, and was preferred if it held the most. It casts no vote, so the vouch could never succeed. It is now passed over |

A voter whose log failed while it ran also casts no vote, and `vouch` went on counting it as a sound disk. In `failed-log.txtar` it reported success, and the cluster stayed down.
Worse, a voter that had found damage while reading its log reported no doubt until its next start, so `vouch` did not ask for `--accept-loss`. The status now says `withdrawn` for any voter
that casts no vote, and reports such damage at once. The command does not count that voter, and the voter itself refuses to be vouched for (`log-rots-while-running.txt`).

The simulator's disks can now be damaged, and three stories vouch for one: for a lost log with voters missing, for lost logs with all present, and for a torn end.
The second fails if a doubted disk is counted towards a true quorum again.

## An override that all seven overtook

A change of timing made seed 20 of the reckless vouches reuse a name. All seven disks were old, four were vouched for, and the other three returned during the founder's wait.
Seven present voters are a quorum, so an ordinary election followed under the old name. Four old disks may go unnoticed, but here an operator had overridden the cluster, and every override must get a name of its own.
Now only a proven majority calls an override off. `vouch-with-all-present.txt` fails without that.
