# One jump of the store's clock made an archive lose its past

**How it showed.** An independent tester of [the fix for wrong clocks](keep-follows-wrong-clocks.md) set a store's clock from 30 days behind to two hours behind. `--keep 168h` then removed log that was seconds old.

**Cause.** That fix took a store that is over an hour behind for logged time that has jumped, and went by the store's dates alone.

**Fix.** It does so only between snapshots whose logged times are the same.

**Test.** A new case of `TestRetentionWithstandsAWrongClock`, which fails without the fix.

**Cost.** None.

**Attack.** Another independent tester read the fix, and reran the finder's script on real processes. Nothing was found, and no new case was run.
