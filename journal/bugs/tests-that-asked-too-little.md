# Some fault tests asked for less than is promised

None of these gaps turned out to hide a bug.

| Gap | Now |
|---|---|
| The simulator's storms began at format level 1, and never went beyond 2. A new cluster has level 3 | `TestStormsAtTheHighestLevel` runs four of the searches there |
| The oracle's check of a snapshot that the new history lacks did not fire if the boot died within 100 ms | Every later boot on that disk must part as it starts (`late-copy-and-a-restart.txt`) |
| `TestWideReckless` ran only on request | CI runs 300 seeds. See below |
| Some seeds of `TestRecklessVouchesNeverReuseAName` end with no history in a majority, and nothing played the restore that the runbook then prescribes | `rival-histories-are-restored.txtar` does, on real processes |
| One step of the drill's wall clock excused every later alarm with "clock" in it | It excuses only the alarm of a wrong clock, if that begins with a step and ends within ten seconds of one |
| No test limited the wait when the leader is lost in a change of voters. One command had taken 1,174 ms, [on a host with a load of up to 700](../changing-the-voters.md) | `TestLosingTheLeaderInAChangeOfVotersCostsUnderASecond` loses it every 10 ms of three kinds of change, in three ways, in simulated time. Real processes still have a limit only with `-longest-wait` |

A few seeds of `TestWideReckless` fail through no bug: 54, 155 and 156 did, of the first 900. A restart undoes a vouch, and all the voters then hold an election on a majority of old disks, which [may go unnoticed](../../docs/limits.md).
The test now watches for such an election, and after one it fails only on a panic. 59 of those 900 had one.

**Who found it.** An independent review of release 1.1.0 listed the gaps of the restore, the clock and the wait. Who found the others was not recorded.
