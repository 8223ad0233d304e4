# A replica that restarted often never trimmed its log

**How it showed.** An independent tester of the core cut the power again and again, and one voter filled its disk and halted. With a restart after each 150 MB, a log grew to 1,096 MiB, against 375 on the others.

**Cause.** The trimmer counted only what the present state had released, and began again at each load. It trims nothing until that reaches 320 MiB.

**Fix.** It counts the log as it is saved, and starts from the size of the files. So a halted replica needs no count of its own.

**Test.** `restarts-and-the-log.txt`, which fails without the fix.

**Cost.** The old part of the log is measured roughly: its batches count as equal, and the files that Pebble keeps ready count too. So after a restart a replica may keep somewhat less than 320 MiB for those that are away.

**Attack.** Another independent tester sent real processes 800 MB of unequal batches, through restarts, a power cut and an absent archiver. The archive had no gap, and 18,107 answers agreed. After one restart the log fell to 215 MiB. A halted replica and the limit of 4 GiB were only read.
