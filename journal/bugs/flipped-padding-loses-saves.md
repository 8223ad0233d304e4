# A flipped bit between two saves lost the later ones in silence, or cost the whole log

**How it showed.** We flipped bits at every byte around the end of a block of the write-ahead file, with 0 to 45 bytes left in that block. With 18 left, a flip among them made the disk open without its last save, and with no doubt, if a power cut had left the mark behind.
After a clean stop, the same flip had the whole log set aside.

**Who found it.** An independent reviewer of [the fix for planted records](caller-forges-log-records.md).

**Cause.** A block ends in zeros where no fragment fits, and no checksum covers them. We passed over them unread, and found the file sound. Pebble reads them, and stops there if they are not zeros.

**Fix.** We stop there too. The later saves then prove the damage, as after any other flipped bit, and the earlier ones are kept.

**Test.** `TestDamageBetweenTwoSavesIsReportedAndKeepsTheFirst`, which was seen to fail without the fix.

**Cost.** Pebble does not read the shortest padding. A flip there was harmless, and now costs the saves after it, which is reported.

**Attack.** An independent reviewer read the fix, and found no fault. No new case was run.
