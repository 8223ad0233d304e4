# A rollback to release 1.3.0's v5 missed renewals, and refused reports by IMSI

**Found by** an independent test of the fixes, by a model.

**How it showed.** v6 replaced that v5, and was rolled back. Reports with only an IMSI got 3004. v7 came next, and charged 8.50 for a renewal that was due when it cost 8.00.

**Cause.** [This release's v5](../v5-keeps-v6s-duties.md) keeps v6's timers and SIMs going, but only the changelog said to install it first.

**Fix.** A module may name timers that no rollback may stop, and v6 and v7 do. The Go client, and so the command line, refuses to put such a module right after rules that lack them, or to bring those back. It names the safe way.
This release's v5 runs what the old one missed, at the right price. A probation is never held up, since the cluster knows nothing of this.

An independent test by a model then brought the old v5 back by two failed probations in a row. So the version between must have passed its own.

| Option | Why not |
|---|---|
| A key in the description | Release 1.3.0's replicas and clients refuse unknown keys |
| Refuse every rollback that stops a timer | That is the very cure for a faulty timer |
| Check it in the state machine | That needs level 5, and the rules may be replaced before the raise |
| Have v7 price by the due time | A timer is not told which version was active then |

**Test.** `safe-fallback.txtar`, `TestAFallbackAsksOnlyOfItsOwnLayout` and `TestARenewalMissedUnderRelease130PaysThePriceOfItsTime`.

**Cost.** One more upgrade on the way from 1.3.0's v5. A rollback that drops a timer first downloads the module that has it. `--force`, plain gRPC and 1.3.0's command line pass the check by, and 1.3.0's own v6 and v7 ask for none.
