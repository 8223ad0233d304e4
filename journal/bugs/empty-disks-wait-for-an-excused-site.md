# With a site excused, a minority of empty disks stops the cluster for good

**Who found it.** An independent test that checked histories under faults, by a model.

**How it showed.** Three voters of seven were excused, and three of the rest came back on empty disks. Nobody was elected, and `vouch` was refused.

**Cause.** A blank disk waited for a second that was not blank, since no quorum was thought to do without one. Excused voters count as such disks, but second nobody.

**Still open.** One fix was tried, and undone. Among five voters or more, a blank voter followed a member if that and the blank voters in reach were a majority, and no other disk showed up within two seconds.
An independent test, by a model, showed that this turns a wait into a loss. If the one log has missed a `vouch --force` that readmitted the excused voters, it is elected in the old history, and answered calls are gone. Nothing in reach can tell the two cases apart. A signed record of the excusal would not help either, since it may be as old.
What is left to try is an operator's word that ends this wait.

**Test.** The story `empty-disks-beside-an-excused-site`, which is expected to fail.
