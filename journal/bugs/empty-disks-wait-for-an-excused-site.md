# With a site excused, a minority of empty disks stops the cluster for good

**Who found it.** An independent test that checked histories under faults, by a model.

**How it showed.** Three voters of seven were excused, and three of the rest came back on empty disks. Nobody was elected, and `vouch` was refused.

**Cause.** A blank disk waited for a second that was not blank, since no quorum was thought to do without one. Excused voters count as such disks, but second nobody.

**Still open.** One fix was tried, and undone. Among five voters or more, a blank voter followed a member if that and the blank voters in reach were a majority, and no other disk showed up within two seconds.
An independent test, by a model, showed that this turns a wait into a loss. If the one log has missed a `vouch --force` that readmitted the excused voters, it is elected in the old history, and answered calls are gone. Nothing in reach can tell the two cases apart. A signed record of the excusal would not help either, since it may be as old.

**No rule can end this wait safely.** `empty-disks-hide-a-pardon.txt` leaves the same log and the same three empty disks in reach, after three more payments that only the missing site holds. Only three disks are empty, so those answers are promised.
The four voters see the same in both stories, and so must do the same. Serving loses the payments in the second, so they must wait in the first.

**What we did.** The status advised `vouch`, which is refused. It now says that one missing voter on its own disk ends the wait, and points to `salvage` otherwise. If the site is gone too, six disks of seven are lost, and a restore is the operator's word that this needs.

**Test.** The story `empty-disks-beside-an-excused-site`, which is expected to fail.
