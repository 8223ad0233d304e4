# One undated event made a backlog free

**How it showed.** An account ran one event with no date. The network then sent 40 stored events, dated a second apart, once each and in order. The last 25 got `too_late`, and were never charged.
An independent tester of the fixes to Lanterna's rules found it. It came with the [allowance for a fast clock](fast-clock-charges-twice-across-upgrade.md), and was in no release.

**Cause.** The account knew only when its last undated event ran. Once it remembered 16 events, it took that as a sign that a forgotten one might have had no date, even while the only undated one was still remembered.
The 120 s of allowance after the oldest remembered event then covered the backlog's next events.

**Fix.** Each remembered event says whether it had a date. The account's `undated` moves only when an undated event is really forgotten.
For the same reason, an event that reuses the session and number of a remembered dated one is no longer refused just because an undated one has run since.

**Cost.** A field in each remembered event, which `account` shows.

**Test.** `TestABacklogIsChargedAfterAnUndatedEvent` fails without the fix. In the tester's case, with real processes, all 40 are now charged.

**Attack.** An independent tester reran the finder's script, which passed, and saw no way to a double charge by reading. Its run of late copies came too early to show anything.
