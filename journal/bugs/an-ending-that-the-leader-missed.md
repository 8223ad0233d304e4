# A killed voter was not excused, if the leader had no link to it just then

**Found by** `outages.txtar`, which failed once under the race detector, on crowded cores.

**How it showed.** A voter was killed, and two minutes later a power cut would still have waited for it. The logs of that run are lost.
Twenty-four more kills on crowded cores did not repeat it. Two ways did, at the first try, on seven real voters: pausing the leader and three others for 1.5 s around the kill, and pausing the victim for 1.5 s before it.

**Cause.** The evidence of an ending was a link that the peer closed, and then a refused connection. A link that is silent for a second is given up, so there may be none to close.
In the first way, others had the evidence, but a voter took their word only about one that it had never heard. In the second, nobody had any.

**Fix.** A voter takes another's word about any boot that it does not hear itself. Any voter may lead and act on its own evidence, so that trusts nobody new.
A connection that is reset in mid-handshake, and then an outright refusal, are evidence too. A firewall that only refuses still gives none, nor does a proxy that closes what it takes.
So behind a proxy, a voter that stands still and then ends is excused only after the patience.

**Test.** `leader-misses-an-ending.txt` and `TestAPeerThatStandsStillAndThenEndsIsReported` fail without the fix. `TestAnAddressThatOnlyRefusesIsNotReported` guards the other side. Both ways were rerun on real voters.

**Cost.** If a firewall resets one voter's connections to another, and that other then falls silent for everyone, it is excused after five seconds, and not after the patience.
