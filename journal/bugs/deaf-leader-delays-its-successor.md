# A leader that cannot hear may delay the election of the next

**Open.**

**How it showed.** `deaf-leader.txt` fails in 4 of 100 tellings, of which CI runs three. An independent tester traced it. The election takes about 100 ms longer, and goes to a voter at a worse site. No answer is at risk, and it was not seen on real processes.

**Cause.** A voter's rank counts the better voters that it hears. The deaf leader hears none, so it ranks itself first, and campaigns just when its successor does. The others hear it, and give way.

**What we tried.** Ranking a voter last while it hears no majority takes three lines in `govern/placement.go`, and passed 300 tellings of 300.
But with its timing, seed 163 of `TestChangesOfVoters` meets the open bug of `removed-voter-outlives-its-witnesses-at-level-2.txt`. We would not change that test's seeds for a tenth of a second, so the change waits for that bug.

**Test.** `TestAVoterThatHearsNoMajorityCampaignsLast` is expected to fail, and passes with that change.
