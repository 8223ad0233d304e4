# A vouched voter's old witness let two commands share one index of one history

**How it showed.** In the simulator, a voter moved, was vouched for, and helped to answer a payment. Another had saved the new history's first batch, and not its roll.
The first returned to its old machine and witness. Those two and two that had missed the override elected a leader in the new era, which replaced the payment under the same name.

**Who found it.** An independent reviewer of the fixes to the rules of trust, to judge by commit baf6c75, which records it with those attacks.

**Cause.** Rule 11 retires a witness by a roll that every later quorum meets. No true quorum need have saved an override's first roll.

**Fix.** A log that has begun an era takes no witness until it holds a roll of that era, except in the founder's own term. That roll doubts the vouched boots. A leader appends one in every era, also after a `resolve`.
The rule only withholds quorums, and is not in the model. Rule 18 is needed too, since [the three can still go on with the old history](vouched-voter-left-a-witness.md).
By our reading, a boot that is both vouched for and witnessed is not doubted, so a voter with two witnesses is still left to that rule.

**Test.** `old-witness-in-a-new-history.txt` failed without the fix. The planted bug is `witness-of-an-earlier-era`.

**Cost.** An override that is cut short between its first batch and its roll, about 10 ms, is no longer finished by a majority that has only witnesses. It waits for all the voters, or another `vouch`. A `resolve` logs one more roll.

**Attack.** An independent reviewer read the fix, which only takes voices from a quorum and adds doubts to a roll, and saw its planted bug caught. Nothing was found.
