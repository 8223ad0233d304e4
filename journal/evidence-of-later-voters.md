# Keeping the first voters from forming a second ledger

**The problem.** A quorum is counted among the voters that a log knows. After a cluster had grown from three voters to seven, two old disks and an empty one were "all the voters" by their own logs, and answered 101 for a balance of 1,101.
That is within the three old disks that we promise to tolerate. The model had always shown it (`NO_16_PAST`), and we had written it down as a limit.

**The design** is rule 19. A voter notes the latest voters beside its credentials. One that has evidence of a finished change which its log lacks takes only a proven majority for a quorum.
The evidence is its note, its cluster file, or the list that any peer with a voter's rights tells in a handshake. No packet or file changes its format.

| Option | Why not |
|---|---|
| Treat a disk that is behind its note as blank | All the voters, with a majority not blank, are a quorum. So one note among three would stop nothing |
| Demand a rotation after growth | The first voters get the new keys too |
| Note the position of the roll, and refuse votes and acknowledgements below it | It is exact, but a cluster file and a list from release 1.5.0 have no position. It also needs a way to ignore the position of an abandoned history, and an unsigned number could stop a cluster that serves |
| Have a replica with evidence refuse every quorum | A false or abandoned list could then stop a proven majority. That is needless, since such a majority remembers every change |
| Count a promotion that is still under way as evidence | After a power cut in the middle of a change, the longest log could not be elected until its state had loaded |
| Wait some seconds after every power cut, for later voters to call | It slows every recovery, and still rests on luck. Only `bootstrap` waits so, once in a cluster's life |

**Only the counter needs the evidence.** It has shaken hands with every boot that it counts, so one note among the earlier voters reaches it.
Leaders need it as much as candidates: in `NO_19_ACKS` a leader from before the change proves two old disks with no election.

**A list cannot always be dated against a log.** A roll without the newest voter is from before its promotion, or after its removal. The executed state settles that, and so does any later list.
A list of a higher era may be from an abandoned history. It counts all the same, since [asking for an operator's orders lost an answer](bugs/old-disks-ignored-a-cluster-file-of-a-later-history.md). An override sets the note back, since the released state has the last word.

**What no replica can know.** If every note has gone back with its disk, and no later voter is in reach, each replica holds the same bytes as after a plain power cut before the change, and must serve.
So that case stays a condition of the guarantee. When the two sides meet, the second ledger halts, on proof that nobody can forge: a signed promotion of a member that it never admitted.

**An independent check (a model) of that proof.** It holds where the earlier voters get no packet from any replica with a sign: the two runs then differ in no byte that they can read.
It shows only that they cannot know, and so rests on our choice to recover from a power cut with no operator. The conditions of guarantees 28 and 40 did not match it, in two ways, and both lost an answer on the real programs.

- The voters that the old disks had excused need not return, so their notes count for nothing. Three old disks of five answered 101 for a balance of 1,100, while the other two, which had notes, were down.
  Rule 19 says so, and the proof covers it, but the guarantees spoke of all the voters. Their words were narrowed.
- A current cluster file was no sign if an override had come between. The proof does not cover that, since the bytes differ, so the code was mended.

**Wrong guesses.**

- The first model let a voter gain or lose a note while it ran, and found two violations in which the one note passed from voter to voter. The condition is that a voter has had its note since its boot began.
- The simulator's first failure was a removed voter that had stopped without any note. It now leaves its mark of removal beside its credentials too.
- A vouch for old disks and one later disk let the old ones begin the history, since their campaign never asks the later voter. They now leave the founding to it.

**Cost.** One more small file is written at each change of voters. Disks that are all restored to before a change now wait for an operator, where they used to serve.
