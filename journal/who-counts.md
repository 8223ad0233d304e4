# Which voters count towards a majority now

**The problem.** The margin, the server's check of a change of voters and the leader's own check each asked whether a voter was `serving`. Five reproductions showed that this is not enough. A voter with a hung disk serves on the others' attestations. Voters that all serve may not reach each other. And a dead voter is believed for 300 ms.

**The choice.** `internal/replica/counting.go` has the one definition, and the status publishes its result in `margin.counted`. A member counts if it is in reach, serves, and has no hung disk. Some voters are enough if one of them reaches a majority.
Whoever acts on that also wants evidence: the members must have attested a batch that was ordered after the request. `--may-restart` and the server order a ping for this. The leader uses the batch that holds the new list.
All of it comes from fields that release 1.3.0 reports too.

| Option | Why not |
|---|---|
| A voter with a hung disk stops serving | It answers rightly, and its clients would move for nothing. Voters of 1.3.0 would still mislead the others |
| A fixed limit of a second for a sync | On disks that all take 5 s, no voter could be moved to a better one |
| A limit that only follows the majority's syncs | With a majority hung, the limit grows as fast as their syncs. So it ends at ten seconds |
| Time alone, without evidence | An idle disk has no sync under way, and so looks sound |
| The exact number of spare voters, by trying every loss | Exponential. The bound in `spare` is exact when all reach each other, and never too high |

These were rejected by reasoning, and none was measured. A disk's room is not yet part of the definition.
