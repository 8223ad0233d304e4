# `resolve` contradicted an answer that had been given

**How it showed.** A payment was answered, the power failed, and after the restart the voters split three ways. `resolve` was accepted for a replica that now got another result, even where the answer was 400 ms old.

**Who found it.** An independent review of release 1.1.0. That release's documents had admitted some of it.

**Cause.** An attestation exists only in memory, and only the leader writes seals. So `resolve` knew of an answer only from a seal, or from a replica that was still running.

**Fix.** It refuses whenever it cannot know, unless the operator passes `--accept-loss`, and so does the RPC. It knows if every voter is in reach, and is the boot that the last roll in its own released state names.
An earlier boot can have released only what lies before that roll, and each present one reports how far it has got. We did not save attestations: that would put a second sync, or the time of execution, before every answer.

At first this rested on the voters' memory alone, and [an observer or a learner could still be contradicted](resolve-contradicts-an-observer.md).

**Test.** `resolve-forgets-an-answer.txt` and `resolve-forgets-an-older-answer.txt`, which fail without the check. They now also show that the right replica needs consent, since nobody can tell that it is right.
`split-three-ways.txt` resolves with no consent, and `resolve.txtar` is refused while a voter is missing. In a story, a plain `resolve` that must succeed accepts the loss, as it always did in effect. Those that must be refused for a known answer now accept it too.

`chosen-meets-a-late-seal.txt` guards an older rule that had no test: a chosen replica writes no snapshot from before a seal that could refute it. It fails with the planted bug `snapshot-before-the-seal`.

**Cost.** No latency. After any restart during a fork, or with a voter away, `resolve` needs the flag, even if nothing was answered. `ResolveRequest` gains a field.

**Attack.** An independent reviewer told stories with a learner, with observers, and with voters that hear only some of each other, and ran the command against 1.1.0. [All three could go round the consent](resolve-contradicts-an-observer.md), and are mended.
Every story was also run with no consent: four need it, each for a voter that is missing or has restarted, and the rest now say `careful`. The oracle is not told of the consent, so it is as strict as before. The `resolve` of 1.1.0 against a new replica was only read: it cannot give consent, so it is refused where that is needed.
