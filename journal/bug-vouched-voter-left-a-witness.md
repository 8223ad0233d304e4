# A witness that a vouched voter left on another machine can undo the override's answers

**How it showed.** A voter moves to a second machine, and is vouched for there with three others, who answer a payment. It then returns to its first machine, whose disk and witness agree.
It counts as proven among the three voters that missed the override, and those four go on with the old history. The model in Spin finds the same (`NO_18`). This bug is open.

**Cause.** Rule 11 retires an old witness by a roll that doubts it, which every later quorum meets. An override is made without a true quorum, so the three never see its roll.

**Fix.** There is none within the replicas. The first machine and the three hold exactly what they would if that voter's process had merely restarted while the other three were lost, and then they must serve.
Binding a witness to its era does not help here, since all four are still in the old era. So the operator's word has to cover it (rule 18), and `vouch` says to delete such a witness first.
The same argument holds for four old disks, for two live copies of a voter, and for a machine that is restored with its memory: a majority then holds just what it once truly held.

**Test.** `vouched-voter-left-a-witness.txt` is expected to fail.

**Cost.** None.

**Attack.** An independent reviewer checked the argument, and found it sound for this story. A witness that expired would help, but would trust clocks, and break the promise that a machine which stayed up counts. The argument did not cover a voter that holds the new history's first batch. There the loss kept the history's name, and [that had a fix](bug-old-witness-in-a-new-history.md).
