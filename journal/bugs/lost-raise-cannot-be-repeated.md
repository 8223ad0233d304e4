# After an override had lost a raise of the level, every status hid that

**How it showed.** An independent tester of the operator's tools vouched for disks from before a raise, and let the other voter rejoin. Every status said level 3 while the state was at 2, and `level --raise 3` did nothing, with success.

**Cause.** The status showed the level that marks the disk, which spreads by packets and never goes down.

**Fix.** A replica that serves shows its state's level, and `rulebook level` goes by those that serve. The disks stay marked, so a binary of 1.1.0 still refuses them.

Another tester found that `--raise` still did nothing, with success, while no replica served (`lost-raise-still-succeeds-in-an-outage`). It now needs a majority.

**Test.** `lost-raise.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** The second tester attacked the first fix on real processes, with the result above. A third only read the need for a majority, and found nothing.
