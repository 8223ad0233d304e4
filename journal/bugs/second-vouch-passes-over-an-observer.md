# A second `vouch` passed over an observer of the first history

**How it showed.** An independent tester of [the fix for salvage](salvage-prefers-an-abandoned-history.md) vouched for old disks while an observer was down, and again once it was up. The second `vouch` did not name it, although it held ten answered top-ups.

**Cause.** It ranked logs of different histories by their terms.

**Fix.** It compares them as `salvage` does.

**Test.** `second-vouch-asks-the-observers.txtar`, which fails without the fix.

**Cost.** It takes `--force` in that case. An observer's log that ends before the best disk's begins cannot be compared, and is taken to be only behind.

**Attack.** Another independent tester ran it on real processes. A rival observer was named, and one that was only behind needed no `--force`. A run with replicas of release 1.1.0 showed nothing either way. By reading, `vouch` ignores any error of the comparison, and not only a trimmed log.
