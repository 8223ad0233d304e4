# A replica without a majority described a version by its number

**How it showed.** An independent tester of the clients asked a replica that had halted after an override for `describe?version=2`. It gave the lost history's rules.

**Cause.** We held that what a number stands for never changes, which is true only within a history.

**Fix.** A description that a caller asks for by number waits for a ping, like any other. So does each chunk of `Download`, where another tester found the same (`download-by-number-needs-no-majority`).

**Test.** `TestAReplicaWithoutAMajorityDescribesNoVersionByItsNumber`, which fails without the fix.

**Cost.** One command in the log for each such request. The Go client keeps what it has fetched.

**Attack.** The second tester attacked the first fix on real processes, and found the hole in `Download`. A third only read the fix for that, and found nothing.
