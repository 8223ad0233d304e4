# After a rotation, a voter on a new machine had no proof of its promotion

**How it showed.** A voter was cut off while two others were added, the credentials were rotated, and the machines of those two were replaced. The other two founders went down. The three that were left never served.

**Who found it.** An independent tester of how replicas trust their peers, with real processes.

**Cause.** A rotation voids the signed orders, and [writes each promotion into the voter's certificate](revoked-signer-stops-a-majority.md). `rulebook credentials` issued a certificate without it.

**Fix.** Every certificate for a promoted voter has it.

**Test.** `TestAPromotionOutlastsItsCertificate` failed without the fix, and the finder's script passes with it.

**Cost.** As for a rotation, the folder's `cluster.json` must be up to date.

**Attack.** The finder's two scripts pass on real processes, and another independent tester reran one of them. No new case was run.
