# `swap_sim` gave away an IMSI from before v6

**How it showed.** An account that was provisioned before v6 has an IMSI and no row in the table of SIMs. A mistyped swap gave that IMSI to another account, which then paid for the owner's calls.

**Cause.** Rules cannot search the accounts, and no conversion or job may write a second key, so nothing can fill the index by itself. We had [taken that for a proof](../lanterna-beside-earlier-releases.md#an-imsi-from-before-v6) that no fix exists.

**Fix.** It is no proof, since the earlier versions can choose which IMSIs they give out. `provision` now has a block of its own, and `swap_sim` gives out an IMSI of that block only after its owner has given it up.
Earlier releases provisioned from the block that new SIMs came from too. A cluster that began on one therefore declines that whole block, until an operator has registered the old SIMs and says so.

| Option | Why not |
|---|---|
| Decline every unknown IMSI until an operator says so | Rules cannot tell that a cluster began on v6, so no new cluster could swap a SIM |
| Have the earlier `provision` leave a mark | It needs a record that is no account, in every count and export |

**Test.** `TestAnIMSIFromBeforeV6IsNotGivenAway`, `TestAnIMSIOfAnEarlierReleaseIsNotGivenAway` and `lanterna-from-1.4.0.txtar`.
