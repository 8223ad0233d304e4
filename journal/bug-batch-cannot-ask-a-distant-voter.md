# `call --batch` could not get lost answers from a distant voter

**How it showed.** An independent tester repeated a file whose answers only a distant voter remembered. That voter was always "late to answer", so `--answers` never got them.

**Cause.** The client waits a quarter of its timeout on a link that carries a sequence, and half a second on any other that is not its current one. A link counted as such only once a call had left, which is after the handshake. So a longer handshake was cut off, and each new attempt began another.

**Fix.** It counts as soon as a call is queued for it. Calls that may go elsewhere still leave a late link at once.

**Test.** `TestACallOfASequenceWaitsForItsReplicasHandshake` fails without the fix. On three real voters, two had restarted from snapshots, and the third stood behind a proxy that added 450 ms each way.
Without the fix, the repeat stopped with 20 of 100 answers. With it, it got them all.

**Cost.** A voter that is silent, and has to be asked, now takes a quarter of `--timeout` to give up on, at each attempt. A handshake that takes longer than that needs a longer `--timeout`.

**Attack.** Another independent tester found no fault by reading. Four batches on real processes, with voters frozen and killed, got all 2.6 million answers in order. The distant voter's case was not run again.
