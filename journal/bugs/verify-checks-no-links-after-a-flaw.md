# `verify` checked no links between segments after a flaw

**How it showed.** Between a flaw and the next snapshot, `verify` named neither a segment of another archive nor a gap. It failed for the first flaw, and claimed no wrong range, but promise 81 says that it names every one.

**Who found it.** An independent tester suspected it, and the test confirmed it.

**Cause.** Only the replay compared a segment with the one before, and there is no replay in that stretch.

**Fix.** Where there is none, `verify` compares them itself.

**Test.** `TestVerifyChecksTheLinksBeyondAFlaw` fails without the fix. It was not run on real processes.

**Cost.** None.

**Attack.** A second tester ran `verify` on real archives with one missing segment, and with a damaged and a missing one. It named the same flaws as before the fix, and no more.
