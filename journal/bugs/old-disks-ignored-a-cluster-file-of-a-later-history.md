# Old disks ignored a current cluster file if an override had come between

**Who found it.** An independent test (a model) of [rule 19](../evidence-of-later-voters.md), before its release.

**How it showed.** Three voters were vouched for, and grew to seven. They returned on disks from before the vouch, with no notes but with the current `cluster.json`, and elected a leader.
Once the other four had started, they answered 101 for a balance of 1,100. They never halted, since their own lists named the later voters.

**Cause.** A list of a higher era counted only with an operator's signed orders. A cluster file has none, and a rotation voids those of a peer's list.

**Fix.** Such a list counts without orders, as one of the log's own era always did.

**Test.** The story `first-voters-heed-a-later-cluster-file.txt`.

**Cost.** A cluster file from an abandoned history, with a higher era and more changes of voters, makes sound disks wait after a power cut until that file is replaced.
