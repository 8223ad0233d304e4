# A failed save of the voters or the revoked names was not tried again

**How it showed.** An independent review found it by reading. If `voters.json`, `revoked`, `archives.json` or `observers.json` could not be written, the replica logged that, and saved nothing until the next change. After a restart it would accept a revoked name until it served.

**Cause.** Each marked a change as handled before the write had returned.

**Fix.** Each is tried again, with whatever is current by then: every second, or at its next turn if it has turns. Noticing a removal has a goroutine of its own, so that a full disk cannot hold that up.

**Test.** `TestASaveThatFailedIsTriedAgain` puts a folder in the place of each of the first two, and then takes it away. It fails without the fix.

**Cost.** None.
