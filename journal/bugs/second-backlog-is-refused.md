# A second node's stored events were refused after a long backlog

**Found by** an independent test of the gateway, by a model.

**How it showed.** Two nodes stored one account's events during an outage. After the first had sent over 256, 34 of the second's 60 got `too_late`.

**Cause.** The first backlog's forgotten dates closed the outage's gap. The rules counted a receipt's life from its event's date, though it lasts from the time at which the event ran.

**Fix.** When an event comes five minutes late or more, the account notes the gap of dates around it in which nothing has run. For five minutes, any copy that is dated there finds its receipt, so an event that reaches the rules is new.

**Test.** `TestASecondBacklogIsChargedAfterALongOneOfTheSameTime` and `TestNoCopyIsChargedAsPartOfABacklog`.

**Cost.** About 30 bytes in such an account, until its first event after those five minutes.

**What stays.** A second backlog that comes later still needs `--keep-events`. One gap proved too few, and [fingerprints replaced it](live-event-splits-a-backlog.md).
[No bounded memory](late-diameter-requests.md) serves every delay.
