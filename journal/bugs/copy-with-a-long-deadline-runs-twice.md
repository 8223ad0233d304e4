# A copy with a long deadline runs twice, and no replica can prevent it

**Found by** an independent test of the limits, by a model.

**How it showed.** A key had a life of 5 s. A copy was sent at once, with a deadline 110 s away, and a proxy held it for 85 s. It ran again.

**Cause.** The receipt had expired, and the deadline had not passed.

**Why it stays open.** Take a new call with that key, sent at 85 s with a deadline 25 s away. It must run. It has the same bytes as the held copy, arrives at the same time, and meets the same state. So no rule can run one and refuse the other.
Keeping receipts for longer only moves the numbers. Refusing far deadlines does not help, since by its arrival the copy's is near.
Only the sender knows when it sent. A deadline within a minute of that says so, and [the manual](../../docs/api.md#deadlines) asks for one.
