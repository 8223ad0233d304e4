# A flipped bit in one replica's memory reached a look-up, and the feed

**How it showed.** An independent tester of the core flipped bits in a running replica. `/v1/record` showed a wrong balance, and the feed a wrong line, with no alarm.

**Cause.** Attestation covers results, and neither of these is one. The look-up copied the record from the table, and the feed's window had no checksum.

**Fix.** A look-up hashes the record's partition afresh, takes the record from that copy, and is refused if the sum differs. The next snapshot then raises the alarm, and the replica repairs itself.
Each block of the window has a checksum. One that fails counts as gone, so readers turn to another replica, and the status has an alarm. A rewind that meets one empties the window.
A flip in the moment between a command and the end of its turn, or in a buffer on the way out, is still not seen. Only memory that corrects errors covers that.

**Test.** `rotten-look-up.txtar` and `TestASpoiltBlockIsNeverRead`, which fail without the fix.

**Cost.** One CRC over each write, and over each block that a reader copies. One hash of a partition for each look-up. Neither was measured by itself.

**Attack.** Another independent tester flipped bits in a real replica again, and made 13,492 look-ups amid upgrades and kills. Nothing was found.
