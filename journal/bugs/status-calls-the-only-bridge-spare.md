# `status` called the only voter between two sites spare

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** With the link between sites A and B cut, `status` and the metrics showed two voters to spare. Stopping the one at C stopped all calls.

**Cause.** A voter counted those that it reached, and assumed that they reached each other.

**Fix.** After each loss, [some voter must reach a majority](../who-counts.md), by the reports of whom each hears. A change of voters is checked in the same way.

**Test.** The story `only-bridge-is-not-spare`, and `TestAChangeNeedsAVoterThatReachesAMajority`.

**Cost.** With several links cut, the number of spare voters may be too low.
