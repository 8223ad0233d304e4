# A restart erased the only record of answered commands that an override lost

**How it showed.** After a mistaken `vouch`, the voters that held an answered payment let the leader overwrite it while they were still loading their state. They were restarted during that load, and nobody ever listed the payment.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** The dropped batches waited in memory for a catalog to read them by. The log was cut long before that.

**Fix.** The batches go to `dropped.batches`, on the log's lane and before the write that joins the new history. If that fails, the log fails, and is not cut. Every start that finds the file lists the commands again, under the same name, and raises the alarm again.
The file is removed once the alarm has run for its hour.

The lists themselves, the evidence of forks and a restore's `restored.json` were written without a sync. They now use the atomic, synced write that credentials do.

**Test.** `dropped-list-survives-a-restart.txt`, its control, and `dropped-alarm-survives-a-restart.txt`. The house rule "records are synced", in `TestRules`, keeps `os.WriteFile` out of the replica and the restore, since no test here can cut the power under the real file system.

**Cost.** Two more syncs, once, when a replica drops the end of its log. One new file, which earlier releases ignore.

**Attack.** An independent reviewer read the order of the writes, for a crash between any two, and what a damaged `dropped.batches` would do, and found nothing. Only its own stories were run.
