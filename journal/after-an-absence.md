# What a voter believes after an absence

Two tests failed now and then on a starved machine. Both times a voter had acted on what it knew from before it was away.

**After a stall, it blamed the others.** In `TestSmoke` a voter's loop stood still for 678 ms. It then raised the alarm "reaches only 3 of 7 voters",
failed its waiting commands, and served again 29 ms later. Our first guess was that it had counted the stall as the others' silence. It had not, since
silence is counted in ticks. But a voter is in reach only if its report says that it hears us, and the reports that had queued up said, truly, that they did not.

So a voter that heard us before our own stall now gets 30 ticks to hear us again. Ignoring such reports altogether would hide a link that works one way only.
After a longer stall the others have also hung up. The voter must then refuse, but it says `joining`, and raises no alarm until it has had time to connect again.
The story `own-stall-is-no-minority` failed before this change.

Not changed: `/readyz` can still say "serving" between the end of a stall and the next tick.

**After a partition, it served too soon.** `TestHTTPAcrossAnUpgrade` got an answer from a replica, and `joining` for the next call. Six copies of the test on two
busy cores all failed so. A voter that is cut off sees nobody get ahead, so it still counted as caught up, and served as soon as it heard a majority.
It passed the first call to a neighbour, because it lagged, and gave up serving a second later, while it still made up the upgrade that it had missed.

Now it first releases all that the others had released when it heard them again. Starting its catching up afresh would not do, since the first goal of that is its own
commit index, which it has long reached. The story `returns-after-an-upgrade` failed before this change.
