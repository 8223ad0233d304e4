# A pass with a broken invariant would have panicked every replica

**Who found it.** An independent review of the design, by a model.

**How it showed.** It never did. By reading, several places index a description by a job or a table that they take to be there, and three flags shared one byte by an exclusion that nothing checked.

**Cause.** The invariants were only in comments.

**Fix.** A pass has one enumerated state. Its invariants are checked at each change and after decoding (`internal/machine/lifecycle/passes.go`), and a broken one is a halt that says which.

**Test.** `TestABrokenPassHaltsAndIsNotRestored`.

**Cost.** None.
