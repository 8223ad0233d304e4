# After one answered ping, the archiver could wait with no state for its snapshots

**How it showed.** On a quiet cluster, the archive's last segment vanished before the keeper, the part that makes snapshots, had read it. The keeper then waited for the next command.
A stop took ten seconds, and warned that the archive was perhaps behind. The log was whole, and nothing was lost.

**Who found it.** An independent tester who attacked [the archiver's ping fix](quiet-archive-stays-behind-a-resolve.md), in two of the three runs on real processes that met the flaw. That fix had brought the bug, so no release has it.

**Cause.** The keeper needs a segment beyond the flaw, and stopped pinging for one once a ping was answered. But the missing segment was written again with that ping in it, so no later one came.

**Fix.** It pings again whenever the end of the saved log has changed since its last answered ping, until the segment is there. While the store takes nothing, it still stops after one.

**Test.** `TestTheKeeperPingsAgainIfItsPingEndsUpInARewrittenSegment` fails without the fix. On real processes the first case now gets its snapshot, and a stop takes about a second.

**Cost.** A few more pings when segments are written again. Each takes an index.

**Attack.** Another tester read the loop for pings without end, and for a change of the log that it could miss, and found neither.
On three real voters, the last segment was removed, and in another run the last two. The archiver saved a snapshot each time, the log grew by five and six indexes in all, and `verify` found no flaw.
