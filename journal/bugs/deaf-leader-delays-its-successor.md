# A leader that cannot hear may delay the election of the next

**How it showed.** `deaf-leader.txt` failed in 4 of 100 tellings, of which CI runs three. An independent tester traced it. The election takes about 100 ms longer, and goes to a voter at a worse site. No answer is at risk, and it was not seen on real processes.

**Cause.** A voter's rank counts the better voters that it hears. The deaf leader hears none, so it ranks itself first, and campaigns just when its successor does. The others hear it, and give way.

**Fix.** Ranking a voter last while it hears no majority takes three lines in `govern/placement.go`, and passed 300 tellings of 300.
But with its timing, seed 163 of `TestChangesOfVoters` met a bug of level 2, in which a removed voter runs on. We would not change that test's seeds for a tenth of a second, so the change waited until level 2 was no longer served.

**Test.** `TestAVoterThatHearsNoMajorityCampaignsLast` fails without it.
