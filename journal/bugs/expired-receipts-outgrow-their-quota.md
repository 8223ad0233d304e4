# Expired receipts were freed by count, so their memory outgrew the quota

**How it showed.** Under a quota of 16 MiB, 100,000 small receipts expired, and then came replies of 60 KB that were kept for a second each. After 150 s the receipts took 867 MiB.

**Who found it.** An independent review of release 1.1.0.

**Cause.** Receipts are cleared oldest first, at two for each command, whatever their size. An open snapshot also stopped the clearing of everything that expired after it began.

**Fix.** Clearing now also goes on until it has passed twice the bytes that were kept since it last ran. So the set cannot grow while expired receipts wait.
A snapshot holds only the buckets that it has to write, and seals the short-lived ones, so that later receipts go elsewhere and are cleared as usual.
It does not seal the long-lived ones, since each would waste a page for a day. An open snapshot can thus hold the long-lived receipts that expire while it writes its receipts, which it does first. No result changes.

**Test.** `TestTheQuotaBoundsTheMemoryOfReceipts` failed before the fix. `TestAnOpenViewHoldsOnlyItsOwnReceipts` holds the second part, and fails without the sealing.

**Cost.** A block of large replies that follows a backlog of small receipts clears many of them at once: up to about 700,000 after 16 MiB of replies. That pause was not measured.

**Attack.** An independent reviewer read the clearing against open views, rewinds and loads, ran histories whose snapshots stay open while receipts expire, and found no fault.
