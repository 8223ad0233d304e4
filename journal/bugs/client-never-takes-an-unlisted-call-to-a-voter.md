# Where observers outnumbered voters, the Go client never took a `not_relayed` call to a voter

**How it showed.** With one voter and four observers, a call that was not on the list of relays timed out after a minute, and 29 refusals.

**Who found it.** An independent review of release 1.1.0.

**Cause.** The refusal began a search, which ends at the first replica that orders a ping. Observers may always do that, and are tried first.

**Fix.** Such a call, or a request such as `Position`, goes to a voter, and the client stays with its observer for the rest. It moves on to the next voter if that one does not serve, and fails the call at once if it knows none.

**Test.** `TestTheClientTakesAnUnlistedCallToAVoter`, which fails without the fix, and `relays.txtar`.

**Cost.** Each such call is first refused through the observer, so it takes two trips through the log.

**Attack.** An independent reviewer found three faults, each with a test in `client/detour_test.go` that failed before its fix.
A client with no answer yet left each voter after 750 ms, so a cluster that is slower than that could never answer the call. It now stays while the voter sends pulses, and leaves a silent one.
In a file that mixed listed and unlisted calls, the listed ones overtook the others and were refused. On real processes 4,000 calls took 61,890 commands, in one run. The rest of a sequence now follows to the voter, and they took at most 4,042 in four runs.
And a call that reached no voter timed out without saying that it needed one.

A second reviewer read those three fixes, and found nothing.
