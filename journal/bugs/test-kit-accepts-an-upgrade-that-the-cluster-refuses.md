# The test kit accepted an upgrade that the cluster refused

**Found by** an independent test of writing rules, by a model.

**How it showed.** `Activate` returned nil for rules that made a method read-only. A cluster refused them as `cannot_roll_back`.

**Cause.** The kit activated with no probation, so it skipped that check, and never rolled a version back.

**Fix.** It sends the usual terms, and has the options `NoProbation` and `ExpectRise`.

**Test.** `TestAnUpgradeWithNoWayBackIsRefusedAsInACluster` and `TestAVersionFailsItsProbationAsInACluster`.

**Cost.** A test whose new rules fail or decline many calls now needs one of those options.
