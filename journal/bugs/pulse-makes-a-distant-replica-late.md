# Waiting for a pulse made a distant replica late

**How it showed.** A call that named a replica 150 ms away, with `Once`, failed as `stalled` 8 times of 8. It had worked before [calls began to wait for a pulse](call-runs-in-a-lost-encoding.md).

**Who found it.** An independent tester, on real processes, with that round trip added to one voter's connections.

**Cause.** The client drops a link that is not its current one when it is half a second late. The pulse added a fourth round trip to that time, and each new attempt began another handshake.

**Fix.** On such a link, the wait begins anew when the pulse comes, unless something that has left is unanswered.

**Test.** `TestTheWaitForAPulseDoesNotMakeANamedReplicaLate`, which fails without the fix. The tester's case then got 8 answers of 8, at 150 and at 160 ms.

**Cost.** None. At 200 ms such a call still fails, as it did before either change, since the handshake takes most of the time. A call of a sequence waits longer.

**Attack.** Another independent tester put one of three real voters behind a proxy that delayed its data, but not TCP's own handshake. At 210 and 240 ms, such calls got 12 answers of 12, and none without the fix. At 280 ms most failed.
With that voter frozen, 360 calls all ended as `stalled` within 0.9 s, also among others that were cancelled. With the other two frozen, every call ended within 0.7 s.
By reading, a cancelled call stays in the queue until the next message, so it can hide one that has left, and the wait begins anew. That needs a replica that sends pulses but has never answered or refused, and the call's timeout still holds. It was not seen.
