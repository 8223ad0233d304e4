# A low quota turned off the guard on memory, and the guard paged nobody

**Who found them.** An independent test of memory, by a model.

**How they showed.** A replica of 4 GiB held 2.5 GiB of records. After `quotas --records 512MiB`, receipts took it to 4,520 MiB with no refusal.
And under quotas that did not fit, only a ticket fired before writes were refused.

**Causes.** The guard added up the quotas' limits, though lowering one discards nothing. The alert went by the memory in use, which trails the guard's estimate.

**Fixes.** A quota counts as what it holds, if that is more. The guard's alarm has a metric, and `RulebookOutgrowingMemory` pages for it. `RulebookDiskShort` likewise pages for the uncompressed need.

**Tests.** `TestAQuotaBelowWhatIsHeldDoesNotLiftTheGuard`, which fails without the fix, and a case in `deploy/alerts_test.yml`.

**Cost.** None.
