# On slow disks, a founder gave up the override that the cluster needed

**How it showed.** An independent reviewer of [an earlier fix](vain-override-changes-the-name.md) found it in the simulator. Four voters are proven, but one of them is excused, so they need a `vouch`.
On disks that take 1.2 s to sync, the founder started over a second after it had drawn its era. That forgot the operator's word, and the cluster stayed down.

**Cause.** That fix has a vouched founder start over once a proven majority has stayed in a lower era for a second. But a founder tells nobody of its era [until it has saved it](override-cut-short.md), and that time counted too.

**Fix.** The second begins once the era is saved.

**Test.** `vouch-beside-an-excused-voter-on-slow-disks.txt` failed without the fix. The planted bug is `outcast-before-the-save`.

**Cost.** A founder whose override has come to nothing rejoins one save later.

**Attack.** An independent tester vouched for real voters amid random slow disks, and none was stuck. The bug's own case was only read.
