# `call --batch` could not get lost answers from a distant voter

**How it showed.** An independent tester repeated a file whose answers only a distant voter remembered. That voter was always "late to answer", so `--answers` never got them.

**Cause.** The client waits a quarter of its timeout on a link that carries a sequence, and half a second on any other that is not its current one. A link counted as such only once a call had left, which is after the handshake. So a longer handshake was cut off, and each new attempt began another.

**Fix.** It counts as soon as a call is queued for it. Calls that may go elsewhere still leave a late link at once.

**Test.** `TestACallOfASequenceWaitsForItsReplicasHandshake` fails without the fix. On three real voters, two had restarted from snapshots, and the third stood behind a proxy that added 450 ms each way.
Without the fix, the repeat stopped with 20 of 100 answers. With it, it got them all.

**Cost.** A voter that is silent, and has to be asked, now takes a quarter of `--timeout` to give up on, at each attempt. A handshake that takes longer than that needs a longer `--timeout`.

**Attack.** Another independent tester found no fault by reading. Four batches on real processes, with voters frozen and killed, got all 2.6 million answers in order. The distant voter's case was not run again.

**Attack.** Another independent tester repeated files on three real voters, of which only a distant one remembered the answers. At a round trip of 900 ms, the repeat got none without the fix.
With it, the answers were byte for byte those of the first run at 300 to 1,200 ms, and also with another voter frozen, that one frozen for 5 s, its connection cut, or an upgrade under way. At 1,600 ms it needed `--timeout 20s`.
With that voter frozen or dead for good, the repeat stopped within 13 s and named it. A file of 300,000 got every answer in order through three kills of the near voters.
The cost showed too: with a near voter frozen and `--timeout 2m`, a repeat took 24 s. A handshake is given 20 s at most, whatever the timeout.
