# A mended host's old word that it could not run a module failed the next upgrade

**How it showed.** An audit met it once. The client was then made to wait 15 s for new votes, so a slower compile failed in the same way.

**Who found it.** The audit met it. An independent review of release 1.1.0 read that the wait of 15 s was no cure.

**Cause.** A vote stays in the state until its voter has compiled the module again.

**Fix.** A voter that finds such a word from an earlier boot withdraws it as soon as it serves. The withdrawal is an ordinary vote of incapacity with a fixed reason, which replicas show to clients as no vote.
So every release replays it alike, and no format level is needed. The client's 15 s now have to cover only the start. A refusal that blames the module stays, since no host can mend that.

**Test.** `TestARestartedVoterWithdrawsItsWordThatItCannotRunAModule`, with a compile of 40 s, failed without the fix. `TestAWithdrawnVoteIsShownAsNone` holds what clients see.

**Cost.** One more command for each such vote. A replica of release 1.1.0 still shows the withdrawal as a refusal.

**Attack.** An independent tester read the fix, ran nothing, and found no bug. By reading, an activation that is sent straight by RPC still counts a withdrawn vote as a refusal.
