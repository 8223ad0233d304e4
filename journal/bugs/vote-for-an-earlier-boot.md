# A vote that waited for a lease elected the candidate's next boot, and an answered command was lost

**How it showed.** In the simulator, a candidate asked for votes with a payment in its log that it had not yet synced. Two voters kept the request until their leases ended.
Meanwhile its process restarted without the payment, and campaigned in the same term. The two granted the old request to the new boot, which then overwrote the payment everywhere.

**Who found it.** An independent review of release 1.1.0.

**Cause.** `endLease` replayed the kept request long after `receive` had checked its boots, and every answer is addressed to the boot that was last heard. That broke rule 2, which the model in Spin assumes.

**Fix.** `receive` drops the kept request when it hears another boot of its sender. That also makes room for the new boot's own request.
We looked for other late answers. Replies that wait for a sync are addressed when they are made, and a report's echo already checks both boots.
Votes that a candidate holds back come *from* boots that may have ended, which the model allows. Testimony about a fork can reach a later boot, but describes released commands, whoever asked.

**Test.** `TestAVoteGoesOnlyToTheBootThatAskedForIt` and `vote-for-an-earlier-boot.txt` both failed without the fix. The planted bug is `vote-for-a-later-boot`.

**Cost.** None.

**Attack.** An independent reviewer read every path by which a message is kept, delayed or answered later, against the model's rules 1 and 2, and found no second way to misaddress an answer. Reading the code against the model's other assumptions found one false: a hand-over could make a candidate of a voter with no batch of the era. [That is mended](override-cut-short.md).
