# A voter that had slept kept dropping a newcomer at a reused address

**How it showed.** An independent tester of the core gave a new voter a removed one's address, while a third was down. That one and the newcomer were then a connected majority, and served nothing for over 20 s in four of nine runs.

**Cause.** The sleeper still dialled the removed voter, and reached the newcomer. Each such handshake failed, but was taken for an empty word of the newcomer's. That erased all that the sleeper knew of it, and so its link.

**Fix.** Only a verdict that was read counts as a word.

**Test.** `TestAHandshakeThatFailsTakesNoWordBack`, which fails without the fix.

**Cost.** None.

**Attack.** Another independent tester read the fix, and ran the finder's script on real processes. It passed three times of three.
