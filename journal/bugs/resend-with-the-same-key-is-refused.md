# A payment that ran was reported as Refused when it was resent with the same Key

**How it showed.** In Python, TypeScript and Java, a program resent a payment while the first call was under way, or after it had been answered or interrupted. The resend could not reach the cluster, and ended as `Refused`.

**Who found it.** An independent test of release 1.5.0 (a model).

**Cause.** A key was marked only when a call ended as `Unknown`, and an answer cleared the mark.

**Fix.** A key counts each call before its first try, and only a sure refusal of that call takes the count back. A call is `Refused` only if the count is then zero, or for `id_reused`.

**Test.** The rows about resends in `TestEveryClientEndsItsCallsAlike`.
