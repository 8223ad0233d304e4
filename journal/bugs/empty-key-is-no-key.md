# `call --key ''` ran with no key

**How it showed.** An independent tester of the clients gave an empty key, as a script does whose variable is not set. The call ran without one, and so would run again if it were repeated.

**Cause.** The empty string stood for a flag that was left out.

**Fix.** It is refused.

**Test.** A step of `batch-credentials.txtar`, which fails without the fix.

**Cost.** None.

**Attack.** Another independent tester ran it on real processes, and it held. But [an empty `Idempotency-Key` header](empty-header-is-no-key.md) over HTTP still meant no key, and that call ran twice.
