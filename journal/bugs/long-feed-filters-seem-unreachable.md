# A feed with long filters was reported as unreachable

**How it showed.** With 256 keys of 100 bytes, a generated client tried for its whole timeout, and ended with a retryable `unreachable`.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** The URL was over the limit on headers, and the status 431 comes with no JSON.

**Fix.** The clients refuse such filters at once, as `too_large`.

**Test.** `checkFeed`, in `TestCalls`.
