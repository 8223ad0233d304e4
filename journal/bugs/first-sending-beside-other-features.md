# The time of first sending met other features badly

**Found by** an independent test of the front door, by a model.

| How it showed | Cause | Fix |
|---|---|---|
| A copy of a state from over 25 hours ago refused every write of a generated client as `deadline_too_far`. One from five minutes ago refused an HTTP caller's ordinary deadline | The copy's clock stands still, so a caller's present looks like a clock that is days fast | Such a copy brings a call's times back to its own. No receipt expires there, so no copy runs twice |
| A Go call with `FirstSent`, a long `Lifetime` and a long `Timeout` ended as `deadline_passed` after an outage of a minute, against the manual | The default deadline kept the minute that is meant for a call with no `FirstSent` | The default is the timeout, up to the last chance. Stopping there keeps a long timeout from lengthening the key's life |
| The manual said to store `c.Now()` as `FirstSent` | That is zero until the client has connected, and a zero `FirstSent` is none, so a late resend could run twice | It says `time.Now()`. The door needs no trust in that clock |

**Tests.** `TestACopyWhoseClockStandsStillTakesCallsThatAreDatedToday` and `TestAGoCallThatStatesItsFirstSendingOutlastsALongOutage`.
