# A learner with a hung disk was promoted, which stopped the cluster

**Who found it.** An independent test of the core, by a model.

**How it showed.** With one voter of three lost, its replacement was promoted after saving nothing for 12 s. No call was answered again.

**Cause.** Having caught up meant only that it reported `serving`.

**Fix.** A newcomer must [count](../who-counts.md), and must have attested the batch that holds the new list.

**Test.** The story `promotion-with-a-hung-disk`.

**Cost.** A promotion waits for one more sync at the newcomer.
