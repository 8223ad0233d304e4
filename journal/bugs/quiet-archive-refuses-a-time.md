# A quiet cluster's archive refused `--until-time` for any time after its last command

**How it showed.** It was admitted in the journal. An export for the end of a month was refused until somebody made a call.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Only a later batch shows that a state is the last before a time, and a quiet cluster logs none.

**Fix.** The archiver sends a ping once the log has stood still for five minutes, and the refusal says so.
We did not write empty segments with the replica's time: a batch that was stamped before that time can be released after it, so a restore could have left out a command in silence.

**Test.** `TestAQuietClustersArchiveReachesATimeAfterItsLastCall`, which timed out without the ping.

**Cost.** A quiet cluster takes an index every five minutes. So its replicas and its archiver write snapshots, and its archive ages, as under any traffic.

**Attack.** An independent tester asked the archive of a quiet, real cluster for a later time. That was refused at once, and right after 320 s, and `verify` passed.
