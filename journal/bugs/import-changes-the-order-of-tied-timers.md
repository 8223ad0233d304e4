# After an export and an import, timers that were due together ran in another order

**How it showed.** An independent test (a model) added a timer in a second version and listed it first. The old cluster renewed and then expired. The new one, with the same module, expired first, and the subscriber lost her credit.

**Cause.** Ties go by the order in which a cluster first saw its timers, and a new cluster has seen one version. The export did not give that order.

**Fix.** A line lists its timers in the cluster's order, as in 1.5.0, and has `timer_order` if the active rules declare another. The import fails under rules that differ from either, and says how to list the timers.
Keeping the order under any rules would need it in the replicated registry, and so a new format, and the source would no longer show what runs first.

**Test.** `TestRulesThatWouldRunTiedTimersInAnotherOrderAreRefused` and `exporting/timer-order.txtar`.

**Cost.** Such a move needs rules that list their timers in the old order. An export of 1.5.0 shows the order only of timers that some key has together.
