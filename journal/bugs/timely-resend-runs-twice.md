# A copy that was sent before `kept_until` ran again, if it reached the log after it

**How it showed.** A payment was sent again 5 s before its `kept_until`, the cluster stood still for 6 s, and it was paid twice, over HTTP and through the Go client. A Diameter event was charged twice in the same way (`gy-late-copy-of-event-charged-twice`).

**Who found it.** An independent review of release 1.1.0.

**Cause.** The receipt ended at `kept_until`, but each copy got a new deadline when it was sent: up to a minute away at a replica, `Config.Timeout` in the Go client, and again at each of the gateway's attempts.

**Fix.** At level 3 a command may ask for a *grace*: its receipt stays for a minute longer than its answers say. The front door asks for it whenever the id is the caller's own. One bit of the kept receipt remembers it, so every way in states the same time.
The minute counts towards neither six minutes nor 25 hours. Every deadline that we set for such a copy now lies within that minute: 45 s from arrival at a replica, before any ping, and at the gateway, which uses one for all its attempts at an event; a minute from the start of the call in the Go client.
Operators' commands get the same. HTTP callers may state `Idempotency-Deadline`.
We did not lengthen every receipt, which would double the memory for the ids that the Go client chooses, and nobody else sends those again. Nor does level 3 subtract the minute at the front door, since a key of 25 hours could then not be kept, and two releases would state different times.
Below level 3 the front door asks for a life that is a minute longer, where no limit is passed. Answers there [leave out the last minute](last-minute-at-level-2.md).

**Test.** `TestAResendThatIsSentInTimeNeverRunsAgain` and `late-copy.txtar`, which both failed without the fix. The second is now under `TestCopiesThatWait` with the tag `long`. Also `TestAReceiptOutlastsItsStatedTimeByItsGrace` and `TestAnHTTPCallerMayStateADeadline`.
The first used to skip a case if the machine missed its moment. It now sets the time of a state machine by hand, and its late cases fail with the grace taken out.

**Cost.** A receipt with a caller's own key takes memory and quota for a minute longer: a fifth more at the default lifetime, and far more for lifetimes of seconds. A Go call with its own `ID`, and a Diameter event, can no longer first run after an outage of over a minute or 45 s: it ends as unknown. Format level 3. Speed was not measured.

**Attack.** An independent reviewer ran the state machine's part in histories that ask for the grace before and after a raise, and at levels 1 and 2 through release 1.1.0 too, and found no fork. A life of exactly 2^31 seconds was encoded again as one second less, which `FuzzCommand` would have reported. That is mended; both are refused.

**Attack.** An independent reviewer read how the grace is encoded, rounded and passed on, and ran copies with later deadlines on both kinds of stream and at level 2. They ran again [on streams](deadline-alone-gets-no-grace.md), which is now fixed for gRPC, and [at level 2](last-minute-at-level-2.md). The gateway's part was only read. No cluster of mixed releases was run.
