# With a slow clock, a new history's writes may look like repeats in Kafka

**This bug is open.** It was found by reading, and has not been shown on real processes.

**How it showed.** Two independent testers saw that logged time may lag after `vouch`, if one of a bare majority has a slow clock. If the override also lost writes, a new write can then have a lower `order` than a lost one.

**Cause.** `order` relies on logged time to rise across histories, and it takes four right clocks to move that on.

**What we did.** A consumer must reverse the lost writes anyway, and the document now has it set its marks back too. One that does so loses nothing.

**Why the exporter cannot mend it.** It could raise each `order` above the highest that it has sent. But it cannot tell a new write from a kept one that it sends again, and consumers would then take that one twice.

**What is left to try.** The feed could give the era in which each write ran. That changes its protocol, and does not cover a restore.

**Test.** `TestOrderRisesAcrossAnOverrideWithASlowClock`, which is expected to fail.

**Attack.** There is no fix to attack.
