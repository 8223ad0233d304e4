# A change of voters does not reach a caller's folder, nor the wait of release 1.0.0

**Open.**

**How it showed.** With the caller's folder, `status --wait` of 1.0.0 succeeded while a voter that had been added was down. After the only founder was moved, that folder reached no replica.

**Who found it.** The documents of release 1.1.0 admitted it, and an independent review of that release listed it.

**Cause.** Release 1.0.0 waits only for the voters in its file, and cannot read a file that lists changes. So `rulebook voters` leaves the callers' files alone.

**Fix.** Not tried. To fail that wait, a voter would have to tell 1.0.0 that it does not serve. Its request is the same as that of 1.1.0, so that release would be misled too.
Rewriting the callers' files is easy, but would keep any program of 1.0.0 that uses one from starting. The operator's own file is rewritten, so with that folder 1.0.0 fails, and does not mislead.

**Test.** `TestTheWaitOfRelease1SeesANewerVoter` and `TestAChangeOfVotersReachesTheCallersFolder` are expected to fail.

**Cost.** None.
