# `salvage` preferred the survivor of an abandoned history

**How it showed.** One survivor held an answered top-up. The other held an override on old disks, which had answered no write. `salvage` took the second, and said that any missing commands would be on the disk of a third, lost voter.

**Who found it.** An independent tester of the operator's tools, by reading. We then showed it on real processes.

**Cause.** It ranked logs by term and index, as Raft does. That finds the log with every answer only within one history.

**Fix.** For each other survivor whose log ends in another era, it looks that last batch up in the chosen log. If it is not there, `salvage` refuses, names both histories, and asks for `--from`.
It cannot choose by itself, since both may have answered. If the chosen log is trimmed beyond that batch, it goes ahead with a warning that names the other replica.

**Test.** `salvage-between-histories.txtar`, which failed without the fix. The warning has no test.

**Cost.** Up to two more requests for each survivor. It also refuses if the other log's end was never answered, which no survivor can tell.

**Attack.** An independent tester ran it on real processes, with an observer as the survivor. It held, but [`vouch` had the same fault](second-vouch-passes-over-an-observer.md). The warning of a trimmed log was not tried.
