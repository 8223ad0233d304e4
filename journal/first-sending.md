# The time of first sending

## The problem

A receipt is kept for its key's lifetime and a minute of grace. A copy that reaches the log later runs again, unless its deadline has passed. A caller that gave each copy a new deadline, over a minute away, was therefore [paid twice](bugs/copy-with-a-long-deadline-runs-twice.md) when a proxy held one copy for 85 s.

## The design

A call may state S, the time at which its key was first sent. With the lifetime L, the front door brings its deadline forward to its *last chance*, S + max(L, 60 s).

If an earlier copy ran at time R, its receipt lasts until R + L + 60 s. That covers the last chance whenever S is at most R + min(L, 60 s). If the sender's clock is faster than that, the door lengthens the first copy's lifetime by the difference.
So every copy either finds the receipt or is past its deadline, whatever the sender's clock says. That lengthening uses the replica's estimate of the logged time, so it takes both a fast sender and a replica that is ahead of the log to break this.

The log holds only the deadline and the lifetime that result. That has three consequences:

- There is no new format, and the fix works at level 5.
- A replica that passes a call to a neighbour passes those two, and the neighbour needs nothing else.
- A replica of 1.4.0 ignores S. So the Go client brings the deadline forward itself, by the same function. An HTTP caller has the promise once every replica that it calls runs 1.5.0.

A late copy gets `deadline_passed`, which is always unknown. It is ordered first, so it gets the first answer while that is kept. When a deadline is brought forward, the lifetime is lengthened to the deadline that was asked for, since gRPC callers are promised a receipt until then.

## Options

| Option | Why not |
|---|---|
| Put S in the command, and let the state machine judge | It needs level 6, and six more bytes in every command, and decides nothing that a deadline cannot |
| A last chance of S + 60 s, whatever L | It needs no condition on L. But a payment in a caller's outbox could never run after an outage of a minute, though its key is kept for a day, and its fate would stay unknown. Callers would date it anew, and lose the promise |
| Refuse an S in the future | A caller whose clock is a minute fast could not call at all. Keeping its receipts for longer costs only quota |
| Refuse far deadlines over gRPC too | Those callers were told to resend with one deadline, which is safe at any distance |
| Refuse a far deadline over HTTP without ordering anything | A copy of a call that had run would get a 400 that says `unknown: false`. It is ordered with a deadline in the past, so it can fetch a receipt but never run |

The Go client does not know S if its caller brings an id and no `FirstSent`. It knows only that the promise is for a call that starts before `kept_until`. So there it uses the second option, with the start of the call as S. The price is that such a call cannot first run after a minute, even with a later `Deadline`.
My first plan gave it the start of the call as S and the usual last chance. That is wrong: a copy that starts just before `kept_until` would have L more, and the receipt only 60 s.

## What no replica can do

Take a request with the key k, no S, a lifetime of 5 s and the deadline 110 s, which arrives at 85 s. An earlier request with k ran at 0 s, and its answer said that k was kept until 6 s.

| Past | What is right |
|---|---|
| The request was sent at 1 s, as a copy, and a proxy held it | It must not run |
| The request was sent at 85 s, as a new call that uses an expired key, with a deadline 25 s away | It must run |

In both pasts every replica has received the same bytes at the same times, so any program does the same in both, and is wrong in one.

A program could refuse both, by giving up the reuse of keys. It would have to remember every key for as long as a request can be held, and that has no bound: hold the copy, and move its deadline, by as much more. A key that has been forgotten is like one that was never used, whose call must run.
Refusing far deadlines does not help either, since by its arrival this one is near. It only shows such a caller its mistake at its first ordinary call.

A sender may also state S, but give a copy a longer lifetime than the first request had. Once the receipt is gone, that copy has the bytes of a call whose first request had the longer lifetime and was lost.
Only keeping every key for the longest lifetime, 25 hours, would tell those apart, and that is 300 times the default's memory. So the promise asks for the same S and L in every copy.

## A check of that proof

A model that wrote neither the design nor the proof has checked it. **The proof holds for a sender that states no S.** The two pasts agree in every byte and time, and the manual calls for opposite results in them.
The way out by remembering is closed too, since nothing bounds how long a request is held. The check found three limits:

- The last paragraph first claimed the same for a copy with a longer lifetime. That was wrong: the replicas saw the first request in only one of those pasts, and S bounds how long they would have to remember it. It is a matter of cost, and now says so.
- The refusal of far deadlines teaches only some callers. With the default lifetime, one whose deadlines are always two minutes away is never refused, and a copy that it sends at 299 s and that is held until 400 s runs again. The manual's condition excludes that caller, as it did in 1.4.0.
- The proof rules out a complete cure, and not a partial one. A receipt could outlast its `kept_until` by as much as the first request's deadline was away, which would save a caller whose deadlines are all equally far. That needs a new format, and S does more without one.

The Go client's minute for a call with no `FirstSent` is needed, since it cannot tell a caller that repeats one deadline from one that makes a new one for each copy.
It changes a result only if `Config.Timeout` is over its default of a minute and the cluster is away for longer than that. The result is then unknown, and a resend settles it.

On real replicas, with one voter of 1.4.0 and an observer, senders whose clocks were 30 s slow, right, 50 s fast and 90 s fast resent keys with a life of 1 s over both versions of HTTP, before and after a freeze of 70 s. None ran twice.
An audit had seen such keys get `deadline_passed` after a blackout. Release 1.4.0 does that too, when its replicas are frozen for 2 s: a call with no deadline must reach the log within its key's lifetime.

The check also found [faults beside the design](bugs/first-sending-beside-other-features.md).
