# A voter that lagged answered calls while it was cut off from every other voter

**How it showed.** With its execution held up and its peer links shut, a follower answered some of the reads and writes that it was sent in the next 100 ms. The answers were the majority's, but promise 4 says that a minority gives none.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** It passed the calls to a neighbour's client port, and handed the answers straight back. The advice to do so rested on reports from before the cut.

**Fix.** The answer is held until a majority has made a report since the call arrived. A report's echo dates it by our own clock, however long it was on its way, so this needs no execution and no new message.
After 2 s the call is refused as `no_majority` and unknown, and is not tried here. The exception has gone from the guarantees.

**Test.** `TestAVoterThatIsCutOffAnswersNothingEvenIfItLags`, with the tag `faults`, which failed without the fix. It now waits up to 20 s, in place of 2, for the voter to begin passing calls on, so that a busy machine does not make it pass for nothing.

**Cost.** Voters report every 50 ms, and held answers are looked at every 20 ms. So a call that is passed on takes about 50 to 100 ms even where the neighbour is faster. Not measured.

**Attack.** An independent reviewer read how reports are dated and counted, and each way in which a call that was passed on can end, and reran the test. That found nothing.

**It showed again.** A later run of the audit (seed 354, at commit 9e4c96c) had four gRPC calls answered by a lagging voter whose *outgoing* links were cut. It still heard the others, and an echo includes the time for which its sender held it, so every report looked fresh.
A report now also says how long that was, and the answer waits until a majority has heard this voter too. That takes about 50 ms more, by our reckoning. `TestAVoterThatNobodyHearsHasNoMajority` fails without it, and the same run of the audit passes.
Another reviewer ran the episode laggard with such cuts: 387 violations before, and none after, at level 2 as well. The episode now includes them.

**During a roll.** Voters of release 1.1.0 do not send the new field, so the gap remained while they and the mute voter made a majority. The receiver now bounds the field itself.
While a voter holds one report, its echo advances exactly as its own clock does. Any other step shows that it took a new one since it last reported, and has held that for no longer.
A test failed without that. (Release 1.3.0 serves beside no such voter, and has dropped the bound. That test went with it.) By our reckoning it can delay an answer that is passed on by one more report, 50 ms, beside such voters. It was not run against a real 1.1.0.

**Attack.** An independent tester read the bound for a roll against the code of release 1.1.0, and found that it holds. It was not run.
