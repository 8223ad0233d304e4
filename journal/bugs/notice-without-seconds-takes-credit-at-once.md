# The job `notice` took all credit at once if `seconds` was left out

**Found by** an independent test (a model).

**How it showed.** After `notice {"days": 0}`, a balance of 5,000,000 was 0 within five seconds.

**Cause.** A missing argument is zero, which here means the shortest notice, or every account.

**Fix.** `days` and `seconds` are required.

**Test.** `short-notice.txtar`.

**Cost.** A script that leaves one out must write its zero. The `used` of `usage` stays optional, since a session's first report has none.
