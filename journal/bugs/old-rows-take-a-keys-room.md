# Old rows that were kept by default failed legal writes, and left large records stuck

**Found by** an independent test of [keeping old rows by default](../keeping-old-rows-by-default.md), by a model. No release kept them unasked.

**How it showed.** A record grew after its rehearsal. A legal write then failed as `record_too_large`, or a sound scheduled rewrite left it stuck. By reading, each rewrite also used up one of a cluster's 255 tables, and a stuck record could no longer be replaced.

**Cause.** Kept rows shared the limits of live ones.

**Fix.** From level 5 they have 128 KiB of their own, and a dropped table's id is used again. A write that replaces a stuck record keeps its old row. At level 4, or with half of the ids in use, nothing is kept unasked.

**Tests.** `keeping_test.go` in `internal/machine`, and `keep-old-x-size.txt`.

**Cost.** At level 5 a stored entry can take 200 KiB, and a row of 65,535 bytes or more has a third byte of length.
