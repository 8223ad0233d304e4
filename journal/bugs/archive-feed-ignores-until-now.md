# `feed --archive --until now` ended wherever a stalled archive did

**How it showed.** An independent tester of the connectors froze the archiver. The command then printed 100 of 200 answered writes, and succeeded.

**Cause.** It took `now` for the archive's end.

**Fix.** It refuses that pair of flags, since it asks no cluster.

**Test.** A step of `kafka-after-a-restore.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** The finder's script passes on real processes. Another independent tester only read the fix, and found nothing.
