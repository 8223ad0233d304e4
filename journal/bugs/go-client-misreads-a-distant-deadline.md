# The Go client misread a distant deadline

**Found by** an independent test of the clients, by a model.

**How it showed.** A call whose deadline was `time.Unix(0, 0)` ran, and the year 9999 got `deadline_passed`.

**Cause.** `UnixNano` gives 0, which means no deadline, and overflows beyond 2262.

**Fix.** The conversion saturates, and is at least 1.

**Test.** `TestADeadlineKeepsItsMeaningHoweverFarAwayItIs`.

**Cost.** None.
