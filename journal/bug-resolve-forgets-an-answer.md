# `resolve` contradicted an answer that had been given

**How it showed.** A payment was answered, the power failed, and after the restart the voters split three ways. `resolve` was accepted for a replica that now got another result, even where the answer was 400 ms old.

**Cause.** An attestation exists only in memory, and only the leader writes seals. So `resolve` knew of an answer only from a seal, or from a replica that was still running.

**Fix.** It refuses whenever it cannot know, unless the operator passes `--accept-loss`, and so does the RPC. It knows if every voter is in reach, and is the boot that the last roll in its own released state names.
An earlier boot can have released only what lies before that roll, and each present one reports how far it has got. We did not save attestations: that would put a second sync, or the time of execution, before every answer.

This rests on the voters' memory. An observer or a learner that answered by attestations which no voter had counted is not asked. That needs a majority to lose each other's attestations, which they repeat, and then to change their results.

**Test.** `resolve-forgets-an-answer.txt` and `resolve-forgets-an-older-answer.txt`, which fail without the check. They now also show that the right replica needs consent, since nobody can tell that it is right.
`split-three-ways.txt` resolves with no consent, and `resolve.txtar` is refused while a voter is missing. In a story, a plain `resolve` that must succeed accepts the loss, as it always did in effect. Those that must be refused for a known answer now accept it too.

`chosen-meets-a-late-seal.txt` guards an older rule that had no test: a chosen replica writes no snapshot from before a seal that could refute it. It fails with the planted bug `snapshot-before-the-seal`.

**Cost.** No latency. After any restart during a fork, or with a voter away, `resolve` needs the flag, even if nothing was answered. `ResolveRequest` gains a field.
