# A voter that is slow to die is never excused

**Mended where no proxy stands between the voters:** see [an ending that the leader missed](an-ending-that-the-leader-missed.md). Behind one, it lasts until [the patience](../healing-after-a-lost-site.md) runs out.

**How it showed.** An independent tester reported it. A power cut then waits for that voter, as for a machine that died in silence. No answer is lost.

**Cause.** [The evidence of an end](price-of-an-excusal.md) is that the voter closed its link, and that its address turned a connection away within two seconds.
A process that is first silent for a second, as while it gives back much memory, closes no link, since its peers have given up on it. One that keeps its address for two seconds more is too late.

**Why it stays.** No fix was tried. Silence and then a refusal is also what a firewall in front of a live voter shows, and `TestOnlyAnEndedPeerIsReported` forbids reporting that. A live peer closes an unfinished handshake after three seconds, which bounds the other limit.
Excusing a live voter can stop a connected majority, which is worse.

**Test.** `TestAPeerThatIsSlowToEndIsLostButNotTakenForEnded` shows both ways in the transport, and requires that no end is reported. A delay only makes the end later, so a slow machine cannot fail it.
