# Behind a proxy, a site's return stalled the cluster with handshakes that had been given up

**How it showed.** The drill's links are proxies. They used to deliver, when a cut was mended, every attempt to connect that had been made during it. Commit 415599f had them drop those instead, which hid the stall.
With the old links back, `workloads/long-cut.json` cuts a site off for 30 s. On two cores, the longest wait at its return was 815 ms, where the easier links gave 338 ms. Earlier runs had shown 1.3 and 1.7 s.

**Who found it.** The drill first met it. An independent review of release 1.1.0 showed that the easier links hid it.

**Cause.** A voter made a new attempt every 300 ms while the last one hung. Twelve pairs left about 1,200 with the proxies, and each got a key exchange and a signature. About 120 were still alive, and ran to their end on both sides.

**Fix.** The peer port ends a handshake as soon as it has read the hello, if the caller has hung up. That skipped 86% of them, but alone it left waits of 864 and 911 ms, since the proxies and the live attempts took the same two cores.
So once an attempt has connected and then hung for three seconds, a voter makes only one a second. With both, the longest wait was 328 ms, in one run. Where packets vanish, no attempt connects, and nothing has changed. We did not change or measure the client port.

**Test.** The drill's links deliver every connection again. `TestAHandshakeThatWasGivenUpIsNotAnswered` and `TestFewAttemptsAreLeftWithAProxyThatHoldsThem` each failed without their half of the fix. No test limits the wait itself, which depends on the cores.

**Cost.** Behind a proxy that takes connections and then loses them, voters may reconnect up to 0.7 s later, after a partition of over three seconds. The first half of the fix is one system call for each handshake.

**Attack.** An independent tester froze real voters, or cut them off, for 20 s, and they then answered within 0.3 s. No proxy held their connections, so the bug's own case was not attacked.
