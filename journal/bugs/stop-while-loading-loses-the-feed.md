# A clean stop during the load of the state lost the feed

**How it showed.** An independent tester of [the saved feed](roll-loses-the-feed.md) stopped each replica again just after its start. All then answered `gone`.

**Cause.** The load made the window forget that its writes were inherited, and nothing was released yet, so the stop took it for incomplete.

**Fix.** The window remembers that until another state is loaded.

**Test.** `TestABequestIsWholeOrUnused` has a new check, which fails without the fix.

**Cost.** None.

**Attack.** Another independent tester ran 19 rounds of three early stops on real processes, and found nothing.
