# The totals passed a returning table that lost its money, and blocked the sound one

**Found by** an independent test of timers, jobs and conversions, by a model.

**How it showed.** A version added the table `wallet`, with a share in `money`, and was rolled back. When the table returned in a new layout, the rehearsal blocked the sound conversion
("money goes from 10,000 to 100,000"), and passed one that emptied every wallet ("money stays 10,000"). A table that returned unchanged was blocked too, and an export's total left the wallets out.

**Cause.** One version counted a whole entry, and skipped the rows of any table that it lacked.

**Fix.** `machine.Counter` takes each row's share of a total from the latest version that declares both, in the row's layout. The scan, the replay, the forecast, a repair, a job's dry run and the export all use it.
A table that returns also brings back its totals, if the active rules lack those too.

An upgrade that itself leaves out a table with shares stays blocked. Its rows are not lost, but the money goes out of reach, and counting them on both sides would have removed that guard.

**Tests.** `TestATotalCountsTheRowsOfATableThatTheActiveRulesLack` and `TestAnExportCountsTheRowsOfATableThatTheActiveRulesLack`.

**Cost.** A rehearsal or an export that meets such a row compiles the older module. While voters of 1.3.0 rehearse beside newer ones on such a state, they count differently, and the plan is blocked as a `disagreement`.
