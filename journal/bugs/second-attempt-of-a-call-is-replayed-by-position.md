# A call that began again was given its answers by position alone

**Who found it.** An independent review of the design, by a model.

**How it showed.** It never did. If a module's lean and whole forms ever parted, the second would get another key's row, or lose a write, alike on every replica.

**Cause.** The tape held neither the kind of a request nor its key.

**Fix.** It holds both. A request that differs, or one that a successful second attempt leaves out, halts the replica.

**Test.** `TestATapeReplaysOnlyTheSameRequest`.

**Cost.** Each request copies its key.
