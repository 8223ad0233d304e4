# An heir behind a stalled link deposed a leader that had gone on

Found by reading, when the same fault was fixed for an heir whose process stands still.

**How it showed.** The link to an heir at another site stalled for 400 ms in a hand-over. The leader gave up and went on. The order to campaign then arrived, and a call waited over 300 ms for the election.

**Cause.** An heir doubted the age of an order only after a stall of its own.

**Fix.** It also does so after its leader has been silent for a lease. It holds the order for 50 ms, and obeys only if its log has not changed.

**Test.** `heir-behind-a-stalled-link.txt`.

**Cost.** 50 ms in a hand-over that follows 200 ms of silence.
