# `call --batch` started a file with a line that was too large, and could never finish it

**How it showed.** Line 1 ran, and line 2, of 70,006 bytes, was refused at every try.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The check encoded each line's arguments, and did not look at their length.

**Fix.** The answer to `Position` gives the cluster's limit, and the check compares each line with it. A replica of an earlier release gives none, and then the default of 64 KiB is assumed.

**Test.** `batch-unchecked-line.txtar`, unchanged. The reproduction was seen to fail without the fix.

**Cost.** One new field in `PositionReply`.

**Attack.** An independent reviewer read the fix, and found no way round it. No new attack was run.

**Attack.** A second reviewer ran lines whose arguments take 65,536 and 65,537 bytes, and lines that escapes or spaces swell to 390 KB, 1 MiB and 2 MB. Each file either ran to its end or was refused before anything was sent.
