# A founder gave up an era that another voter held, and the cluster did not recover from a later power cut

**How it showed.** A founder's request for votes reached one voter, which then went down. The others served under the old name, and the founder gave its era up.
After a later power cut, all five voters returned on their own disks, and waited until an operator ran `vouch --accept-loss`. Nothing was lost.

**Who found it.** An independent tester of the latest fixes, with real processes.

**Cause.** Our fixes for [a vouched founder](vain-override-changes-the-name.md) and [a proven one](proven-founder-renames-the-history.md). Starting over forgets the term and the vote, which alone show that an override was [cut short](override-cut-short.md).
The absent voter brought the era back to all, and nobody was left to own up to it.

**Fix.** A founder whose history the majority still follows starts over only if it hears every other voter, and none has an era above the majority's.
If that has not come true after twice the usual wait, it no longer calls itself vouched to voters of a lower era. They take its era, and finish the override, as they did before those fixes.
It only ever shows a lower standing than it has, to voters that count none of its messages. So no quorum changes, and neither does a format.

**Test.** `founder-misses-a-voter-that-has-its-era.txt` and `proven-founder-misses-a-voter-that-has-its-era.txt` failed without the fix, and the finder's script passes with it. The planted bugs are `founder-forgets-a-held-era` and `founder-stays-outside`.

**Cost.** If any voter is away when such a founder returns, the cluster stops for some seconds, and the history's name changes. We keep that, and `founder-with-a-voter-away-only-renames.txt` shows that nothing is lost.
A learner that drew an era cannot make the majority take it, so it waits until it hears every voter that [has not been removed](learner-waits-for-a-removed-voter.md).

**What we did not do.** A founder that only waited would keep the name, but would stay out of service for as long as a dead voter stays dead. Keeping the forgotten era on disk would avoid both costs, and needs a new format.

**Attack.** An independent tester ran it on real processes for a few minutes, with a founder's return under load and a power cut. The stop was gone, but [a removal now leads to a new name](removed-voter-makes-a-founder-rename.md).

**Attack.** The change for learners was only read: see [its entry](learner-waits-for-a-removed-voter.md).
