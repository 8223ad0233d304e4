# After a power cut, an excused voter that showed itself for a moment stopped the cluster

**How it showed.** In the simulator, the power returned to a broken, excused voter too. Its process ran for a second, and the other six then waited for it for ever. A voter that halts at every start did the same.

**Who found it.** An independent review of release 1.1.0.

**Cause.** With no proven majority, the leader readmitted any excused voter that it heard. That roll needs all the voters, and it stayed at the end of the longest logs, so every later election needed them too.

**Fix.** While there is no proven majority, the leader leaves the excusals as they are. The six prove each other, and then readmit the voter without its help. This is policy: the model in Spin allows any.

**Test.** `excused-voter-shows-up-after-a-power-cut.txt` and `parted-voter-shows-up-after-a-power-cut.txt` failed without the fix. The planted bug is `readmitted-without-a-majority`.

**Cost.** A sound voter that returns with the power is readmitted one roll later.

**Attack.** An independent reviewer read the policy for a readmission that could then never come, and found none. New seeds of the outages and the mixed storms found no stop of this kind.
