# A batch that its credentials stopped advised running it twice

**How it showed.** An independent tester of the clients ran a file whose last line its credentials forbade, and another while they were revoked. Both times it said to repeat the command, and that none would run twice. That takes another name, under which 100 and 7,626 top-ups ran again.
After the revocation it also said that 0 calls had run, and with `--json` that it had changed nothing.

**Cause.** One piece of advice served for every error, although a file's position belongs to the caller's name. The count came only from the cluster, which no longer answered.

**Fix.** For those two errors it says that another name begins a new batch, and which calls to take out. The count includes the answers that it has heard, and `unknown` is true once it has sent a call. The advice for `--key` names the credentials too.

**Test.** `batch-credentials.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** The finder's two cases pass. Another independent tester read the fix, and ran files of 120,000 small calls on real processes, through freezes, cuts, kills and two revocations. In the ten rounds that were examined, the balances and the advice were right. Answers were lost only at a kill, and that was reported. Large replies and `forbidden` were not tried.
