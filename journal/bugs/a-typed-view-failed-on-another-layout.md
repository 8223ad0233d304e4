# A typed view failed on a row of another layout

**Found by** an independent test (a model).

**How it showed.** During a rewrite from text to a number, `WHERE zone = 2` failed on a row that was not in the view.

**Cause.** PostgreSQL tried the reader's condition, with its cast, before the view's.

**Fix.** Each column takes its JSON from a `CASE` that tests the layout. A fence such as `OFFSET 0` would have kept a condition on the key from the index. Older views are replaced in place.

**Test.** `readers.txtar` and `from-1.5.0.txtar`.
