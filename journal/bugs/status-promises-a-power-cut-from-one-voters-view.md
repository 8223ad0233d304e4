# `status` promised recovery from a power cut by what one voter could reach

**Found by** `outages.txtar`, which failed once on a crowded machine. Just after two of seven voters were killed, `status` said "Voters to spare: 1", and did not warn that a power cut would wait for them.

**Cause.** The count of spare voters asks whom each voter reaches. The promise for a power cut asked only whom the answering voter reaches. So a voter that was the last to miss the dead gave the new count with the old promise. That this is what happened in that run is an inference: the same two lines come for as long as links are cut between others. There the promise is false, since after a power cut the voter with the longest log needs every other.

**Fix.** The promise holds only if every voter in reach could gather such a quorum, from voters whose disks do not hang.

**Test.** `power-cut-needs-every-link.txt`, which shows those two lines without the fix. `outages.txtar` is unchanged.
